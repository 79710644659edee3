// CPU utilization alone cannot tell: batches grow with the load, so a thread is 90% busy at a
// quarter of its capacity. The request rates must be high too.
// journal/measurements/solo-capacity.md has the measurements behind each constant.
#include "controller/management/upgrade/load_check.h"

#include "controller/management/upgrade/assignment.h"

namespace dyad::upgrade {
namespace {

constexpr uint64_t max_total_load_percent = 75;
// Many connections, or several shards, can double the cost of a request.
constexpr double max_solo_cores_per_shard = 0.45;
// The other threads share the front ends' work for one busy shard. A solo controller carried an
// estimate of 103% there, and not one of 137%.
constexpr uint64_t max_shard_load_percent = 120;

// Returns the cores that a solo controller needs for `window`'s requests, in full batches.
double estimate_solo_cores(const wire::IoWindow& window) {
  const uint64_t work_ps = estimate_solo_work_ps(window.read_count() + window.write_count(),
                                                 window.read_bytes(), window.write_bytes());
  return static_cast<double>(work_ps) / 1e6 / static_cast<double>(window.duration_us());
}

// A controller that has just booted has no rates yet, so CPU utilization decides.
bool are_request_rates_low(const ArrayView& view) {
  double core_count = 0;
  for (const Slot slot : all_slots) {
    const wire::IoWindow& window = get_controller(view, slot).report.recent_io();
    if (window.duration_us() == 0) {
      return false;
    }
    core_count += estimate_solo_cores(window);
  }
  return core_count <= max_solo_cores_per_shard * view.config->shard_count();
}

uint64_t get_highest_shard_load_percent(const ArrayView& view) {
  std::vector<uint64_t> totals;
  uint64_t highest_percent = 0;
  for (const Slot slot : all_slots) {
    const auto& percents = get_controller(view, slot).report.solo_shard_load_percents();
    totals.resize(std::max<size_t>(totals.size(), percents.size()));
    for (int index = 0; index < percents.size(); ++index) {
      totals[index] += percents[index];
      highest_percent = std::max(highest_percent, totals[index]);
    }
  }
  return highest_percent;
}

// Returns an empty string if one controller can carry the load.
std::string describe_overload(const ArrayView& view) {
  const uint64_t percent_a = get_firmware(view, Slot::a).load_percent();
  const uint64_t percent_b = get_firmware(view, Slot::b).load_percent();
  if (percent_a + percent_b > max_total_load_percent && !are_request_rates_low(view)) {
    return fmt::format("the I/O threads of a are {}% busy, and those of b {}%", percent_a,
                       percent_b);
  }
  const uint64_t shard_percent = get_highest_shard_load_percent(view);
  if ((percent_a + percent_b) * view.config->shard_count() > max_total_load_percent &&
      shard_percent > max_shard_load_percent) {
    return fmt::format("the volumes that share one I/O thread would need {}% of its core",
                       shard_percent);
  }
  return "";
}

}  // namespace

void check_load(const ArrayView& view, Obstacles& obstacles) {
  if (const std::string cause = describe_overload(view); view.mirror_connected && !cause.empty()) {
    obstacles.push_back(
        {"load_too_high", "one controller may not carry the load: " + cause,
         "wait for a lower load, or start anyway and accept lower throughput during the restarts"});
  }
}

}  // namespace dyad::upgrade
