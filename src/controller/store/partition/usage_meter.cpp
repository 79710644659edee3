#include "controller/store/partition/usage_meter.h"

namespace dyad {
namespace {

constexpr Duration min_measurement_interval = 500ms;
// It keeps the measurements near 0.1% of a core.
constexpr Duration measurement_interval_per_counter = 100us;

}  // namespace

Task<> UsageMeter::run_measurements() {
  for (;;) {
    // A takeover's backlog goes first.
    co_await context_.condition.sleep_for(std::max<Duration>(
        min_measurement_interval, measurement_interval_per_counter * map_.get_counters().size()));
    co_await map_.load_counters();
    co_await measure_families();
    co_await clear_dropped_families();
  }
}

Task<> UsageMeter::measure_families() {
  std::map<FamilyId, VolumeHeads> families = list_applied_families();
  const std::vector<FamilyId> family_ids = context_.assignment.family_ids;
  std::vector<FamilyUsage> usage;
  for (const FamilyId family_id : family_ids) {
    CounterChanges compaction;  // The merges make it.
    usage.push_back(
        measure_family(family_id, families[family_id], map_.get_counters(), catalog_, compaction));
    co_await context_.condition.sleep_for({});
  }
  if (usage_ == nullptr || *usage_ != usage) {
    usage_ = std::make_shared<const std::vector<FamilyUsage>>(std::move(usage));
  }
}

std::map<FamilyId, VolumeHeads> UsageMeter::list_applied_families() const {
  std::map<FamilyId, VolumeHeads> families;
  for (const auto& [volume_id, volume] : catalog_.get_volumes()) {
    families[volume.family_id][volume_id] = volume.version_id;
  }
  return families;
}

// The merges alone would leave a remainder after a lost page or a compaction.
Task<> UsageMeter::clear_dropped_families() {
  CounterChanges changes;
  const std::map<FamilyId, VolumeHeads> families = list_applied_families();
  const CounterValues& counters = map_.get_counters();
  for (auto counter = counters.begin(); counter != counters.end();) {
    const FamilyId family_id = get_family_id(counter->first);
    if (families.contains(family_id) ||
        std::ranges::binary_search(context_.assignment.family_ids, family_id)) {
      counter = counters.upper_bound(MapInterval::of_family(family_id).last);
    } else {
      changes[counter->first] = add_wrapping(~counter->second, 1);
      ++counter;
    }
  }
  if (!changes.empty()) {
    co_await map_.change_counters(std::move(changes));
  }
}

}  // namespace dyad
