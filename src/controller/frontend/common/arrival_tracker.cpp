#include "controller/frontend/common/arrival_tracker.h"

#include <utility>

namespace dyad {
namespace {

constexpr Duration backlog_check_interval = 5ms;

}  // namespace

ArrivalTracker::ArrivalTracker(Reactor& reactor, const CatalogSource& source, uint32_t queue_depth)
    : source_(source),
      queue_depth_(queue_depth),
      backlog_timer_(reactor.create_timer([this] { check_backlog(); })) {}

uint64_t ArrivalTracker::get_access_generation() const {
  return unconsumed_generation_.value_or(backlog_.empty() ? source_.get_access_generation()
                                                          : backlog_.front().generation);
}

void ArrivalTracker::note_consumed_pdu(bool is_command) {
  unconsumed_generation_.reset();
  if (is_command && !backlog_.empty()) {
    ++command_count_;
    extend_backlog();
    std::erase_if(backlog_, [this](const BacklogEntry& entry) {
      return entry.last_command_index < command_count_;
    });
  }
}

void ArrivalTracker::finish_input(bool has_unconsumed_bytes, bool is_paused) {
  if (has_unconsumed_bytes) {
    unconsumed_generation_ = get_access_generation();
  }
  has_new_input_ = true;
  const bool was_paused = std::exchange(is_paused_, is_paused);
  if (is_paused) {
    extend_backlog();
    backlog_timer_->cancel();
  } else if (was_paused) {
    backlog_timer_->start(backlog_check_interval);  // This input was read before the pause.
  } else if (!has_unconsumed_bytes) {
    backlog_.clear();  // A read that ends with a whole PDU is taken to have emptied the socket.
  }
}

// A move is a pause after which no input need follow.
void ArrivalTracker::resume_after_move(uint64_t access_generation) {
  backlog_.push_back({.generation = access_generation, .last_command_index = queue_depth_});
  backlog_timer_->start(backlog_check_interval);
  has_new_input_ = true;
  is_paused_ = true;
}

void ArrivalTracker::extend_backlog() {
  const uint64_t generation = source_.get_access_generation();
  if (backlog_.empty() || backlog_.back().generation != generation) {
    backlog_.push_back({.generation = generation});
  }
  backlog_.back().last_command_index = command_count_ + queue_depth_;
}

void ArrivalTracker::check_backlog() {
  if (!backlog_.empty() && std::exchange(has_new_input_, false)) {
    backlog_timer_->start(backlog_check_interval);
  } else if (!unconsumed_generation_) {
    backlog_.clear();
  }
}

}  // namespace dyad
