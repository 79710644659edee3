#pragma once

#include "sim/scenarios/scenario.h"

namespace dyad::sim {

inline ArrayView get_view(ControllerNode& controller) {
  return controller.get_control_plane()->get_view();
}

inline uint64_t get_dirty_bytes(ControllerNode& controller) {
  const ArrayView view = get_view(controller);
  return view.controllers[to_index(view.local_slot)].report.dirty_bytes();
}

// A closed loop over the pages of one volume. It must stay alive while the simulation runs.
class RequestLoop {
 public:
  RequestLoop(SimulatedArray& array, size_t host_index, const HostIo& io, size_t depth,
              Duration think_time = {})
      : array_(array), host_(array.get_hosts()[host_index]), io_(io), think_time_(think_time) {
    for (size_t index = 0; index < depth; ++index) {
      submit_request();
    }
  }

  void stop() { is_stopped_ = true; }

  // Returns the waits of the requests that complete in the next `duration`, in ascending order.
  std::vector<Duration> measure_waits(Duration duration) {
    waits_.clear();
    EXPECT_OK(array_.run_for(duration));
    std::ranges::sort(waits_);
    return waits_;
  }

 private:
  void submit_request() {
    if (is_stopped_) {
      return;
    }
    Simulation& simulation = array_.get_simulation();
    io_.offset_bytes += io_.length_bytes;
    io_.offset_bytes %= array_.get_options().volumes[io_.volume_id - 1].size_bytes;
    host_.submit_io(io_, [this, &simulation, start_time = simulation.get_time()](history::WriteId) {
      waits_.push_back(simulation.get_time() - start_time);
      simulation.schedule_event(think_time_, [this] { submit_request(); });
    });
  }

  SimulatedArray& array_;
  HostNode& host_;
  HostIo io_;
  Duration think_time_;
  std::vector<Duration> waits_;
  bool is_stopped_ = false;
};

}  // namespace dyad::sim
