#include "controller/datapath/volume/volume_owner.h"

#include "common/format/metadata_layout.h"
#include "controller/datapath/forwarding/forward_server.h"
#include "controller/datapath/volume/record_builder.h"

namespace dyad {
namespace {

// A discard can end a stall without its cause having ended. So the volume counts as stalled for
// this much longer, and destages new records at once.
constexpr Duration stall_check_duration = 500ms;
// Later writes can starve a write-through. So once one is this old, none passes a write that waits.
constexpr Duration max_passed_write_age = 100ms;
// After this long, records leave their window, which the shard's other volumes need.
constexpr Duration max_window_duration = 1s;
constexpr size_t max_rewritten_record_count = 64;  // In one tick.

}  // namespace

VolumeOwner::VolumeOwner(ShardContext& shard, VolumeStorage& storage, VolumeLog& log,
                         const VolumeAssignment& assignment, RequestList& queued_writes,
                         std::unique_ptr<VolumeJournal> journal,
                         const std::function<void()>& on_progress)
    : shard_(shard),
      log_(log),
      assignment_(assignment),
      queued_writes_(queued_writes),
      on_progress_(on_progress),
      ownership_time_(assignment.target.epoch == first_epoch ? GhostWriteGuard::never
                                                             : shard.reactor.get_time()),
      journal_(std::move(journal)),
      store_(storage.create_store([this] {
        if (sender_) {
          sender_->send_position();
        }
      })),
      write_through_(*store_, assignment.policy.revocations, queued_writes, on_progress),
      reads_(shard, log, *store_, assignment, write_through_.get_requests(), on_progress),
      loader_(shard, log, *journal_, on_progress) {
  if (VersionStore* versions = store_->get_version_store()) {
    const auto send_barrier = [this] {
      if (sender_) {
        sender_->poll();  // Spends the credit before another volume counts it.
      }
    };
    barrier_gate_.emplace(
        shard.reactor, *versions, log, assignment.target.epoch,
        BarrierGate::Callbacks{.can_append = [this] { return can_append_barrier(); },
                               .on_append = send_barrier,
                               .on_progress = on_progress});
  }
  // Without a takeover's journal, the mode's sinks hold the records of earlier epochs.
  log_.commit_through(journal_->is_active() ? journal_->get_sink().get_marked_lsn()
                                            : assignment.get_inherited_lsn());
  apply_mode();
}

SharedAccess& VolumeOwner::get_shared_access() {
  if (shared_access_ == nullptr) {
    shared_access_ = std::make_unique<SharedAccess>(shard_, log_, *store_, assignment_,
                                                    write_through_.get_requests(), on_progress_);
  }
  return *shared_access_;
}

void VolumeOwner::update_mode() {
  // An eviction from `mirrored` relies on commit_lsn having stood still.
  CHECK(journal_->is_active() || get_mode() != VolumeMode::solo ||
        assignment_.record.journal_start_lsn == log_.get_commit_lsn() + 1);
  apply_mode();
}

void VolumeOwner::apply_mode() {
  store_->follow_assignment();
  if (barrier_gate_) {
    barrier_gate_->follow_store();
  }
  follow_conversion();
  if (const uint64_t generation = assignment_.policy.revocations.get_last_generation();
      std::exchange(barrier_generation_, generation) != generation) {
    barrier_lsn_ = log_.get_last_lsn();
  }
  if (assignment_.policy.reservations.is_reserved()) {
    get_shared_access();
  }
  if (assignment_.record.has_journal() || assignment_.should_journal) {
    journal_->start();
  } else {
    journal_->stop();
  }
  if (get_mode() != VolumeMode::solo) {
    // If the link closed during the cutover, an eviction reads commit_lsn before the next poll.
    commit_writes();
  } else if (sender_ && sender_->get_session_id() != assignment_.session_id) {
    // A closed link alone does not release the sender: a cutover might still have been persisted.
    sender_.reset();
  }
}

void VolumeOwner::follow_conversion() {
  if (!assignment_.should_measure_data) {
    meter_.reset();
  } else if (meter_ == nullptr) {
    meter_ = std::make_unique<WrittenDataMeter>(
        shard_.reactor, assignment_.target, store_->create_copy_source(), shard_.next_sample_time);
  }
  if (!assignment_.conversion) {
    conversion_.reset();
    return;
  }
  if (conversion_ == nullptr) {
    conversion_ = std::make_unique<VolumeConversion>(
        VolumeConversion::Services{
            .shard = {shard_.reactor, shard_.resources.get_background_jobs(),
                      shard_.converted_bytes,
                      shard_.options.tuning.max_conversion_bytes_per_second},
            .store = *store_,
            .open_target = [this] { return shard_.open_copy_target(log_, assignment_); },
            .has_write_through = [this] { return !write_through_.get_requests().empty(); },
            .is_idle = [this] { return are_requests_idle(); },
            .on_progress = on_progress_},
        log_, assignment_);
  }
  conversion_->follow_assignment();
}

ConversionProgress VolumeOwner::get_conversion_progress() const {
  ConversionProgress progress =
      conversion_ != nullptr ? conversion_->get_progress() : ConversionProgress();
  progress.written_bytes = meter_ != nullptr ? meter_->get_written_bytes() : std::nullopt;
  return progress;
}

bool VolumeOwner::are_requests_idle() const {
  return log_.get_commit_lsn() == log_.get_last_lsn() && reads_.is_idle() &&
         (shared_access_ == nullptr || shared_access_->is_idle());
}

Status VolumeOwner::attach_partner(Lsn partner_lsn) {
  const VolumeMode mode = assignment_.record.mode;
  if (sender_ || partner_lsn > std::max(log_.get_commit_lsn(), assignment_.get_inherited_lsn()) ||
      (mode != VolumeMode::solo && partner_lsn != log_.get_last_lsn())) {
    return make_input_error("volume {}: unexpected attach at lsn={}, with commit_lsn={}",
                            log_.get_volume_id(), partner_lsn, log_.get_commit_lsn());
  }
  const bool is_newest_first = shard_.options.tuning.resync_newest_first;
  sender_.emplace(*shard_.link, log_, shard_.scrub_timer, assignment_.target.epoch, mode,
                  partner_lsn,
                  is_newest_first ? ResyncOrder::newest_first : ResyncOrder::oldest_first);
  return {};
}

bool VolumeOwner::can_add_records() const {
  // An inherited record that still lacks a second copy may have been acknowledged.
  return log_.get_commit_lsn() >= std::max(assignment_.get_inherited_lsn(), barrier_lsn_) &&
         (!is_partner_required() || is_partner_attached());
}

void VolumeOwner::start_read(IoRequest& request) {
  if (reads_snapshot(request)) {
    request.progress.awaited_sequence = 0;
    reads_.start_read(request);
    return;
  }
  const TimePoint now = shard_.reactor.get_time();
  if (shard_.read_guard.is_excluded(request, now)) {
    complete_request(request, IoStatus::aborted);
    return;
  }
  shard_.read_guard.record_write(request, now);
  if (assignment_.policy.revocations.is_revoked(request)) {
    complete_request(request, IoStatus::revoked);
  } else if (!needs_shared_access(request) || get_shared_access().check_read(request)) {
    Lsn& awaited_lsn = request.progress.awaited_sequence = 0;
    for (const ReadBarrier& barrier : read_barriers_) {
      if (barrier.start_offset < get_end_offset(request) &&
          request.offset_bytes < barrier.end_offset) {
        awaited_lsn = std::max(awaited_lsn, barrier.lsn);
      }
    }
    reads_.start_read(request);
  }
}

void VolumeOwner::add_read_barrier(const IoRequest& write, Lsn lsn) {
  read_barriers_.push_back({.start_offset = write.offset_bytes,
                            .end_offset = write.offset_bytes + write.length_bytes,
                            .lsn = lsn});
}

Admission VolumeOwner::admit_write(const WriteGrant& grant) {
  IoRequest& request = *queued_writes_.front();
  const TimePoint now = shard_.reactor.get_time();
  if (const IoStatus status = check_origin(request, now); status != IoStatus::ok) {
    // Without a probe, only the host repeats the write, and not within a turn.
    if (status == IoStatus::proof_required && request.can_prove_liveness) {
      shard_.seniority.reserve_turn(request, now);
    }
    shard_.seniority.remember_request(request, status);
    complete_request(queued_writes_.pop_front(), status);
    return Admission::dequeued;
  }
  if (conversion_ != nullptr && conversion_->get_gate().holds_writes() &&
      !has_started_slices(request)) {
    return Admission::blocked;
  }
  if (overlaps_any(write_through_.get_requests(), request)) {
    request.progress.requires_record = true;  // The block is hot, so it belongs in the cache.
    const TimePoint start_time = write_through_.get_requests().front()->progress.admission_time;
    return now - start_time < max_passed_write_age ? Admission::overlaps : Admission::blocked;
  }
  if (needs_shared_access(request)) {
    if (const auto admission = get_shared_access().check_write(queued_writes_)) {
      return *admission;
    }
  }

  const bool is_first_slice = !has_started_slices(request);
  const Lsn first_lsn = log_.get_last_lsn() + 1;
  Admission admission = Admission::started;
  if (is_first_slice && can_write_through(request)) {
    if (grant.window != nullptr) {
      enter_window(request, *grant.window, now);
    }
    write_through_.start_write(queued_writes_.pop_front());
  } else {
    admission = append_slice(request, grant, now);
  }
  if (admission != Admission::started && admission != Admission::started_slice) {
    return admission;
  }
  if (shared_access_ != nullptr) {
    shared_access_->note_started_write();
  }
  if (is_first_slice) {
    shard_.ghost_write_guard.record_write(request, now);
    shard_.repeated_write_guard.record_write(request, get_proof_time(request), now,
                                             find_page_checksum(log_, request, first_lsn));
  }
  if (admission == Admission::started) {
    shard_.forget_suspect(request);
  } else {
    // The history may no longer reach back to the proof when the next slice is checked.
    shard_.ghost_write_guard.record_suspect(request, now);
  }
  return admission;
}

Admission VolumeOwner::append_slice(IoRequest& request, const WriteGrant& grant, TimePoint now) {
  const uint64_t end_position = find_slice_end(request, grant.slice_bytes);
  const size_t record_count = count_records(request, end_position);
  if (!has_log_space(request, record_count)) {
    return journal_->is_active() ? Admission::needs_journal_space : Admission::blocked;
  }
  if (!grant.may_use_cache || !reserve_cache_space(record_count + count_barrier_frames())) {
    shard_.conditions.report_condition(ConditionLog::cache_full, request.volume_id, now);
    return Admission::needs_cache_space;
  }
  const WriteSpace space = request.operation == IoOperation::zero
                               ? admit_discard(request)
                               : store_->admit_records(record_count);
  if (space != WriteSpace::available) {
    return refuse_for_space(space, now);
  }
  append_records(log_, assignment_.target.epoch, request, end_position,
                 assignment_.policy.allows_pattern_records());
  if (request.progress.is_from_partner) {
    ForwardServer::announce_start(request, log_.get_last_lsn() + 1 - record_count,
                                  log_.get_last_lsn(), end_position == request.length_bytes);
  }
  if (request.operation == IoOperation::compare_and_write && request.awaits_outcome) {
    order_copies(request);
  }
  if (sender_) {
    sender_->poll();  // Spends the credits before another volume counts them.
  }
  if (grant.window != nullptr) {
    const uint64_t byte_count = end_position - request.progress.issued_bytes;
    uncommitted_slices_.push_back({log_.get_last_lsn(), byte_count, grant.window,
                                   grant.window->begin_request(byte_count), now});
  }
  if (end_position < request.length_bytes || request.operation == IoOperation::compare_and_write) {
    add_read_barrier(request, log_.get_last_lsn());
  }
  if (end_position < request.length_bytes) {
    request.progress.issued_bytes = static_cast<uint32_t>(end_position);
    return Admission::started_slice;
  }
  request.progress.awaited_sequence = log_.get_last_lsn();
  uncommitted_writes_.push_back(queued_writes_.pop_front());
  return Admission::started;
}

// Safety rule 16. If this controller fails or loses the enclosure, its partner must not inherit the
// record of a compare-and-write whose outcome nobody can tell the host.
void VolumeOwner::order_copies(const IoRequest& request) {
  if (request.progress.is_from_partner && get_mode() == VolumeMode::solo) {
    announcement_gate_.withhold_last_record(*shard_.link);
  } else if (!request.progress.is_from_partner && get_mode() == VolumeMode::journaled) {
    sender_->withhold_last_record();  // Until the journal has it.
  }
}

WriteSpace VolumeOwner::admit_discard(const IoRequest& request) {
  const uint64_t end_offset = request.offset_bytes + request.length_bytes;
  const int page_count =
      (request.offset_bytes % page_bytes != 0 ? 1 : 0) + (end_offset % page_bytes != 0 ? 1 : 0);
  return page_count > 0 ? store_->admit_partial_discards(page_count) : WriteSpace::available;
}

Admission VolumeOwner::refuse_for_space(WriteSpace space, TimePoint now) {
  if (space != WriteSpace::opening) {
    shard_.conditions.report_condition(ConditionLog::store_full, log_.get_volume_id(), now);
  }
  if (space != WriteSpace::full || !reads_.can_confirm_failure()) {
    return Admission::blocked;
  }
  shard_.forget_suspect(*queued_writes_.front());
  reads_.confirm_failure(queued_writes_.pop_front(), IoStatus::no_space);
  return Admission::dequeued;
}

void VolumeOwner::execute_reservation_commands(RequestList& commands) {
  while (!commands.empty() && is_accepting_requests()) {
    const IoStatus status = check_origin(*commands.front(), shard_.reactor.get_time());
    if (status != IoStatus::ok) {
      complete_request(commands.pop_front(), status);
    } else if (!get_shared_access().execute_command(commands)) {
      break;
    }
  }
}

// Safety rules 12 and 14. It must run in the same callback that starts the write.
IoStatus VolumeOwner::check_origin(IoRequest& request, TimePoint now) const {
  if (assignment_.policy.revocations.is_revoked(request)) {
    return IoStatus::revoked;
  }
  if (now >= request.deadline->load(std::memory_order_acquire)) {
    return IoStatus::aborted;
  }
  const EnclosureAccess& identity = shard_.options.access;
  const TimePoint proof_time = get_proof_time(request);
  const GhostVerdict verdict = check_ghost(request, proof_time);
  if (verdict != GhostVerdict::safe) {
    request.challenge = {.slot = identity.slot,
                         .stamp = {.boot_id = identity.boot_id, .time = now}};
  }
  if (verdict != GhostVerdict::suspect) {
    return IoStatus::ok;
  }
  shard_.ghost_write_guard.record_suspect(request, now);
  if (is_conditional(request)) {
    shard_.read_guard.record_suspect(request, now);
    shard_.read_guard.protect_next_proof(request, proof_time, now);
  }
  shard_.conditions.report_condition(ConditionLog::ghost_suspected, request.volume_id, now);
  return IoStatus::proof_required;
}

TimePoint VolumeOwner::get_proof_time(const IoRequest& request) const {
  const EnclosureAccess& identity = shard_.options.access;
  const ClockStamp& proof = request.proof[to_index(identity.slot)];
  return proof.boot_id == identity.boot_id ? std::max(proof.time, GhostWriteGuard::no_proof)
                                           : GhostWriteGuard::no_proof;
}

GhostVerdict VolumeOwner::check_ghost(const IoRequest& request, TimePoint proof_time) const {
  if (!request.can_prove_liveness) {
    const bool accepts_retry = !request.progress.is_from_partner || shard_.link != nullptr;
    return accepts_retry && !has_started_slices(request) &&
                   shard_.repeated_write_guard.is_suspect(request, proof_time)
               ? GhostVerdict::suspect
               : GhostVerdict::safe;
  }
  if (is_conditional(request) &&
      shard_.read_guard.check_write(request, proof_time, ownership_time_) ==
          GhostVerdict::suspect) {
    return GhostVerdict::suspect;
  }
  return shard_.ghost_write_guard.check_write(request, proof_time, ownership_time_);
}

bool VolumeOwner::can_write_through(const IoRequest& request) const {
  if (is_partner_required() || conversion_ != nullptr ||
      !shard_.options.tuning.solo_write_through || !write_through_.can_start(request) ||
      reads_.conflicts_with(request)) {
    return false;
  }
  if (!write_through_.is_preferred(request) && !shard_.cache.frames.is_exhausted() &&
      !shard_.resources.get_cache().is_nearly_full(shard_.cache.pool.get_free_count()) &&
      has_log_space(request, count_records(request, request.length_bytes))) {
    return false;
  }
  const uint64_t end_page_index =
      divide_round_up(request.offset_bytes + request.length_bytes, page_bytes);
  for (uint64_t page_index = request.offset_bytes / page_bytes; page_index < end_page_index;
       ++page_index) {
    if (log_.may_overlap(page_index)) {
      return false;
    }
  }
  return true;
}

bool VolumeOwner::has_log_space(const IoRequest& request, size_t record_count) const {
  const Lsn last_lsn = log_.get_last_lsn() + record_count;
  if (last_lsn - log_.get_commit_lsn() > max_uncommitted_record_count) {
    return false;
  }
  if (journal_->is_active() && !journal_->get_sink().is_ready()) {
    return false;
  }
  const DestageHealth health = get_destage_health();
  const bool prolongs_stall = health.retains_journal_space() && !may_end_stall(health, request);
  if (journal_->is_active() && !journal_->get_sink().has_space(last_lsn, prolongs_stall)) {
    shard_.conditions.report_condition(ConditionLog::journal_full, request.volume_id,
                                       shard_.reactor.get_time());
    return false;
  }
  return true;
}

DestageHealth VolumeOwner::get_destage_health() const {
  DestageHealth health = store_->get_destage_health();
  health.has_corrupt_records = log_.has_corrupt_records();
  health.has_failed_load = loader_.has_failed_load();
  health.is_journal_exhausted = journal_->get_pressure() == JournalPressure::exhausted;
  health.was_recently_stalled =
      stall_check_end_time_ && shard_.reactor.get_time() < *stall_check_end_time_;
  return health;
}

// Any discard may end the stall, and so may a write of one sector. But each keeps its segment, so
// once the pool is half used, only a request that replaces a whole page of the cause counts.
bool VolumeOwner::may_end_stall(const DestageHealth& health, const IoRequest& request) const {
  if (journal_->get_pressure() < JournalPressure::over_half_full) {
    return get_class(request) == RequestClass::zero ||
           overlaps_stall_cause(health, request.offset_bytes, request.length_bytes);
  }
  const uint64_t end_offset = request.offset_bytes + request.length_bytes;
  const uint64_t first_index = divide_round_up(request.offset_bytes, page_bytes);
  const uint64_t end_index = end_offset == assignment_.target.size_bytes
                                 ? divide_round_up(end_offset, page_bytes)
                                 : end_offset / page_bytes;
  return first_index < end_index && overlaps_stall_cause(health, first_index * page_bytes,
                                                         (end_index - first_index) * page_bytes);
}

// Overwriting an unreadable record or block is what lets the checkpoint pass it.
bool VolumeOwner::overlaps_stall_cause(const DestageHealth& health, uint64_t offset_bytes,
                                       uint64_t length_bytes) const {
  const std::optional<uint64_t> page_index = health.unreadable_page_index;
  const PageRange pages{offset_bytes / page_bytes,
                        divide_round_up(offset_bytes + length_bytes, page_bytes)};
  return loader_.is_loading_range(offset_bytes, length_bytes) ||
         (page_index && pages.contains(*page_index));
}

bool VolumeOwner::is_stalled_for(const IoRequest& request) const {
  const DestageHealth health = get_destage_health();
  return health.blocks_request(contains_class(bulk_classes, get_class(request))) &&
         !overlaps_stall_cause(health, request.offset_bytes, request.length_bytes);
}

double VolumeOwner::get_drive_headroom() const {
  return journal_->get_pressure() >= JournalPressure::over_three_quarters_full
             ? 0
             : store_->get_headroom();
}

bool VolumeOwner::reserve_cache_space(size_t record_count) {
  return shard_.cache.frames.ensure_available(record_count) &&
         (!is_partner_required() || shard_.link->get_credit_count() >= record_count);
}

// So a snapshot in a full cache waits for no destage (rule S11). A volume without records leaves
// none, since the destage that it would wait for is another volume's.
size_t VolumeOwner::count_barrier_frames() const {
  return barrier_gate_ && log_.get_record_count() > 0
             ? shard_.cache.frames.get_budget().get_barrier_frame_count()
             : 0;
}

// A barrier passes the budgets of writes, so it needs only one free frame.
bool VolumeOwner::can_append_barrier() {
  const Lsn last_lsn = log_.get_last_lsn() + 1;
  return !assignment_.should_hand_over && can_add_records() &&
         shard_.cache.file.get_header().accepts_writes() &&
         last_lsn - log_.get_commit_lsn() <= max_uncommitted_record_count &&
         (!journal_->is_active() ||
          (journal_->get_sink().is_ready() &&
           journal_->get_sink().has_space(last_lsn,
                                          get_destage_health().retains_journal_space()))) &&
         reserve_cache_space(1);
}

// A ring has no way around a failed drive, so a copy in it might never be committed.
bool VolumeOwner::can_rewrite_record() {
  const bool has_ring = !assignment_.store && !assignment_.record.uses_journal_pool;
  if (get_mode() != VolumeMode::journaled || has_ring || !rewriter_.has_unjournaled_record() ||
      !is_accepting_requests()) {
    return false;
  }
  constexpr size_t record_count = RecordRewriter::max_appended_record_count;
  const Lsn last_lsn = log_.get_last_lsn() + record_count;
  const JournalSink& sink = journal_->get_sink();
  return last_lsn - log_.get_commit_lsn() <= JournalSink::max_pending_record_count &&
         sink.is_ready() &&
         sink.has_space(last_lsn, sink.get_pressure() >= JournalPressure::over_half_full) &&
         reserve_cache_space(record_count) &&
         store_->admit_records(record_count) == WriteSpace::available;
}

void VolumeOwner::rewrite_unjournaled_records() {
  for (size_t count = 0; count < max_rewritten_record_count && can_rewrite_record() &&
                         rewriter_.rewrite_next_record();
       ++count) {
    sender_->poll();  // Spends the credits before they are counted again.
    on_progress_();
  }
}

void VolumeOwner::commit_writes() {
  Lsn commit_lsn =
      journal_->is_active() ? journal_->get_sink().get_marked_lsn() : log_.get_last_lsn();
  if (is_partner_required()) {
    commit_lsn = std::min(commit_lsn, sender_ ? sender_->get_acknowledged_lsn() : 0);
  }
  log_.commit_through(commit_lsn);
  std::erase_if(read_barriers_, [this](const ReadBarrier& barrier) {
    return barrier.lsn <= log_.get_commit_lsn();
  });
  for (std::optional<TimePoint> now;
       !uncommitted_slices_.empty() && uncommitted_slices_.front().last_lsn <= commit_lsn;) {
    const WindowSlice& slice = uncommitted_slices_.front();
    now = now ? now : shard_.reactor.get_time();
    slice.window->complete_request(slice.byte_count, slice.start_bytes, *now - slice.start_time);
    uncommitted_slices_.pop_front();
  }
  while (!uncommitted_writes_.empty() &&
         uncommitted_writes_.front()->progress.awaited_sequence <= commit_lsn) {
    IoRequest& request = uncommitted_writes_.pop_front();
    shard_.seniority.remember_if_abandoned(request);
    complete_request(request, assignment_.policy.revocations.get_write_status(request));
  }
}

Bytes VolumeOwner::find_uncommitted_data(const RecordDescriptor& descriptor) const {
  Bytes data;
  for (const IoRequest* request = uncommitted_writes_.front(); request != nullptr && data.empty();
       request = request->progress.next) {
    if (request->progress.awaited_sequence >= descriptor.lsn) {
      data = find_record_data(*request, descriptor);
    }
  }
  return data;
}

bool VolumeOwner::poll() {
  bool has_work = reads_.poll();
  if (sender_) {
    sender_->release_records(journal_->is_active() ? journal_->get_sink().get_marked_lsn()
                                                   : log_.get_last_lsn());
    has_work |= sender_->poll();
  }
  has_work |= loader_.poll();
  has_work |= barrier_gate_ && barrier_gate_->is_waiting();
  has_work |= announcement_gate_.release_records(shard_.link.get());
  return journal_->poll() || has_work;
}

bool VolumeOwner::tick(bool may_trim) {
  if (sender_) {
    sender_->send_position();
  }
  while (!uncommitted_slices_.empty() &&
         shard_.reactor.get_time() - uncommitted_slices_.front().start_time > max_window_duration) {
    uncommitted_slices_.front().window->cancel_request(uncommitted_slices_.front().byte_count);
    uncommitted_slices_.pop_front();
  }
  Lsn urgent_lsn = journal_->get_urgent_lsn();
  if (barrier_gate_) {
    barrier_gate_->follow_store();
    urgent_lsn = std::max(urgent_lsn, barrier_gate_->get_urgent_lsn());
  }
  if (const DestageHealth health = get_destage_health(); health.is_stalled) {
    stall_check_end_time_ = shard_.reactor.get_time() + stall_check_duration;
    rewrite_unjournaled_records();
  } else if (health.was_recently_stalled) {
    urgent_lsn = log_.get_last_lsn();
  } else {
    stall_check_end_time_.reset();
  }
  if (conversion_ != nullptr && conversion_->get_gate().is_draining()) {
    urgent_lsn = log_.get_last_lsn();
  }
  store_->set_destage_goal({.urgent_lsn = urgent_lsn,
                            .single_copy_lsn = journal_->get_single_copy_lsn(),
                            .is_partner_attached = is_partner_attached()});
  return journal_->tick(may_trim);
}

void VolumeOwner::abandon_requests(AbandonScope scope) {
  for (const WindowSlice& slice : uncommitted_slices_) {
    slice.window->cancel_request(slice.byte_count);
  }
  uncommitted_slices_.clear();
  for (IoRequest* next = uncommitted_writes_.front(); next != nullptr;) {
    IoRequest& request = *std::exchange(next, next->progress.next);
    if (should_abandon(request, scope)) {
      add_read_barrier(request, request.progress.awaited_sequence);
      shard_.seniority.remember_request(request);
      complete_request(uncommitted_writes_.erase(request), IoStatus::busy);
    }
  }
  if (barrier_gate_ && scope == AbandonScope::all) {
    barrier_gate_->abandon_requests();
  }
  write_through_.abandon_requests(scope);
  reads_.abandon_requests();
  if (shared_access_ != nullptr) {
    shared_access_->abandon_requests(scope);
  }
}

void VolumeOwner::check_invariants() const {
  DCHECK_LE(barrier_lsn_, log_.get_last_lsn());
  DCHECK(uncommitted_writes_.empty() ||
         uncommitted_writes_.back()->progress.awaited_sequence <= log_.get_last_lsn());
}

Milestone VolumeOwner::get_milestone() const {
  if (get_mode() == VolumeMode::solo) {
    // A live drive connection shows that no write-through of a lost one can still land.
    const bool is_in_sync = sender_ && sender_->is_in_sync() &&
                            write_through_.get_requests().empty() &&
                            journal_->get_sink().is_connected();
    return is_in_sync && !store_->get_status().is_recovering ? Milestone::in_sync : Milestone::none;
  }
  if (get_mode() == VolumeMode::mirrored && journal_->is_active()) {
    return Milestone::journaling;
  }
  if (conversion_ != nullptr && conversion_->get_gate().is_closed() && are_requests_idle()) {
    return Milestone::copied;
  }
  return assignment_.should_hand_over && are_requests_idle() ? Milestone::drained : Milestone::none;
}

CacheStatistics VolumeOwner::get_statistics() const {
  const size_t unjournaled_count = journal_->count_unjournaled_records();
  // A joiner's records are no second copy before the cutover lists its cache (safety rule 6).
  const size_t single_copy_count =
      is_partner_attached() && get_mode() != VolumeMode::solo ? 0 : unjournaled_count;
  const size_t unsent_count =
      is_partner_attached() ? sender_->count_unsent_records(log_.get_record_count()) : 0;
  return {.dirty_bytes = log_.get_record_count() * page_bytes,
          .single_copy_bytes = single_copy_count * page_bytes,
          .unjournaled_bytes = unjournaled_count * page_bytes,
          .resync_remaining_bytes = unsent_count * page_bytes,
          .stalled_volume_count = get_destage_health().is_reported_stalled() ? 1U : 0U,
          .lost_blocks = store_->get_status().lost_blocks};
}

}  // namespace dyad
