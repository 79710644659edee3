#include "controller/store/destage/partition_destager.h"

#include "common/base/check.h"
#include "common/base/volume_scope.h"

namespace dyad {
namespace {

// Host requests wait while a step encrypts its pages.
constexpr size_t gather_step_record_count = 32;
constexpr size_t min_batch_page_count = 16;
constexpr size_t max_partition_merge_count = 256;
// An open batch waits this long for the reads of its merges.
constexpr Duration merge_wait_time = 10ms;
// The scheduler may stop selecting the partition while a batch is open.
constexpr Duration max_open_batch_age = 100ms;
constexpr Duration destage_stall_time = 100ms;
// Records become urgent in a takeover, whose backlog of host requests should have the cores and the
// drives first. So destage then pauses for as long as fast hosts need to fill 1% of the cache.
constexpr Duration takeover_pause_per_record = 25ns;
constexpr Duration max_takeover_pause = 50ms;
constexpr Duration min_takeover_pause_interval = 5s;  // Without urgent records.
// Of the drives' work. Hosts can keep a journal late indefinitely, and a drain must still end.
constexpr double yielding_share = 0.1;

// A checkpoint costs a run, a root and a marker for each volume, and frees the cache's frames. See
// journal/decisions/partition-store.md.
constexpr uint64_t checkpoints_per_cache = 256;
constexpr Duration checkpoint_interval = 500ms;
constexpr Duration urgent_checkpoint_interval = 50ms;
constexpr Duration nearly_full_checkpoint_interval = 20ms;

}  // namespace

PartitionDestager::PartitionDestager(const BlockServices& services, RootCommitter& root,
                                     PartitionCatalog& catalog, PageWriter& writer,
                                     DestageScheduler& scheduler, DestageBatchPool& batch_pool,
                                     uint64_t cache_record_count, uint32_t partition_count,
                                     Callbacks callbacks)
    : services_(services),
      catalog_(catalog),
      writer_(writer),
      scheduler_(scheduler),
      batch_pool_(batch_pool),
      cache_record_count_(cache_record_count),
      batch_page_count_(round_up(min_batch_page_count, writer.get_stripe_page_count())),
      window_(batch_page_count_, services.context.get_geometry().data_width,
              cache_record_count / partition_count),
      yielding_job_(services.context.jobs),
      on_tick_(std::move(callbacks.on_tick)),
      checkpointer_(services_, root, catalog, sources_, std::move(callbacks.allows_checkpoint)),
      tasks_(services.context.condition) {
  yielding_job_.set_share(yielding_share);
  scheduler_.add_destager(*this);
}

PartitionDestager::~PartitionDestager() {
  DCHECK(sources_.empty());
  scheduler_.remove_destager(*this);
}

void PartitionDestager::open() {
  is_open_ = true;
  checkpointer_.open();
  tasks_.spawn(insert_batches());
}

std::unique_ptr<DestageSource> PartitionDestager::add_source(StoredVolume& volume,
                                                             VolumeMarker& marker,
                                                             PageAdopter adopt_page,
                                                             Callback<void()> on_checkpoint) {
  auto source = std::make_unique<DestageSource>(
      services_, catalog_, volume, marker,
      DestageSource::Callbacks{.adopt_page = std::move(adopt_page),
                               .on_merge_read = [this] { scheduler_.note_progress(); },
                               .on_checkpoint = std::move(on_checkpoint)});
  sources_.push_back(source.get());
  return source;
}

void PartitionDestager::remove_source(DestageSource& source) {
  std::erase(sources_, &source);
  current_source_ = current_source_ == &source ? nullptr : current_source_;
  if (open_batch_ != nullptr) {
    close_batch();
  }
  for (const auto& batch : closed_batches_) {
    for (DestageBatch::Slice& slice : batch->slices) {
      slice.source = slice.source == &source ? nullptr : slice.source;
    }
  }
  checkpointer_.check_deletions();
}

bool PartitionDestager::is_idle() const {
  return open_batch_ == nullptr && closed_batches_.empty() && checkpointer_.is_idle() &&
         std::ranges::all_of(sources_, [](const DestageSource* source) {
           return (source->is_gathered() || source->get_health().is_stalled) &&
                  !source->is_writing_marker();
         });
}

uint64_t PartitionDestager::count_unwritten_pages() const {
  uint64_t page_count = open_batch_ != nullptr ? open_batch_->pages.size() : 0;
  for (const auto& batch : closed_batches_) {
    page_count += batch->is_written ? 0 : batch->pages.size();
  }
  return page_count;
}

uint64_t PartitionDestager::count_pending_pages() const {
  uint64_t page_count = count_unwritten_pages();
  for (const DestageSource* source : sources_) {
    page_count += source->count_pending_pages();
  }
  return page_count;
}

DestageStatistics PartitionDestager::get_statistics() const {
  DestageStatistics statistics = statistics_;
  statistics.dropped_family_count = checkpointer_.get_dropped_family_count();
  statistics.checkpoint_count = checkpointer_.get_checkpoint_count();
  return statistics;
}

void PartitionDestager::track_time(TimePoint now) {
  tick_time_ = now;
  for (DestageSource* source : sources_) {
    const VolumeScope scope(source->get_volume().log.get_volume_id());
    if (is_open_ && !source->is_started() && !source->is_gathered()) {
      checkpointer_.try_start_source(*source);
    }
    source->track_time(now);
    source->write_marker();
  }
  if (has_urgent_records() &&
      std::exchange(last_urgent_time_, now) + min_takeover_pause_interval < now) {
    pause_end_time_ = now + std::min<Duration>(takeover_pause_per_record * cache_record_count_,
                                               max_takeover_pause);
  }
  const DestageStatistics statistics = get_statistics();
  const bool has_progress = std::exchange(observed_statistics_, statistics) != statistics;
  const bool has_work = !is_open_ || !closed_batches_.empty() || checkpointer_.is_running();
  const bool has_named_wait =
      std::ranges::any_of(services_.context.wait_counts, [](uint32_t count) { return count > 0; });
  is_stalled_ =
      has_held_for(has_work && !has_progress, destage_stall_time, now, wait_start_time_) &&
      (has_named_wait || is_stalled_);
  on_tick_();
}

DestageDemand PartitionDestager::get_demand() const {
  DestageDemand demand{.is_dirty = open_batch_ != nullptr || !closed_batches_.empty() ||
                                   checkpointer_.has_insertions(),
                       .is_journal_late = is_journal_late_,
                       .last_write_time = tick_time_,
                       .retry_time = pause_end_time_};
  bool has_healthy_urgent_source = false;
  for (const DestageSource* source : sources_) {
    const VolumeLog& log = source->get_volume().log;
    demand.is_dirty |= log.get_checkpoint_lsn() != log.get_last_lsn();
    if (!source->is_gathered()) {
      demand.last_write_time = std::min(demand.last_write_time, source->get_last_write_time());
    }
    if (source->awaits_urgent_insertion() || is_urgent(*source)) {
      demand.is_urgent = true;
      const bool is_healthy = !source->get_health().is_stalled;
      has_healthy_urgent_source |= is_healthy;
      demand.has_single_copy_records |= is_healthy && source->has_single_copy_records();
    }
  }
  demand.health.is_stalled = is_stalled_ || (demand.is_urgent && !has_healthy_urgent_source);
  return demand;
}

void PartitionDestager::start_checkpoint(TimePoint now, CachePressure pressure) {
  pressure_ = pressure;
  if (open_batch_ != nullptr && now - open_batch_time_ >= max_open_batch_age) {
    close_batch();
  }
  request_checkpoint_if_due();
}

DestageStep PartitionDestager::submit_records() {
  if (open_batch_ == nullptr && !may_open_batch()) {
    return DestageStep::incomplete;
  }
  size_t merge_count = 0;
  for (const DestageSource* source : sources_) {
    merge_count += source->get_merge_count();
  }
  const bool may_add_merges = merge_count < max_partition_merge_count;
  if (current_source_ == nullptr ||
      !current_source_->can_gather(next_batch_number_, may_add_merges)) {
    current_source_ = choose_source(may_add_merges);
  }
  if (current_source_ == nullptr) {
    const TimePoint recent_time = services_.context.reactor.get_time() - merge_wait_time;
    if (open_batch_ != nullptr && std::ranges::none_of(sources_, [&](const DestageSource* source) {
          return source->has_only_reads_after(recent_time);
        })) {
      close_batch();
    }
    return DestageStep::incomplete;
  }

  if (open_batch_ == nullptr) {
    open_batch();
  }
  const VolumeScope scope(current_source_->get_volume().log.get_volume_id());
  current_source_->gather_records(*open_batch_, gather_step_record_count, may_add_merges);
  if (!open_batch_->is_full()) {
    return DestageStep::continues_turn;
  }
  close_batch();
  return DestageStep::ends_turn;
}

bool PartitionDestager::is_urgent(const DestageSource& source) const {
  return source.has_urgent_records() || (is_space_short_ && !source.is_gathered());
}

bool PartitionDestager::is_due(const DestageSource& source) const {
  return is_urgent(source) ||
         (!source.is_gathered() && tick_time_ - source.get_last_write_time() >= destage_idle_delay);
}

// A partition with few records would free little of the cache, and write short stripes.
bool PartitionDestager::is_batch_worthwhile() const {
  uint64_t page_count = 0;
  for (const DestageSource* source : sources_) {
    if (is_due(*source)) {
      return true;
    }
    page_count += source->count_pending_pages();
  }
  return pressure_ == CachePressure::nearly_full ||
         (pressure_ == CachePressure::above_threshold &&
          page_count >=
              std::min<uint64_t>(batch_page_count_, cache_record_count_ / checkpoints_per_cache));
}

// Urgent volumes go first. A turn takes up to a batch, and each volume gets the turns that its
// records need. So all stay about equally long in the cache, where later ones may replace them.
DestageSource* PartitionDestager::choose_source(bool may_add_merges) {
  const auto can_gather = [&](const DestageSource* source) {
    return source->can_gather(next_batch_number_, may_add_merges);
  };
  const bool has_urgent_source = std::ranges::any_of(sources_, [&](const DestageSource* source) {
    return can_gather(source) && is_urgent(*source);
  });
  DestageSource* chosen = nullptr;
  int64_t total_weight = 0;
  for (DestageSource* source : sources_) {
    const bool is_eligible =
        has_urgent_source ? is_urgent(*source) : pressure_ != CachePressure::low || is_due(*source);
    if (is_eligible && can_gather(source)) {
      const auto weight =
          static_cast<int64_t>(source->count_pending_pages() / batch_page_count_ + 1);
      source->turn_credit += weight;
      total_weight += weight;
      chosen = chosen == nullptr || source->turn_credit > chosen->turn_credit ? source : chosen;
    }
  }
  if (chosen != nullptr) {
    chosen->turn_credit -= total_weight;
  }
  return chosen;
}

bool PartitionDestager::may_open_batch() {
  return (closed_batches_.empty() || batch_pool_.has_room()) &&
         window_.has_room(count_unwritten_pages()) && is_batch_worthwhile() &&
         (!scheduler_.must_yield() ||
          yielding_job_.get_delay(services_.context.reactor.get_time()) == Duration());
}

void PartitionDestager::open_batch() {
  open_batch_ = batch_pool_.acquire_batch(batch_page_count_);
  open_batch_->max_page_count = window_.get_batch_page_count();
  open_batch_->number = next_batch_number_;
  open_batch_time_ = services_.context.reactor.get_time();
}

void PartitionDestager::close_batch() {
  ++next_batch_number_;
  current_source_ = nullptr;
  if (scheduler_.must_yield()) {
    const StoreGeometry& geometry = services_.context.get_geometry();
    yielding_job_.charge_step(compute_drive_cost(geometry.data_width + geometry.parity_count,
                                                 open_batch_->pages.size() * page_bytes));
  }
  tasks_.spawn(write_batch(*closed_batches_.emplace_back(std::move(open_batch_))));
}

Task<> PartitionDestager::write_batch(DestageBatch& batch) {
  const uint64_t in_flight_page_count = count_unwritten_pages();
  const TimePoint start_time = services_.context.reactor.get_time();
  // The parity is computed in a callback of its own, after the hosts' requests that have arrived.
  co_await services_.context.condition.sleep_for({});
  co_await writer_.write_batch(batch.pages);
  batch.mark_written();
  if (!batch.pages.empty()) {
    window_.record_batch(in_flight_page_count, services_.context.reactor.get_time() - start_time);
  }
}

Task<> PartitionDestager::insert_batches() {
  for (;;) {
    co_await services_.context.condition.wait_until([this] {
      return !closed_batches_.empty() && closed_batches_.front()->is_written &&
             services_.map.has_room();
    });
    insert_batch(*closed_batches_.front());
    closed_batches_.pop_front();
    request_checkpoint_if_due();
    scheduler_.note_progress();
  }
}

void PartitionDestager::insert_batch(DestageBatch& batch) {
  size_t first_index = 0;
  for (const DestageBatch::Slice& slice : batch.slices) {
    if (slice.source != nullptr) {
      const VolumeScope scope(slice.source->get_volume().log.get_volume_id());
      slice.source->insert_slice(batch, first_index, slice);
      statistics_.discarded_page_count += slice.discarded_pages.size();
    }
    first_index = slice.end_index;
  }
  statistics_.inserted_page_count += batch.entries.size();
  statistics_.adopted_page_count += batch.entries.size() - batch.pages.size();
  scheduler_.get_window().written_record_count += batch.record_count;
  checkpointer_.note_insertion(batch);
  is_stalled_ = false;
}

void PartitionDestager::insert_import(const DestageBatch& batch) {
  for (const auto& [key, value] : batch.entries) {
    services_.map.insert(key, value);
  }
  statistics_.inserted_page_count += batch.entries.size();
  checkpointer_.note_insertion(batch);
}

void PartitionDestager::request_checkpoint_if_due() {
  if (!checkpointer_.has_insertions()) {
    return;
  }
  const bool is_awaited = is_space_short_ ||
                          std::ranges::any_of(sources_, &DestageSource::awaits_urgent_checkpoint) ||
                          std::ranges::all_of(sources_, &DestageSource::is_gathered);
  const Duration relaxed_interval = is_awaited ? urgent_checkpoint_interval : checkpoint_interval;
  const Duration interval =
      pressure_ == CachePressure::nearly_full ? nearly_full_checkpoint_interval : relaxed_interval;
  if (checkpointer_.get_inserted_record_count() >= cache_record_count_ / checkpoints_per_cache ||
      services_.context.reactor.get_time() >= checkpointer_.get_last_start_time() + interval) {
    checkpointer_.request_checkpoint();
  }
}

void PartitionDestager::check_invariants() const {
  DCHECK_LE(closed_batches_.size() + (open_batch_ != nullptr ? 1 : 0),
            WriteWindow::max_batch_count);
  DCHECK(current_source_ == nullptr || open_batch_ != nullptr);
  for (const DestageSource* source : sources_) {
    source->check_invariants();
  }
}

}  // namespace dyad
