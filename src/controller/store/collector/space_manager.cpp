#include "controller/store/collector/space_manager.h"

namespace dyad {
namespace {

constexpr Duration plan_interval = 100ms;
constexpr Duration refusal_memory = 1s;
// For other partitions that neither return a region, nor say that they have none to spare.
constexpr Duration region_transfer_timeout = 5s;
constexpr Duration max_withhold_duration = 1s;
// A pool that has had no free region this recently has one only while it is being transferred.
constexpr Duration pool_shortage_memory = 30s;
constexpr size_t max_round_victim_count = 64;
// Of the controller's drive work, while hosts wait and no space is short.
constexpr double collection_share = 0.25;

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
  if (!context_.assignment.may_grow) {
    shortage_end_time_ = plan_time_ + pool_shortage_memory;
  }
  const SpaceInputs inputs = get_inputs();
  plan_ = plan_space(inputs);
  merger_.note_plan(plan_, parts_.destager.get_statistics());
  search_.note_state(get_events(), count_prospective_free_bytes(), plan_);
  compaction_dead_count_ =
      std::min(compaction_dead_count_, plan_.get_dead_page_count() + plan_.segment_page_count);
  admissible_count_ =
      subtract_saturating(std::max<int64_t>(plan_.headroom_page_count, 0),
                          plan_.rebuild_page_count + count_withheld_pages(plan_time_));
  parts_.destager.set_space_short(needs_early_destage(inputs));
  parts_.journal.set_growth_limit(count_journal_growth_segments());
  parts_.journal.set_space_ample(is_space_ample());
  is_collection_due_ =
      needs_headroom() || needs_evacuation() || needs_compaction() || is_sweep_due();
  collector_.get_job().set_awaited(
      (needs_headroom() && (plan_.headroom_page_count < plan_.min_headroom_page_count)) ||
      table_.is_evacuating() || get_min_fill() > default_min_fill);
  // A flush writes a tree's levels one after another. Each would queue behind the collector's
  // stripes, while the cache and the round wait for the flush.
  parts_.map_writer.set_urgent(needs_headroom());
  update_reserves();
  if (context_.assignment.may_grow || !is_exhausted() ||
      plan_.headroom_page_count >= plan_.min_headroom_page_count) {
    region_wait_start_time_ = plan_time_;
  }
  context_.condition.notify();
}

// The headroom can become negative, since the reserves grow in steps, rounds pad their stripes and
// drives fail. The admitted records and the discards then continue in an idle collector's reserve.
void SpaceManager::update_reserves() {
  SpaceReserves reserves = plan_.reserves;
  if (!is_collection_due_ && !is_collecting_) {
    reserves.moved_segment_count -= plan_.idle_reserve_segment_count;
    reserves.min_free_bytes += plan_.idle_reserve_segment_count * table_.get_usage().segment_bytes;
  }
  if (std::exchange(reserves_, reserves) != reserves) {
    table_.set_reserves(reserves);
  }
}

double SpaceManager::get_headroom() const {
  if (is_exhausted() || plan_time_ >= shortage_end_time_ || !is_open_) {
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
  if (!is_open_) {
    return WriteSpace::opening;
  }
  note_refusal(record_count);
  const uint64_t releasing_count = table_.get_usage().releasing_bytes / page_bytes;
  const bool will_fit = static_cast<int64_t>(record_count + plan_.rebuild_page_count) <=
                        plan_.headroom_page_count + static_cast<int64_t>(releasing_count);
  return will_fit || expects_space() ? WriteSpace::pending : WriteSpace::full;
}

bool SpaceManager::admit_spare_unit() {
  const uint32_t page_count = context_.get_geometry().get_unit_row_count();
  update_plan();
  const uint64_t lent_count = (plan_.reserves.moved_segment_count - reserves_.moved_segment_count) *
                              plan_.segment_page_count;
  if (plan_.headroom_page_count + static_cast<int64_t>(is_exhausted() ? lent_count : 0) <
      page_count) {
    note_refusal(page_count);
    return false;
  }
  admissible_count_ = subtract_saturating(admissible_count_, page_count);
  return true;
}

void SpaceManager::note_refusal(uint64_t page_count) {
  if (page_count >= refused_count_) {
    refusal_time_ = plan_time_;
    if (std::exchange(refused_count_, page_count) != page_count) {
      update_plan();
    }
  }
}

// Merging the whole map is worthwhile only for a headroom that writes need.
bool SpaceManager::is_exhausted() const {
  return search_.is_futile() && (search_.has_merged() || context_.assignment.may_grow ||
                                 plan_.headroom_page_count >= plan_.min_headroom_page_count);
}

// Space can come from a discard or a deletion that awaits destage, from the journal, from the
// collector, from the pool, from another partition, and from drives that return.
bool SpaceManager::expects_space() const {
  const PartitionAssignment& assignment = context_.assignment;
  return !parts_.destager.is_idle() || parts_.journal.may_release_segments() || !is_exhausted() ||
         assignment.may_grow ||
         (assignment.may_get_returned_regions &&
          plan_time_ - region_wait_start_time_ < region_transfer_timeout) ||
         table_.get_usage().segment_bytes == 0;
}

bool SpaceManager::is_freeing_space() const {
  return !is_open_ || needs_compaction() || merger_.is_merging() ||
         table_.get_usage().releasing_bytes > 0 ||
         (!is_exhausted() && !search_.has_futile_rounds() && needs_headroom());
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
          .missing_unit_count = table_.count_missing_units(),
          .is_destage_urgent = parts_.destager.has_urgent_records()};
}

SpaceEvents SpaceManager::get_events() const {
  const DestageStatistics statistics = parts_.destager.get_statistics();
  return {.replaced_page_count = statistics.inserted_page_count + statistics.discarded_page_count,
          .deletion_count =
              statistics.dropped_family_count + parts_.services.map.get_statistics().sweep_count};
}

uint64_t SpaceManager::count_prospective_free_bytes() const {
  const SpaceUsage usage = table_.get_usage();
  return usage.free_bytes + usage.releasing_bytes;
}

uint64_t SpaceManager::count_withheld_pages(TimePoint now) const {
  return now < withhold_end_time_ ? withheld_count_ * (withhold_end_time_ - now) /
                                        (withhold_end_time_ - withhold_start_time_)
                                  : 0;
}

// Destaging early loses the overwrites that the cache would absorb, so it is worthwhile only if the
// collector depends on the pages that those records replace.
bool SpaceManager::needs_early_destage(const SpaceInputs& inputs) const {
  const bool depends_on_destage =
      search_.has_futile_rounds() || 2 * inputs.dirty_page_count > plan_.get_dead_page_count();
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
          ? static_cast<int64_t>(std::max(refused_count_, plan_.segment_page_count) +
                                 plan_.rebuild_page_count)
          : full_pool_target;
  return !is_exhausted() && plan_.headroom_page_count < target;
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
  return (plan_.get_dead_page_count() >= compaction_dead_count_ ||
          get_min_fill() > compaction_fill_) &&
         static_cast<double>(plan_.used_page_count) <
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
      const double min_fill = get_min_fill();
      const RoundResult result =
          co_await run_paced_round(make_limits(VictimPolicy::greedy, min_fill));
      if (result.freed_page_count < plan_.segment_page_count) {
        compaction_fill_ = min_fill;
        compaction_dead_count_ = UINT64_MAX;
      }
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
  const uint64_t search_number = search_.get_number();
  if (search_.is_futile()) {
    co_await parts_.services.map.finish_merges();
    search_.note_merges(search_number);
    end_sparse_segments();
    co_return;
  }
  // Cost and benefit pays later, so a partition that is short now takes the emptiest victims.
  const bool is_short =
      search_.has_futile_rounds() || search_.has_merged() || !has_room_for_moves();
  const RoundResult result = co_await run_paced_round(make_limits(
      is_short ? VictimPolicy::greedy : VictimPolicy::cost_benefit, max_victim_utilization));
  if (search_number == search_.get_number()) {
    search_.note_round(result.victim_count > 0, is_short, count_prospective_free_bytes());
  }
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
        now + std::min<Duration>((now - start_time) * 3 / 2, max_withhold_duration);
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

// An open segment is not collected, so it would keep a deleted volume's blocks until it is full.
void SpaceManager::end_sparse_segments() {
  if (!table_.is_table_loaded() || !parts_.destager.is_idle()) {
    return;
  }
  for (StreamWriter* writer : {&parts_.destage_writer, &parts_.moved_writer}) {
    const SegmentId id = writer->get_open_segment_id();
    const std::optional<SegmentInfo> segment = id != 0 ? table_.find_segment(id) : std::nullopt;
    if (segment && 2 * segment->live_page_count < writer->get_open_page_count()) {
      writer->end_segment();
    }
  }
}

Task<> SpaceManager::sweep_empty_segments() {
  end_sparse_segments();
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
             (!is_exhausted() || table_.get_available_bytes(StreamKind::map) == 0);
    });
    const uint64_t victim_count = get_statistics().victim_count;
    co_await collector_.release_empty_map_segments();
    co_await context_.condition.sleep_for(
        get_statistics().victim_count > victim_count ? Duration() : store_retry_delay);
  }
}

}  // namespace dyad
