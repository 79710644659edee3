#pragma once

#include <gtest/gtest.h>

#include "sim/array/administrator.h"
#include "support/status_assertions.h"

namespace dyad::sim {

// An array whose workload has not started. It prints its trace if the test fails.
struct IdleScenario {
  explicit IdleScenario(ArrayOptions options, const WorkloadOptions& workload_options = {})
      : array(std::move(options)), workload(array, workload_options) {}

  ~IdleScenario() {
    if (testing::Test::HasFailure()) {
      for (const TraceEvent& event : array.get_simulation().get_trace()) {
        fmt::print("{}\n", format_trace_event(event));
      }
    }
  }

  Status run_under_load(Duration duration) {
    workload.start_burst(150);
    return array.run_for(duration);
  }

  // Runs under load until the trace has `step_count` more messages, or for at most 3 s.
  Status run_steps(size_t step_count) {
    workload.start_burst(50);
    const auto& trace = array.get_simulation().get_trace();
    const size_t end_size = trace.size() + step_count;
    array.wait_until([&] { return trace.size() >= end_size; }, 3s).IgnoreError();
    return array.get_simulation().get_verdict();
  }

  // Reads every sector with the faults in effect, heals, reads again and checks the history.
  Status verify_and_heal() {
    RETURN_IF_ERROR(workload.stop_and_verify());
    workload.start();
    workload.start_burst(50);
    array.heal();
    RETURN_IF_ERROR(array.wait_until_settled());
    return workload.stop_and_verify();
  }

  // Replaces both controllers, and lets b recover volume 1 with data loss.
  Status recover_without_caches() {
    a.replace_with_spare();
    b.replace_with_spare();
    b.start();
    RETURN_IF_ERROR(array.run_for(2s));
    administrator.submit_edit("accept data loss", [this](wire::ArrayConfig& config) {
      const ArrayView view = b.get_control_plane()->get_view();
      wire::DataLossConsent& consent = *config.mutable_volumes(0)->mutable_data_loss_consent();
      consent.set_epoch(view.volumes.at(1).epoch);
      consent.set_cache_id(view.controllers[1].report.cache_id());
      return Status();
    });
    return array.wait_for_message("recovered=1");
  }

  bool are_all_volumes_on(Slot slot) const {
    return std::ranges::all_of(workload.get_volumes(), [&](const auto& volume) {
      return array.get_owner(volume.first) == slot;
    });
  }

  bool do_both_run(const std::string& version) const {
    return a.get_image().version() == version && b.get_image().version() == version;
  }

  SimulatedArray array;
  Workload workload;
  Administrator administrator{array, workload};
  ControllerNode& a = array.get_controller(Slot::a);
  ControllerNode& b = array.get_controller(Slot::b);
};

// An array with dirty caches under load.
struct Scenario : IdleScenario {
  explicit Scenario(ArrayOptions options = {}) : IdleScenario(std::move(options)) {
    workload.start();
    EXPECT_OK(run_under_load(100ms));
  }
};

}  // namespace dyad::sim
