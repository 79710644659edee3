#include "controller/store/collector/space_plan.h"

namespace dyad {
namespace {

// A longer round would free its victims too late for the writes that wait.
constexpr uint64_t preferred_round_page_count = 16384;
constexpr uint64_t min_round_segment_count = 3;
// The pages that a flush and a step of a merge write, unless the whole map has fewer.
constexpr uint64_t max_map_step_page_count = 1024;
constexpr uint64_t min_map_step_page_count = 8;
// For the open segment, and for the rows that pad the last stripe.
constexpr uint64_t open_segment_count = 1;
constexpr uint64_t min_headroom_segment_count = 4;
// It is above the free segments at which a partition asks the pool for regions.
constexpr uint64_t max_headroom_segment_count = 32;
// A small partition gives at most this part of itself to a round, and to the headroom.
constexpr uint64_t small_partition_divisor = 48;

// Without overcommitment, the live pages stay below the first fill, with those that merges have yet
// to find dead. Beyond the second, rounds gain so little that a rebuild must not depend on them.
constexpr double max_unmerged_fill = 0.87;
constexpr double max_collectable_fill = 0.89;

uint64_t estimate_collectable_pages(const SpacePlan& plan) {
  const auto allocated_count = static_cast<double>(plan.allocated_page_count);
  const double fill = static_cast<double>(plan.used_page_count) / std::max(allocated_count, 1.0);
  const double reliable_share = std::clamp(
      (max_collectable_fill - fill) / (max_collectable_fill - max_unmerged_fill), 0.0, 1.0);
  return static_cast<uint64_t>(reliable_share * std::max(max_victim_utilization - fill, 0.0) *
                               allocated_count);
}

}  // namespace

SpacePlan plan_space(const SpaceInputs& inputs) {
  const StoreGeometry& geometry = inputs.geometry;
  const SpaceUsage& usage = inputs.usage;
  // Without enough devices for a segment, nothing is free.
  const uint64_t segment_bytes = std::max<uint64_t>(usage.segment_bytes, geometry.unit_bytes);
  const uint64_t segment_pages = get_page_capacity(geometry, segment_bytes / geometry.unit_bytes);
  const auto count_segments = [&](uint64_t page_count) {
    return static_cast<uint32_t>(divide_round_up(page_count, segment_pages));
  };
  const auto count_pages = [&](uint64_t byte_count) {
    return byte_count / segment_bytes * segment_pages;
  };

  SpacePlan plan{.segment_page_count = segment_pages,
                 .used_page_count = usage.used_bytes / page_bytes,
                 .allocated_page_count = count_pages(usage.allocated_bytes - inputs.journal_bytes)};
  const uint64_t total_pages =
      count_pages(usage.allocated_bytes + usage.free_bytes + usage.releasing_bytes);
  const uint64_t small_share = total_pages / small_partition_divisor;
  plan.max_round_page_count = std::max(std::min(preferred_round_page_count, small_share),
                                       min_round_segment_count * segment_pages);

  // A merge into the base may rewrite the whole map before any of its old segments is empty.
  const uint64_t map_pages = inputs.map_leaf_count * 5 / 4 + min_map_step_page_count;
  SpaceReserves& reserves = plan.reserves;
  // The other two are for the flush that ends a round.
  reserves.shared_map_segment_count = count_segments(std::min(map_pages, max_map_step_page_count));
  reserves.map_segment_count = reserves.shared_map_segment_count + 2 * open_segment_count;
  reserves.moved_segment_count =
      count_segments(plan.max_round_page_count + map_pages) + open_segment_count;
  // The merges after a deletion still need the part for the map.
  plan.idle_reserve_segment_count = count_segments(plan.max_round_page_count);
  plan.rebuild_page_count = subtract_saturating(
      divide_round_up(inputs.missing_unit_count * segment_pages,
                      segment_bytes / geometry.unit_bytes + geometry.parity_count),
      estimate_collectable_pages(plan));
  reserves.destage_segment_count = count_segments(inputs.dirty_page_count) + open_segment_count;
  const auto required_pages =
      static_cast<uint64_t>(static_cast<double>(plan.used_page_count) / max_partition_fill);
  reserves.min_free_bytes =
      segment_bytes *
      std::max<uint64_t>(
          count_segments(subtract_saturating(required_pages, plan.allocated_page_count)),
          inputs.journal_segment_count +
              count_segments(inputs.refused_page_count + plan.rebuild_page_count));

  // A round's moves come from its reserve, and its victims will replace them.
  const uint64_t free_pages = count_pages(usage.free_bytes - inputs.table_reserve_bytes) +
                              std::min(inputs.round_page_count, plan.max_round_page_count);
  const uint64_t reserved_pages =
      inputs.dirty_page_count +
      segment_pages * (reserves.map_segment_count + reserves.moved_segment_count +
                       open_segment_count + inputs.journal_segment_count);
  plan.headroom_page_count =
      static_cast<int64_t>(free_pages) - static_cast<int64_t>(reserved_pages);

  const uint64_t min_headroom_pages =
      inputs.refused_page_count + plan.rebuild_page_count +
      std::clamp(small_share, min_headroom_segment_count * segment_pages,
                 max_headroom_segment_count * segment_pages);
  // The reserve for a takeover never raises the fill of the other space above max_partition_fill.
  const uint64_t spare_pages = subtract_saturating(
      total_pages, required_pages + reserved_pages - inputs.dirty_page_count + min_headroom_pages);
  // While destage is urgent, the reserve is meant to be used, and only one share is restored.
  const uint64_t takeover_pages = std::min(
      inputs.cache_page_count * (inputs.is_destage_urgent ? 1 : reserved_cache_count), spare_pages);
  plan.min_headroom_page_count = static_cast<int64_t>(min_headroom_pages);
  plan.preferred_headroom_page_count = static_cast<int64_t>(
      min_headroom_pages +
      subtract_saturating(takeover_pages,
                          inputs.dirty_page_count + count_pages(inputs.journal_bytes)));
  return plan;
}

}  // namespace dyad
