#include "lab/scenario/benchmark_profile.h"

#include <ranges>

#include "common/config/store_edits.h"
#include "lab/array/keyword.h"
#include "lab/scenario/benchmark.h"

namespace dyad::scenario {
namespace {

constexpr auto profile_names = std::to_array<std::string_view>({"cached", "large", "aged"});

// At scale 1.
constexpr uint64_t prefilled_mib = uint64_t{96} * 256;
constexpr uint64_t large_mib = 96 * tib / mib;
constexpr uint64_t large_map_cache_bytes = 64 * mib;
constexpr Duration large_warmup_duration = 60s;

constexpr uint64_t aged_fill_percent = 90;
constexpr uint64_t map_bytes_per_page = 20;  // See the leaves in docs/store.md.
constexpr uint64_t aged_map_cache_divisor = 10;

// Returns 0 if drives of this size cannot hold a store.
uint64_t compute_aged_bytes(const BenchmarkOptions& options, uint64_t drive_bytes) {
  wire::ArrayConfig config;
  config.set_cache_bytes(options.get_cache_bytes());
  config.set_shard_count(options.core_count);
  return create_store(config, {.drive_bytes = drive_bytes}).ok()
             ? compute_usable_bytes(config) / 100 * aged_fill_percent
             : 0;
}

// Chooses the smallest drives that hold the planned volumes, and enlarges the volumes to fill them.
Status fill_pool(const BenchmarkOptions& options, DataPlan& plan) {
  const auto is_too_small = [&](uint64_t drive_mib) {
    return compute_aged_bytes(options, drive_mib * mib) < plan.volume_bytes * options.volume_count;
  };
  const auto sizes_mib = std::views::iota(uint64_t{1}, tib / mib);
  plan.drive_bytes =
      options.drive_bytes.value_or(mib * *std::ranges::partition_point(sizes_mib, is_too_small));
  plan.volume_bytes =
      round_down(compute_aged_bytes(options, plan.drive_bytes) / options.volume_count, 128 * kib);
  return plan.volume_bytes > 0
             ? Status()
             : make_input_error("drive_size={} leaves no room for the volumes", plan.drive_bytes);
}

}  // namespace

StatusOr<Profile> parse_profile(const std::string& name) {
  return lab::parse_keyword<Profile>("profile", name, profile_names);
}

std::string_view to_string(Profile profile) { return profile_names[static_cast<size_t>(profile)]; }

StatusOr<DataPlan> plan_data(const BenchmarkOptions& options) {
  const lab::ArrayOptions defaults;
  const uint64_t total_mib = options.profile == Profile::large ? large_mib : prefilled_mib;
  DataPlan plan{
      .volume_bytes = mib * divide_round_up(options.apply_scale(total_mib), options.volume_count),
      .drive_bytes = options.drive_bytes.value_or(defaults.drive_bytes),
      .has_unbounded_growth = options.has_store()};
  uint64_t map_cache_bytes = defaults.map_cache_bytes;
  if (options.profile == Profile::large) {
    plan.has_prefill = false;
    plan.has_unbounded_growth = true;
    plan.warmup_duration = std::clamp(Duration(options.apply_scale(large_warmup_duration / 1ns)),
                                      plan.warmup_duration, large_warmup_duration);
    map_cache_bytes = options.apply_scale(large_map_cache_bytes);
  } else if (options.profile == Profile::aged) {
    if (options.has_store()) {
      RETURN_IF_ERROR(fill_pool(options, plan));
    }
    plan.overwrite_pass_count = 2;
    plan.has_unbounded_growth = false;
    const uint64_t page_count = plan.volume_bytes / page_bytes * options.volume_count;
    map_cache_bytes = page_count * map_bytes_per_page / aged_map_cache_divisor;
  }
  // Only the store has a map cache, and firmware 1.3.0 refuses the setting.
  plan.map_cache_bytes = options.map_cache_bytes.value_or(
      options.has_store() ? std::max(map_cache_bytes, min_map_cache_bytes)
                          : defaults.map_cache_bytes);
  return plan;
}

}  // namespace dyad::scenario
