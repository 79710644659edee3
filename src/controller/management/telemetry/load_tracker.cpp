#include "controller/management/telemetry/load_tracker.h"

#include <algorithm>
#include <cmath>

#include "common/config/store_config.h"

namespace dyad::telemetry {
namespace {

constexpr double new_sample_weight = 0.5;

void smooth_loads(std::vector<double>& loads, const std::vector<Duration>& work, Duration elapsed) {
  loads.resize(work.size());
  for (size_t index = 0; index < work.size(); ++index) {
    loads[index] = std::lerp(loads[index], std::chrono::duration<double>(work[index]) / elapsed,
                             new_sample_weight);
  }
}

}  // namespace

void LoadTracker::add_sample(const wire::ArrayConfig& config, const VolumeWork& work,
                             const std::vector<Duration>& busy_times, TimePoint now) {
  const Duration elapsed = std::max<Duration>(now - std::exchange(sample_time_, now), 1ms);
  std::map<uint32_t, PartitionId> partition_ids;
  for (const wire::FamilyConfig& family : config.store().families()) {
    partition_ids[family.id()] = family.partition_id();
  }
  std::vector<Duration> partition_work(config.store().partitions_size());
  for (const wire::VolumeConfig& volume : config.volumes()) {
    if (const auto entry = work.find(volume.id()); entry != work.end() && has_family(volume)) {
      partition_work.at(partition_ids.at(volume.family_id()) - first_partition_id) += entry->second;
    }
  }
  smooth_loads(partition_loads_, partition_work, elapsed);

  busy_times_.resize(busy_times.size());
  std::vector<Duration> thread_work(busy_times.size());
  std::ranges::transform(busy_times, busy_times_, thread_work.begin(), std::minus());
  smooth_loads(thread_loads_, thread_work, elapsed);
  busy_times_ = busy_times;
}

void LoadTracker::add_figures(wire::StoreReport& report) const {
  for (const double load : partition_loads_) {
    report.add_partition_load_permilles(static_cast<uint32_t>(std::lround(1000 * load)));
  }
  if (!thread_loads_.empty()) {
    report.set_busiest_thread_percent(
        static_cast<uint32_t>(100 * std::clamp(std::ranges::max(thread_loads_), 0.0, 1.0)));
  }
}

}  // namespace dyad::telemetry
