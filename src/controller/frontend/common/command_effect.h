// Decides, for both host protocols, what may follow a command that has changed state (safety rule
// 16). If one of its requests took effect twice, it could undo another host's later write.
#pragma once

#include "common/reservations/commands.h"
#include "controller/frontend/common/io_request.h"

namespace dyad {

// Returns whether executing `request` can change data, a registration or a reservation.
inline bool can_change_state(const IoRequest& request) {
  if (request.operation != IoOperation::change_reservations) {
    return !is_read_operation(request.operation);
  }
  Bytes input(request.data, request.length_bytes);
  const ReservationAction action = take_struct<ReservationCommand>(input).value().action;
  return action < ReservationAction::reset || is_unit_action(action);
}

// Returns whether the effect of `request` depends on the state that it finds. A host does not
// simply retry such a request after a path error, but first reads that state.
inline bool is_conditional(const IoRequest& request) {
  return request.operation > IoOperation::zero && can_change_state(request);
}

// What the volume requests of one command have done so far.
class CommandEffect {
 public:
  // Call it for each request that the volume layer returns.
  void record_completion(const IoRequest& request) {
    if ((request.status == IoStatus::ok || request.status == IoStatus::busy) &&
        can_change_state(request)) {
      state_ = request.status == IoStatus::ok ? State::applied : State::interrupted;
    } else if (request.written_prefix_bytes > 0) {
      state_ = State::applied;
    }
  }

  // Returns whether the command must not get a status that says that it had no effect.
  bool may_have_changed_state() const { return state_ != State::none; }
  // Returns false if only the host may repeat the request that has just failed.
  bool allows_resubmission() const { return state_ != State::interrupted; }

 private:
  enum class State : uint8_t { none, applied, interrupted };

  State state_ = State::none;
};

}  // namespace dyad
