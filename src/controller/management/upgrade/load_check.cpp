// CPU utilization alone cannot tell: batches grow with the load, so a thread is 90% busy at a
// quarter of its capacity. The request rates must be high too. journal/solo-capacity.md has the
// measurements behind each constant.
#include "controller/management/upgrade/load_check.h"

#include "controller/management/upgrade/assignment.h"

namespace dyad::upgrade {
namespace {

constexpr uint64_t max_total_load_percent = 75;
// Many connections, or several shards, can double the cost of a request.
constexpr double max_solo_cores_per_shard = 0.45;

// Returns the cores that a solo controller needs for `window`'s requests, in full batches.
double estimate_solo_cores(const wire::IoWindow& window) {
  constexpr double us_per_request = 3;
  constexpr double us_per_read_byte = 0.00025;
  constexpr double us_per_written_byte = 0.0014;
  const double work_us =
      us_per_request * static_cast<double>(window.read_count() + window.write_count()) +
      us_per_read_byte * static_cast<double>(window.read_bytes()) +
      us_per_written_byte * static_cast<double>(window.write_bytes());
  return work_us / static_cast<double>(window.duration_us());
}

// Returns false if a controller reports no rates, as firmware 1.0 does. Its share of the load may
// have any size, so CPU utilization decides, as it does when that controller makes the check.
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

}  // namespace

void check_load(const ArrayView& view, Obstacles& obstacles) {
  const uint64_t percent_a = get_firmware(view, Slot::a).load_percent();
  const uint64_t percent_b = get_firmware(view, Slot::b).load_percent();
  if (view.mirror_connected && percent_a + percent_b > max_total_load_percent &&
      !are_request_rates_low(view)) {
    obstacles.push_back(
        {"load_too_high",
         fmt::format(
             "one controller may not carry the load: the I/O threads of a are {}% busy, and "
             "those of b {}%",
             percent_a, percent_b),
         "wait for a lower load, or start anyway and accept lower throughput during the restarts"});
  }
}

}  // namespace dyad::upgrade
