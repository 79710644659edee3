#include "controller/datapath/shard/shard.h"

#include "common/base/volume_scope.h"

namespace dyad {
namespace {

constexpr Duration tick_interval = 10ms;
// While writes wait for space, checkpoints must free it in small and frequent steps.
constexpr Duration exhausted_tick_interval = 2ms;
constexpr size_t scrub_slice_record_count = 128;

}  // namespace

Shard::Shard(Reactor& reactor, const ShardOptions& options, uint32_t shard_index,
             const CacheFile& file, FramePool& pool, DestageTotals& destage_totals,
             SchedulerTotals& scheduler_totals, ShardEvents events)
    : events_(std::move(events)),
      poll_call_(reactor.create_deferred_call([this] {
        poll();
        start_tick_timer();
      })),
      tick_timer_(reactor.create_timer([this] { tick(); })),
      scrub_timer_(reactor.create_timer([this] { scrub_records(); })),
      resume_timer_(reactor.create_timer([this] { poll_call_->schedule(); })),
      context_{.reactor = reactor,
               .options = options,
               .scrub_timer = *scrub_timer_,
               .cache{file, pool, FrameBudget(options.transfer_limit_bytes), options.shard_count},
               .foreground_drives{reactor, options.access, shard_index, DrivePriority::foreground,
                                  *poll_call_},
               .background_drives{reactor, options.access, shard_index, DrivePriority::background,
                                  *poll_call_},
               .destage{reactor, destage_totals, *poll_call_},
               .scheduler_totals = scheduler_totals},
      home_storage_({.reactor = reactor,
                     .foreground_drives = context_.foreground_drives,
                     .background_drives = context_.background_drives,
                     .destage = context_.destage,
                     .destage_totals = destage_totals,
                     .write_wait_time = scheduler_totals.write_wait_time,
                     .volumes = *this},
                    options, shard_index),
      partition_storage_({.reactor = reactor,
                          .foreground_drives = context_.foreground_drives,
                          .background_drives = context_.background_drives,
                          .destage = context_.destage,
                          .jobs = context_.resources.get_background_jobs(),
                          .poll_call = *poll_call_,
                          .volumes = *this,
                          .cache_record_count = pool.get_frame_count()},
                         options, [this] { events_.on_milestone(); }) {
  start_cleanup_slice();
  context_.store_reservations = std::move(events_.store_reservations);
  context_.open_copy_target = std::bind_front(&ShardStorage::open_copy_target, &storage_);
  context_.foreground_drives.set_request_byte_limit(uint64_t{2} * options.transfer_limit_bytes);
}

void Shard::adopt_cache(CacheScan& scan, uint32_t shard_index,
                        const std::vector<VolumeAssignment>& assignments) {
  scan.release_free_frames(shard_index, context_.cache.frames);
  for (const VolumeAssignment& assignment : assignments) {
    add_volume(assignment)
        .get_log()
        .adopt_stored_records(scan.collect_records(assignment.volume_index));
  }
}

void Shard::apply_assignments(std::vector<VolumeAssignment> assignments) {
  for (std::unique_ptr<Volume>& volume : volumes_) {
    if (!std::ranges::binary_search(
            assignments, volume->get_log().get_volume_id(), {},
            [](const VolumeAssignment& assignment) { return assignment.target.volume_id; })) {
      remove_volume(std::move(volume));
    }
  }
  if (std::erase(volumes_, nullptr) > 0) {
    storage_.note_deleted_volumes();
  }
  storage_.prepare_assignments(assignments);
  for (VolumeAssignment& assignment : assignments) {
    Volume* volume = find_volume(assignment.target.volume_id);
    volume = volume != nullptr ? volume : &add_volume(assignment);
    volume->announced_milestone = Milestone::none;
    volume->apply_assignment(std::move(assignment));
  }
  storage_.finish_assignments();
  forwarder_.resolve_requests([this](OutstandingForward& forward) -> std::optional<IoStatus> {
    if (const Volume* volume = find_volume(forward.request->volume_id)) {
      forward.follow_reservations(volume->get_assignment().policy.reservations);
    }
    return std::nullopt;
  });
  resolve_interrupted_requests();
  scrub_records();
}

void Shard::assign_journal_pool(const PoolAssignment* assignment) {
  if (!volumes_.empty()) {
    return;
  }
  home_storage_.assign_journal_pool(assignment);
  if (assignment != nullptr) {
    poll_call_->schedule();
  }
}

Volume& Shard::add_volume(const VolumeAssignment& assignment) {
  Volume& volume = *volumes_.emplace_back(std::make_unique<Volume>(
      context_, storage_, assignment, [this](Volume& active) { activate_volume(active); }));
  volumes_by_id_[assignment.target.volume_id] = &volume;
  cache_scrubber_.add_log(volume.get_log());
  if (const auto attach = early_attaches_.extract(assignment.target.volume_id)) {
    volume.receive_attach(attach.mapped());
  }
  return volume;
}

void Shard::remove_volume(std::unique_ptr<Volume> volume) {
  volume->begin_deletion();
  context_.cache.file.forget_volume_entry(volume->get_log().get_volume_id());
  volumes_by_id_.erase(volume->get_log().get_volume_id());
  std::erase(active_volumes_, volume.get());
  deleted_volumes_.push_back(std::move(volume));
  poll_call_->schedule();
}

Volume* Shard::find_volume(VolumeId volume_id) const {
  const auto entry = volumes_by_id_.find(volume_id);
  return entry != volumes_by_id_.end() ? entry->second : nullptr;
}

StatusOr<BarrierGate*> Shard::find_barrier_gate(VolumeId volume_id) const {
  Volume* volume = find_volume(volume_id);
  if (volume == nullptr || volume->get_owner() == nullptr || is_isolated_) {
    return absl::UnavailableError(
        fmt::format("this controller does not serve volume {}", volume_id));
  }
  if (BarrierGate* gate = volume->get_owner()->get_barrier_gate()) {
    return gate;
  }
  return absl::FailedPreconditionError(
      fmt::format("volume {} is not in the store of format level 4", volume_id));
}

VolumeDirectory::Entry Shard::get_entry(size_t index) const {
  Volume& volume = *volumes_[index];
  return {.log = volume.get_log(),
          .assignment = volume.get_assignment(),
          .has_owner = volume.get_owner() != nullptr};
}

bool Shard::may_replay(VolumeId volume_id, Epoch epoch, Lsn first_lsn, Lsn last_lsn) const {
  const Volume* volume = find_volume(volume_id);
  return volume != nullptr && volume->may_replay(epoch, first_lsn, last_lsn);
}

ShardReport Shard::make_report() {
  ShardReport report{.statistics = totals_, .wait_times = wait_times_};
  report.statistics.full_journal_pool_count = storage_.is_journal_full() ? 1 : 0;
  report.statistics.preallocating_shard_count = storage_.is_preallocating() ? 1 : 0;
  report.converted_bytes = context_.converted_bytes;
  report.has_interrupted_forwards = forwarder_.has_interrupted_requests();
  partition_storage_.add_to_report(report);
  if (context_.link != nullptr) {
    report.statistics.resync_sent_bytes += context_.link->get_sent_backlog_count() * page_bytes;
  }
  for (const auto& volume : volumes_) {
    volume->announced_milestone = report.volumes.emplace_back(volume->get_progress()).milestone;
    if (const VolumeOwner* owner = volume->get_owner()) {
      report.statistics += owner->get_statistics();
    }
  }
  return report;
}

void Shard::open_link(DetachedChannel channel, SessionId session_id, LinkGauge& gauge) {
  MirrorLinkHandler& handler = *this;
  context_.link = std::make_unique<MirrorLink>(context_.reactor, std::move(channel), session_id,
                                               context_.cache.frames, gauge, *poll_call_, handler);
  forward_server_.begin_session();
  forwarder_.query_outcomes();
  poll_call_->schedule();
}

void Shard::close_link() {
  if (context_.link == nullptr) {
    return;
  }
  forwarder_.resolve_requests([this](OutstandingForward& forward) -> std::optional<IoStatus> {
    if (!forward.interruption_time) {
      Volume* volume = find_volume(forward.request->volume_id);
      const MirrorReceiver* receiver = volume != nullptr ? volume->get_receiver() : nullptr;
      forward.received_lsn = receiver != nullptr ? receiver->get_received_lsn() : 0;
    }
    return std::nullopt;
  });
  for (const auto& volume : volumes_) {
    volume->detach_link();
  }
  totals_.resync_sent_bytes += context_.link->get_sent_backlog_count() * page_bytes;
  context_.link.reset();
  context_.repeated_write_guard.clear_history();
  early_attaches_.clear();
  repair_requests_.clear();
  forwarder_.abandon_requests();
  forward_server_.abort_requests();
  if (forwarder_.has_interrupted_requests()) {
    start_tick_timer();
  }
  while (!context_.unconfirmed_reads.empty()) {
    route_request(context_.unconfirmed_reads.pop_front());
  }
}

void Shard::set_isolated(bool is_isolated) {
  is_isolated_ = is_isolated;
  if (is_isolated) {
    // An abandoned write-through can no longer land once a new connection serves commands.
    context_.foreground_drives.reconnect();
    for (const auto& volume : volumes_) {
      volume->abandon_requests(IoStatus::path_unavailable);
    }
    start_tick_timer();
  }
}

void Shard::reconnect_drives() {
  context_.foreground_drives.reconnect();
  context_.background_drives.reconnect();
}

bool Shard::are_drives_connected() const {
  return context_.foreground_drives.can_submit() && context_.background_drives.can_submit();
}

void Shard::set_background_window(uint64_t byte_count) {
  const auto is_changing_owner = [](const auto& volume) {
    return volume->get_owner() != nullptr ? !volume->get_owner()->is_accepting_requests()
                                          : volume->get_assignment().role == VolumeRole::owner;
  };
  context_.background_drives.set_window(
      byte_count, byte_count != UINT64_MAX && std::ranges::any_of(volumes_, is_changing_owner));
}

void Shard::submit_request(IoRequest& request, bool is_from_partner) {
  request.status = IoStatus::ok;
  request.challenge = {};
  // A forwarded request expires at its deadline, which accounts for its wait at the partner.
  const TimePoint arrival_time =
      is_from_partner ? request.deadline->load(std::memory_order_relaxed) - max_hold_duration
                      : context_.reactor.get_time() -
                            std::min(request.transfer_wait, max_hold_duration - min_hold_duration);
  request.progress = {.arrival_time = arrival_time,
                      .first_arrival_time = context_.reactor.get_time() - request.prior_wait,
                      .is_from_partner = is_from_partner};
  wait_times_.add_wait(WaitReason::transfer, request.length_bytes >= large_request_bytes,
                       is_from_partner ? Duration() : request.transfer_wait);
  (is_read_operation(request.operation) ? totals_.read_count : totals_.write_count) +=
      is_from_partner ? 0 : 1;
  host_bytes_ += is_from_partner ? 0 : get_transfer_bytes(request);
  route_request(request);
}

void Shard::route_request(IoRequest& request) {
  Volume* volume = find_volume(request.volume_id);
  if (volume != nullptr && !is_isolated_) {
    volume->enqueue_request(request);
  } else {
    complete_request(request, is_isolated_ ? IoStatus::path_unavailable : IoStatus::no_such_volume);
  }
}

void Shard::resolve_interrupted_requests() {
  if (!forwarder_.has_interrupted_requests()) {
    return;
  }
  forwarder_.resolve_requests([this](OutstandingForward& forward) -> std::optional<IoStatus> {
    Volume* volume = find_volume(forward.request->volume_id);
    if (volume == nullptr || (is_isolated_ && !has_no_other_path(*forward.request))) {
      return IoStatus::busy;
    }
    return forward.resolve_status(volume->get_assignment(), volume->get_log().get_commit_lsn(),
                                  context_.reactor.get_time());
  });
}

void Shard::activate_volume(Volume& volume) {
  if (!std::exchange(volume.is_active, true)) {
    active_volumes_.push_back(&volume);
  }
  poll_call_->schedule();
}

void Shard::poll() {
  // The records of an overwritten file must be neither acknowledged nor sent. The boot ends soon.
  if (!context_.cache.file.get_header().is_valid()) {
    return;
  }
  start_cleanup_slice();
  DEBUG_ONLY(check_invariants());
  polled_volumes_.swap(active_volumes_);
  prefetch_reads();
  poll_active_volumes();
  polled_volumes_.clear();
  resolve_interrupted_requests();
  storage_.poll();
  context_.destage.poll();
  storage_.finish_poll(is_any_cache_exhausted() || has_journal_backlog_);

  if (MirrorLink* link = context_.link.get()) {
    RequestList& reads = context_.unconfirmed_reads;
    while (!reads.empty() && link->is_probe_answered(reads.front()->progress.awaited_sequence)) {
      IoRequest& request = reads.pop_front();
      complete_request(request, request.status);
    }
    link->send_progress();
    answer_repair_requests();
  }
  if (!context_.cache.cleanup.is_empty() || !repair_requests_.empty()) {
    resume_timer_->start({});
  }
}

void Shard::check_invariants() const {
  DCHECK_EQ(volumes_.size(), volumes_by_id_.size());
  DCHECK_LE(active_volumes_.size(), volumes_.size());
  DCHECK(context_.link != nullptr ||
         (context_.unconfirmed_reads.empty() && repair_requests_.empty()));
}

void Shard::start_cleanup_slice() {
  context_.cache.cleanup.start_slice(context_.options.tuning.cleanup_step_count);
  std::erase_if(deleted_volumes_, [this](const auto& volume) {
    const bool is_empty = volume->get_log().get_record_count() == 0;
    if (is_empty) {
      cache_scrubber_.remove_deleted_log(volume->get_log());
    }
    return is_empty;
  });
}

void Shard::prefetch_reads() {
  Prefetcher& prefetcher = context_.cache.prefetcher;
  prefetcher.clear_reads();
  for (const Volume* volume : polled_volumes_) {
    volume->list_reads(prefetcher);
  }
  prefetcher.start_reads();
}

// A volume stays active while it waits for something that has no event of its own: space, a
// credit, a drive connection or a timeout.
void Shard::poll_active_volumes() {
  for (Volume* volume : polled_volumes_) {
    if (const Status status = volume->route_requests(forwarder_); !status.ok()) {
      on_link_failure(status);
    }
  }

  FrameAllocator& frames = context_.cache.frames;
  frames.replenish_mirror_reserve(partition_storage_.serves_volumes());
  const RequestScheduler::Outcome outcome = scheduler_.run_round(polled_volumes_);
  frames.set_exhausted(outcome.needs_cache_space);
  has_journal_backlog_ = outcome.has_journal_backlog;
  if (outcome.retry_delay) {
    resume_timer_->start(*outcome.retry_delay);
  }

  bool has_new_milestone = false;
  for (Volume* volume : polled_volumes_) {
    volume->is_active = volume->poll();
    if (volume->is_active) {
      active_volumes_.push_back(volume);
    }
    const Milestone milestone = volume->get_milestone();
    has_new_milestone |= std::exchange(volume->announced_milestone, milestone) != milestone;
  }
  if (context_.foreground_drives.is_saturated() && !active_volumes_.empty()) {
    // The first volume gets the room that the next completion makes, so they take turns.
    std::ranges::rotate(active_volumes_, active_volumes_.begin() + 1);
  }
  if (has_new_milestone) {
    events_.on_milestone();
  }
}

void Shard::tick() {
  const TimePoint now = context_.reactor.get_time();
  const Duration sample_duration =
      std::min(now - std::exchange(tick_time_, now), 2 * tick_interval);
  bool is_trimming = false;
  for (const auto& volume : volumes_) {
    const VolumeScope scope(volume->get_log().get_volume_id());
    if (is_isolated_) {  // The host of a write that was kept may have another path by now.
      volume->abandon_requests(IoStatus::path_unavailable);
    }
    volume->get_queue().sample_waits(volume->get_startable_classes(), sample_duration, wait_times_);
    volume->expire_requests(now);
    if (VolumeOwner* owner = volume->get_owner()) {
      is_trimming |= owner->tick(!is_trimming);
    }
  }
  const bool has_single_copy_data = has_single_copy_records();
  const bool has_demand = context_.resources.tick(sample_volumes(has_single_copy_data, now), now);
  const bool is_dirty =
      context_.destage.tick(now, get_cache_pressure(), get_journal_pressure(has_single_copy_data));
  const bool is_storage_busy = storage_.tick();
  if (context_.link != nullptr) {
    context_.link->set_needs_journal_space(storage_.needs_partner_destage());
  }
  poll();
  storage_.finish_tick(context_.cache.frames.is_exhausted());
  if (is_isolated_ || is_trimming || is_storage_busy || is_dirty || has_demand ||
      !active_volumes_.empty() || !context_.cache.frames.is_mirror_reserve_full() ||
      forwarder_.has_interrupted_requests()) {
    start_tick_timer();
  }
}

// A volume that cannot destage does not count.
bool Shard::has_single_copy_records() const {
  return std::ranges::any_of(volumes_, [](const auto& volume) {
    const VolumeOwner* owner = volume->get_owner();
    const CacheStatistics statistics =
        owner != nullptr ? owner->get_statistics() : CacheStatistics();
    return statistics.stalled_volume_count == 0 && statistics.single_copy_bytes > 0;
  });
}

SchedulerSample Shard::sample_volumes(bool has_single_copy_data, TimePoint now) const {
  SchedulerSample sample{
      .written_record_count = context_.destage.get_written_record_count(),
      .released_record_count = context_.cache.released_record_count,
      .drive_cost = partition_storage_.get_drive_cost(),
      .is_destage_urgent = has_single_copy_data || context_.destage.is_journal_space_urgent(),
      .is_destage_yielding = context_.destage.must_yield()};
  for (const auto& volume : volumes_) {
    const VolumeOwner* owner = volume->get_owner();
    if (owner != nullptr && owner->is_accepting_requests()) {
      sample.small_write_wait =
          std::max(sample.small_write_wait, volume->get_queue().get_small_write_wait(now));
    }
    sample.is_journaling |= owner != nullptr && owner->is_journaling();
  }
  return sample;
}

// Returns the pressure that destage on this controller can relieve. A journal that is only filling
// counts while it has single-copy records, and the partner's journal counts if it asks for destage.
JournalPressure Shard::get_journal_pressure(bool has_single_copy_data) const {
  const JournalPressure pressure = storage_.get_journal_pressure();
  if (context_.link != nullptr && context_.link->does_partner_need_journal_space()) {
    return std::max(pressure, JournalPressure::over_half_full);
  }
  return pressure == JournalPressure::filling && !has_single_copy_data ? JournalPressure::low
                                                                       : pressure;
}

bool Shard::is_any_cache_exhausted() const {
  return context_.cache.frames.is_exhausted() ||
         (context_.link != nullptr && context_.link->does_partner_need_space());
}

CachePressure Shard::get_cache_pressure() const {
  const uint32_t usage_percent = context_.cache.get_usage_percent();
  const size_t free_frame_count = context_.cache.pool.get_free_count();
  if (is_any_cache_exhausted() ||
      context_.resources.get_cache().needs_short_batches(
          free_frame_count, context_.resources.get_destage_bytes_per_second())) {
    return CachePressure::nearly_full;
  }
  return usage_percent >= context_.options.tuning.destage_threshold_percent ||
                 context_.resources.get_cache().is_pacing_writes(free_frame_count)
             ? CachePressure::above_threshold
             : CachePressure::low;
}

void Shard::start_tick_timer() {
  if (!tick_timer_->is_pending()) {
    tick_timer_->start(context_.cache.frames.is_exhausted() ? exhausted_tick_interval
                                                            : tick_interval);
  }
}

void Shard::scrub_records() {
  size_t budget = scrub_slice_record_count;
  for (const auto& volume : volumes_) {
    if (MirrorReceiver* receiver = volume->get_receiver()) {
      receiver->scrub_records(budget);
    }
  }
  poll_call_->schedule();  // Senders scrub in poll.
}

}  // namespace dyad
