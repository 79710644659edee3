// An orderly stop of the whole array, after which the drives alone hold every volume.
//
// The configuration lists the boots that shut down. They refuse host I/O, so their volumes become
// idle and are destaged. Then b exits, and a's ordinary takeover stores `solo` for every volume,
// which makes any cache eligible (safety rule 6). The last controller exits once a client has
// confirmed that it saw this state. A boot that is not listed cancels the shutdown, so a restart
// needs no command.
#pragma once

#include "common/io/reactor.h"
#include "controller/control_plane/control_plane.h"

namespace dyad {

enum class ShutdownPhase : uint8_t { none, destaging, destaged };
std::string_view to_string(ShutdownPhase phase);
ShutdownPhase get_shutdown_phase(const ArrayView& view);

bool is_shutting_down(const wire::ArrayConfig& config, BootId boot_id);
// Returns the state that shuts down the online controllers.
wire::ShutdownState make_shutdown_state(const ArrayView& view);

template <typename Count>
Count sum_online_reports(const ArrayView& view,
                         Count (wire::ControllerReport::*get_count)() const) {
  Count sum = 0;
  for (const ControllerView& controller : view.controllers) {
    sum += controller.online ? (controller.report.*get_count)() : 0;
  }
  return sum;
}

// Takes one controller's steps of a shutdown, on the control reactor.
class ShutdownSequencer {
 public:
  // `on_stop` must end the process so that it is not booted again.
  ShutdownSequencer(Reactor& reactor, ControlPlane& control_plane, Callback<void()> on_stop);

 private:
  void take_next_step();
  void cancel_earlier_shutdown();

  ControlPlane& control_plane_;
  Callback<void()> on_stop_;
  std::unique_ptr<Timer> poll_timer_;
  Duration confirmed_duration_{};
};

}  // namespace dyad
