#include "controller/store/collector/space_manager.h"

namespace dyad {
namespace {

constexpr Duration plan_interval = 100ms;
constexpr Duration refusal_memory = 1s;
// For other partitions to empty and return regions.
constexpr Duration region_transfer_timeout = 2s;
// A pool that has had no free region this recently has one only while it is being transferred.
constexpr Duration pool_shortage_memory = 30s;
constexpr size_t max_round_victim_count = 64;
// Above this, a round would rewrite over 30 pages for each that it frees.
constexpr double max_victim_utilization = 0.97;
constexpr uint32_t max_futile_round_count = 4;
// Of the controller's drive work, while hosts wait and no space is short.
constexpr double collection_share = 0.25;
constexpr uint32_t min_map_reserve_count = 2;  // For the flush that ends a round.

// The drives may be sparse files, so dead pages are collected although the pool could grow. The
// fills cost about 1.1, 1.5 and 2.7 writes for each uniform overwrite.
constexpr double default_min_fill = 0.4;
constexpr double low_space_min_fill = 0.6;
constexpr uint64_t low_file_system_bytes = 16 * gib;
// Open segments and those that await a checkpoint cannot be collected.
constexpr uint64_t uncollectable_segment_count = 6;

constexpr Duration min_sweep_interval = 250ms;
constexpr Duration sweep_interval_per_segment = 20us;  // A sweep rates every segment.

}  // namespace

SpaceManager::SpaceManager(const Parts& parts, const SpaceSettings& settings)
    : parts_(parts),
      settings_(settings),
      context_(parts.services.context),
      table_(parts.segments.get_table()),
      update_timer_(context_.reactor.create_timer([this] {
        update_timer_->start(plan_interval);
        update_plan();
      })),
      collector_(parts.services, parts.segments, parts.moved_writer),
      tasks_(context_.condition) {}

void SpaceManager::open(bool is_takeover) {
  is_open_ = true;
  collector_.get_job().set_share(collection_share);
  sweep_time_ = context_.reactor.get_time();
  pause_end_time_ =
      context_.reactor.get_time() + (is_takeover ? settings_.collection_pause : Duration());
  update_timer_->start(plan_interval);
  update_plan();
  tasks_.spawn(run_collection());
  tasks_.spawn(run_map_relief());
  merger_.open();
}

void SpaceManager::update_plan() {
  if (!is_open_) {
    return;
  }
  plan_time_ = context_.reactor.get_time();
  refused_count_ = plan_time_ - refusal_time_ < refusal_memory ? refused_count_ : 0;
  if (const ChangeMark mark = get_change_mark(); std::exchange(change_mark_, mark) != mark) {
    max_free_bytes_ = futile_round_count_ = 0;
    has_finished_merges_ = is_exhausted_ = is_compact_ = false;
  }
  if (!context_.assignment.may_grow) {
    shortage_end_time_ = plan_time_ + pool_shortage_memory;
  }
  const SpaceInputs inputs = get_inputs();
  plan_ = plan_space(inputs);
  merger_.note_plan(plan_, std::get<DestageStatistics>(change_mark_));
  admissible_count_ = subtract_saturating(std::max<int64_t>(plan_.headroom_page_count, 0),
                                          count_withheld_pages(plan_time_));
  parts_.destager.set_space_short(needs_early_destage(inputs));
  parts_.journal.set_growth_limit(count_journal_growth_segments());
  parts_.journal.set_space_ample(is_space_ample());
  is_collection_due_ =
      needs_headroom() || needs_evacuation() || needs_compaction() || is_sweep_due();
  collector_.get_job().set_awaited(
      (needs_headroom() && (plan_.headroom_page_count < plan_.min_headroom_page_count)) ||
      table_.is_evacuating() || get_min_fill() > default_min_fill);
  update_reserves();
  if (context_.assignment.may_grow || plan_.headroom_page_count >= plan_.min_headroom_page_count) {
    full_mark_.reset();
  }
  has_region_wait_expired_ = has_held_for(
      is_exhausted_ && !context_.assignment.may_grow && inputs.usage.releasing_bytes == 0,
      region_transfer_timeout, plan_time_, full_start_time_);
  if (!context_.assignment.is_degraded) {
    was_full_ = has_region_wait_expired_ &&
                plan_.headroom_page_count < static_cast<int64_t>(plan_.segment_page_count);
  }
  context_.condition.notify();
}

// The reserves grow in steps, and rounds pad their stripes, so the headroom can become negative. A
// collector that has nothing to move then lends its reserve to the admitted records, and to the
// journal, which the discards need.
void SpaceManager::update_reserves() {
  SpaceReserves reserves = plan_.reserves;
  if (is_exhausted_ && !is_collection_due_ && !is_collecting_ && plan_.headroom_page_count < 0) {
    reserves.min_free_bytes +=
        (std::exchange(reserves.moved_segment_count, 1) - 1) * table_.get_usage().segment_bytes;
  }
  // Merges, failed stripes and a new holder's journal can take what a round has counted on.
  if (table_.is_waiting_for_segment(StreamKind::moved)) {
    const uint64_t available_count = table_.get_available_bytes(StreamKind::map) /
                                     std::max<uint64_t>(table_.get_usage().segment_bytes, 1);
    const auto map_count = static_cast<uint32_t>(
        std::clamp<uint64_t>(subtract_saturating(available_count, 1), min_map_reserve_count,
                             reserves.map_segment_count));
    reserves.moved_segment_count +=
        std::exchange(reserves.map_segment_count, map_count) - map_count;
  }
  if (std::exchange(reserves_, reserves) != reserves) {
    table_.set_reserves(reserves);
  }
}

double SpaceManager::get_headroom() const {
  if (is_exhausted_ || plan_time_ >= shortage_end_time_ || !is_open_) {
    return ample_headroom;  // The collector is not what writes wait for.
  }
  return static_cast<double>(admissible_count_) /
         static_cast<double>(plan_.min_headroom_page_count);
}

WriteSpace SpaceManager::admit_with_new_plan(uint64_t record_count) {
  update_plan();
  if (record_count <= admissible_count_) {
    admissible_count_ -= record_count;
    return WriteSpace::available;
  }
  if (is_open_ && record_count >= refused_count_) {
    refused_count_ = record_count;
    refusal_time_ = plan_time_;
  }
  if (!is_open_ || !parts_.destager.is_idle() || table_.get_usage().segment_bytes == 0) {
    return WriteSpace::pending;  // Destage may have a discard or a deletion.
  }
  if (has_region_wait_expired_) {
    full_mark_ = get_relief_mark();
  }
  return full_mark_ && full_mark_ == get_relief_mark() ? WriteSpace::full : WriteSpace::pending;
}

// Writes that still fit do not change it. Each would otherwise make the next refusal wait for a
// merge of the whole map and for region_transfer_timeout.
uint64_t SpaceManager::get_relief_mark() const {
  const DestageStatistics statistics = parts_.destager.get_statistics();
  return (statistics.discarded_page_count / plan_.segment_page_count) +
         statistics.dropped_family_count;
}

SpaceInputs SpaceManager::get_inputs() const {
  const SpaceUsage usage = table_.get_usage();
  return {.geometry = context_.get_geometry(),
          .usage = usage,
          .journal_bytes = table_.get_allocated_bytes(StreamKind::journal),
          .table_reserve_bytes = usage.free_bytes - table_.get_available_bytes(StreamKind::map),
          .map_leaf_count = parts_.services.map.get_statistics().leaf_count,
          .dirty_page_count = parts_.destager.count_pending_pages(),
          .journal_segment_count = parts_.journal.get_needed_segment_count(),
          .round_page_count = collector_.get_round_page_count(),
          .cache_page_count = settings_.cache_page_count,
          .refused_page_count = refused_count_,
          .is_destage_urgent = parts_.destager.has_urgent_records()};
}

SpaceManager::ChangeMark SpaceManager::get_change_mark() const {
  // The collector's own moves also fill the memtable, and so cause checkpoints.
  DestageStatistics statistics = parts_.destager.get_statistics();
  statistics.checkpoint_count = parts_.destager.get_insertion_checkpoint_count();
  return {statistics, context_.assignment.regions.size(),
          table_.get_allocated_bytes(StreamKind::journal) / context_.get_geometry().unit_bytes};
}

uint64_t SpaceManager::count_withheld_pages(TimePoint now) const {
  return now < withhold_end_time_ ? withheld_count_ * (withhold_end_time_ - now) /
                                        (withhold_end_time_ - withhold_start_time_)
                                  : 0;
}

// Destaging early loses the overwrites that the cache would absorb, so it is worthwhile only if the
// collector depends on the pages that those records replace.
bool SpaceManager::needs_early_destage(const SpaceInputs& inputs) const {
  const bool depends_on_destage = is_exhausted_ || futile_round_count_ > 0 ||
                                  2 * inputs.dirty_page_count > plan_.get_dead_page_count();
  return depends_on_destage &&
         2 * plan_.headroom_page_count <
             plan_.min_headroom_page_count + static_cast<int64_t>(refused_count_);
}

uint64_t SpaceManager::count_journal_growth_segments() const {
  return plan_time_ >= shortage_end_time_
             ? UINT32_MAX
             : std::max(plan_.headroom_page_count, plan_.min_headroom_page_count) /
                   plan_.segment_page_count;
}

// The collector keeps the preferred headroom free, so dead pages have only the rest.
bool SpaceManager::is_space_ample() const {
  const int64_t fillable_count = static_cast<int64_t>(plan_.allocated_page_count) +
                                 plan_.headroom_page_count - plan_.preferred_headroom_page_count;
  return plan_time_ >= shortage_end_time_ ||
         static_cast<double>(plan_.used_page_count) <
             settings_.max_adoption_fill * static_cast<double>(fillable_count);
}

bool SpaceManager::has_room_for_moves() const {
  return table_.get_available_bytes(StreamKind::moved) > 0;
}

bool SpaceManager::is_paused() const {
  return plan_time_ < pause_end_time_ || parts_.destager.is_controller_destaging_single_copies();
}

bool SpaceManager::needs_headroom() const {
  const int64_t full_pool_target =
      is_paused() ? plan_.min_headroom_page_count : plan_.preferred_headroom_page_count;
  // A grant normally comes first.
  const int64_t target =
      plan_time_ >= shortage_end_time_
          ? static_cast<int64_t>(std::max(refused_count_, plan_.segment_page_count))
          : full_pool_target;
  return !is_exhausted_ && plan_.headroom_page_count < target;
}

double SpaceManager::get_min_fill() const {
  if (!context_.drives.has_free_space(scarce_file_system_bytes) ||
      context_.assignment.pool_shortage_region_count > 0) {
    return max_partition_fill;
  }
  if (is_paused()) {
    return 0;
  }
  return context_.drives.has_free_space(low_file_system_bytes) ? default_min_fill
                                                               : low_space_min_fill;
}

bool SpaceManager::needs_compaction() const {
  const uint64_t collectable_count = subtract_saturating(
      plan_.allocated_page_count, uncollectable_segment_count * plan_.segment_page_count);
  return !is_compact_ && static_cast<double>(plan_.used_page_count) <
                             get_min_fill() * static_cast<double>(collectable_count);
}

bool SpaceManager::needs_evacuation() const {
  return table_.is_evacuating() && plan_time_ >= next_evacuation_time_;
}

bool SpaceManager::is_sweep_due() const {
  const Duration interval =
      std::max<Duration>(min_sweep_interval, sweep_interval_per_segment * table_.get_id_limit());
  return plan_time_ - sweep_time_ >= interval && plan_.get_dead_page_count() != swept_dead_count_;
}

RoundLimits SpaceManager::make_limits(VictimPolicy policy, double max_utilization) const {
  return {.policy = policy,
          .max_utilization = max_utilization,
          .max_victim_count = std::min<size_t>(
              max_round_victim_count, 2 * plan_.min_headroom_page_count / plan_.segment_page_count),
          .max_moved_page_count = plan_.max_round_page_count};
}

Task<> SpaceManager::run_collection() {
  for (bool is_rebuild_turn = false;;) {
    co_await context_.condition.wait_until([this] { return is_collection_due_; });
    is_collecting_ = true;
    // A flood of writes always needs more headroom, so a rebuild gets every second round.
    is_rebuild_turn = !is_rebuild_turn && context_.assignment.is_degraded && needs_evacuation() &&
                      plan_.headroom_page_count >= plan_.min_headroom_page_count;
    if (needs_headroom() && !is_rebuild_turn) {
      co_await collect_for_headroom();
    } else if (needs_evacuation()) {
      co_await evacuate_region();
    } else if (needs_compaction()) {
      const ChangeMark mark = change_mark_;
      const RoundResult result =
          co_await run_paced_round(make_limits(VictimPolicy::greedy, get_min_fill()));
      is_compact_ = mark == change_mark_ && result.freed_page_count < plan_.segment_page_count;
    } else {
      co_await sweep_empty_segments();
    }
    // The released segments become free in this iteration of the reactor.
    co_await context_.condition.sleep_for({});
    is_collecting_ = false;
    update_plan();
  }
}

Task<> SpaceManager::collect_for_headroom() {
  const ChangeMark mark = change_mark_;
  // Cost and benefit pays later, so a partition that is short now takes the emptiest victims.
  const bool is_short = futile_round_count_ > 0 || has_finished_merges_ || !has_room_for_moves();
  const RoundResult result = co_await run_paced_round(make_limits(
      is_short ? VictimPolicy::greedy : VictimPolicy::cost_benefit, max_victim_utilization));
  const SpaceUsage usage = table_.get_usage();
  const uint64_t free_bytes = usage.free_bytes + usage.releasing_bytes;
  futile_round_count_ =
      result.victim_count > 0 && free_bytes > max_free_bytes_ ? 0 : futile_round_count_ + 1;
  max_free_bytes_ = std::max(max_free_bytes_, free_bytes);
  if (futile_round_count_ < max_futile_round_count && (result.victim_count > 0 || !is_short)) {
    co_return;
  }
  // Merging the whole map is worthwhile only for a headroom that writes need.
  if (has_finished_merges_ || context_.assignment.may_grow ||
      plan_.headroom_page_count >= plan_.min_headroom_page_count) {
    is_exhausted_ = mark == change_mark_;
    co_return;
  }
  co_await parts_.services.map.finish_merges();
  has_finished_merges_ = mark == change_mark_;
  futile_round_count_ = 0;
}

Task<RoundResult> SpaceManager::run_paced_round(RoundLimits limits) {
  const PacedStep step = co_await collector_.get_job().begin_step(0);
  const TimePoint start_time = context_.reactor.get_time();
  const RoundResult result = co_await collector_.run_round(limits);
  if (result.victim_count > 0) {
    const TimePoint now = context_.reactor.get_time();
    withheld_count_ = count_withheld_pages(now) + result.freed_page_count;
    withhold_start_time_ = now;
    withhold_end_time_ =
        now + std::min<Duration>((now - start_time) * 3 / 2, region_transfer_timeout / 2);
  }
  co_return result;
}

Task<> SpaceManager::evacuate_region() {
  for (StreamWriter* writer : {&parts_.destage_writer, &parts_.moved_writer, &parts_.map_writer}) {
    if (const SegmentId id = writer->get_open_segment_id(); id != 0 && table_.must_evacuate(id)) {
      writer->end_segment();
    }
  }
  const RoundResult result = co_await run_paced_round(make_limits(VictimPolicy::evacuation, 1));
  // The rest awaits a checkpoint, or the region is empty and about to be returned.
  next_evacuation_time_ = plan_time_ + (result.victim_count > 0 ? Duration() : store_retry_delay);
}

Task<> SpaceManager::sweep_empty_segments() {
  const uint64_t dead_count = plan_.get_dead_page_count();
  const RoundResult result =
      co_await collector_.run_round({.max_victim_count = max_round_victim_count});
  if (result.victim_count == 0) {
    sweep_time_ = plan_time_;
    swept_dead_count_ = dead_count;
  }
}

Task<> SpaceManager::run_map_relief() {
  for (;;) {
    co_await context_.condition.wait_until([this] {
      return !has_room_for_moves() &&
             (!is_exhausted_ || table_.get_available_bytes(StreamKind::map) == 0);
    });
    const uint64_t victim_count = get_statistics().victim_count;
    co_await collector_.release_empty_map_segments();
    co_await context_.condition.sleep_for(
        get_statistics().victim_count > victim_count ? Duration() : store_retry_delay);
  }
}

}  // namespace dyad
