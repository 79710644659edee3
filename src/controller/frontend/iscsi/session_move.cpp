// How a session moves to another worker. Its task set and its numbering cannot be divided, so it
// stops reading until it has no task, for max_move_pause at most. A new Session then continues.
#include "controller/frontend/iscsi/session.h"

namespace dyad::iscsi {

// Returns whether the session can become idle without further input.
bool Session::can_pause_for_move() {
  return is_reading() && get_tasks(Phase::executing).size() == task_count_ &&
         aborted_task_count_ == 0 && !conversation_.ping && !is_ping_deferred() &&
         unsent_text_.empty() && !isolation_timer_->is_pending();
}

void Session::move_if_requested() {
  if (is_detaching_ || !is_open()) {
    return;
  }
  const std::optional<size_t> worker_index = state_->placement->find_target();
  if (!worker_index || !can_pause_for_move()) {
    end_move_pause();
  } else if (task_count_ == 0 && stream_->get_unsent_bytes() == 0) {
    detach_for_move(*worker_index);
  } else if (!is_paused_for_move_) {
    is_paused_for_move_ = true;
    stream_->set_input_paused(true);
    arrivals_.finish_input(/*has_unconsumed_bytes=*/false, /*is_paused=*/true);
    move_timer_->start(max_move_pause);
  }
}

void Session::end_move_pause() {
  if (std::exchange(is_paused_for_move_, false) && is_reading()) {
    state_->placement->cancel_move();
    move_timer_->cancel();
    stream_->set_input_paused(false);
    arrivals_.finish_input(/*has_unconsumed_bytes=*/false, /*is_paused=*/false);
  }
}

void Session::detach_for_move(size_t worker_index) {
  is_detaching_ = true;
  is_paused_for_move_ = false;
  stream_->detach([this, worker_index, access_generation = arrivals_.get_access_generation()](
                      std::unique_ptr<Socket> socket) {
    auto moved =
        std::make_unique<MovedSession>(MovedSession{.socket = std::move(socket),
                                                    .state = state_,
                                                    .conversation = conversation_,
                                                    .units = nexus_.get_units(),
                                                    .access_generation = access_generation});
    cancel_timers();
    stream_.reset();
    context_.router.move_session(worker_index, std::move(moved));
  });
}

}  // namespace dyad::iscsi
