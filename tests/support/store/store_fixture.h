// Simulated time and drives for tests of the store's parts.
#pragma once

#include "controller/store/runtime/store_context.h"
#include "sim/runtime/process.h"
#include "support/store/memory_drives.h"

namespace dyad {

// Units of 16 KiB, in segments of 3 + 2.
constexpr StoreGeometry tiny_geometry{.unit_bytes = 16 * kib,
                                      .max_fragment_bytes = 8 * kib,
                                      .region_unit_count = 4,
                                      .root_slot_bytes = 32 * kib,
                                      .data_width = 3};

// What outlasts a holder. At most one exists at a time.
class StoreFixture {
 public:
  explicit StoreFixture(uint64_t seed) : simulation(seed, sim::TraceLevel::none) {}
  ~StoreFixture() { simulation.discard_events(); }

  Reactor& get_reactor() { return process_.get_reactor(0); }
  sim::Random& get_random() { return simulation.get_random(); }

  // Returns false if `predicate` is still false after `timeout` of simulated time.
  bool run_until(absl::FunctionRef<bool()> predicate, Duration timeout = 60s) {
    const Duration deadline = simulation.get_time() + timeout;
    while (!predicate()) {
      if (!simulation.run_next_event(deadline)) {
        return false;
      }
    }
    return true;
  }

  // Returns false, and destroys the task, if it has not ended after `timeout`.
  bool run_task(Task<> task, Duration timeout = 60s) {
    Condition condition(get_reactor());
    TaskGroup tasks(condition);
    tasks.spawn(std::move(task));
    return run_until([&] { return tasks.get_running_count() == 0; }, timeout);
  }

  // Returns nullopt in the same case.
  template <typename T>
  std::optional<T> run_task(Task<T> task, Duration timeout = 60s) {
    std::optional<T> result;
    run_task(store_result(std::move(task), result), timeout);
    return result;
  }

  sim::Simulation simulation;
  DriveMedia media;
  SchedulerTotals scheduler_totals;
  BackgroundJobs jobs{scheduler_totals};  // No host waits, unless a test calls its tick.

 private:
  template <typename T>
  static Task<> store_result(Task<T> task, std::optional<T>& result) {
    result.emplace(co_await task);
  }

  sim::Network network_{simulation, {}};
  sim::Process process_{network_, network_.add_machine("holder", {}), {}};
};

// One epoch of a partition. Destroying the parts that use it is a crash.
struct TestHolder {
  TestHolder(StoreFixture& fixture, PartitionAssignment assignment)
      : drives(fixture.simulation, fixture.get_reactor(), fixture.media),
        context{fixture.get_reactor(), drives, fixture.jobs, std::move(assignment)} {}

  MemoryDrives drives;
  StoreContext context;
};

}  // namespace dyad
