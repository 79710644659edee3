// An array of format level 4 whose volumes are on the drives, for tests of drive faults.
#pragma once

#include "sim/scenarios/scenario.h"

namespace dyad::sim {

constexpr DriveFault failed_drive{.is_failed = true};
constexpr DriveFault hung_drive{.is_hung = true};
constexpr DriveFault slow_drive{.extra_read_delay = 1s, .extra_write_delay = 1s};

// Its segments have 10 + 2 columns, so any two drives have parts of many.
inline ArrayOptions make_drive_fault_options(bool has_batteries = true) {
  ArrayOptions options{.format_level = store_format_level};
  options.store.geometry->data_width = 10;
  options.store.geometry->region_unit_count = 32;
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.battery_backed = has_batteries;
  }
  for (VolumeOptions& volume : options.volumes) {
    volume.size_bytes = 1 * mib;
  }
  return options;
}

// The volumes then fill so many segments that any three drives share some.
inline void use_small_segments(ArrayOptions& options) {
  options.store.geometry->unit_bytes = 16 * kib;
  options.store.geometry->max_fragment_bytes = 8 * kib;
  options.store.geometry->root_slot_bytes = 16 * kib;
}

struct DriveFaultScenario : IdleScenario {
  explicit DriveFaultScenario(ArrayOptions options = make_drive_fault_options())
      : IdleScenario(std::move(options)) {
    EXPECT_OK(workload.write_all_volumes());
    EXPECT_OK(array.run_for(2s));
  }

  // Reads and writes random blocks, one at a time, and returns the duration of each request.
  std::vector<Duration> measure_requests(Duration duration) {
    Simulation& simulation = array.get_simulation();
    Random& random = simulation.get_random();
    std::vector<Duration> durations;
    for (const Duration end_time = simulation.get_time() + duration;
         simulation.get_time() < end_time && !testing::Test::HasFailure();) {
      const BlockAddress block{random.draw_between(1, 4), random.draw_index(mib / page_bytes)};
      const Duration start_time = simulation.get_time();
      EXPECT_OK(random.draw_percent(50) ? array.read_block(block) : array.write_block(block));
      durations.push_back(simulation.get_time() - start_time);
      EXPECT_OK(array.run_for(1ms));
    }
    return durations;
  }

  double measure_longest_request_ms(Duration duration) {
    return to_milliseconds(std::ranges::max(measure_requests(duration)));
  }

  std::array<DriveFault, drive_count>& faults = array.get_enclosure().get_drive_faults();
};

}  // namespace dyad::sim
