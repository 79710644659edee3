#pragma once

#include <deque>
#include <variant>

#include "controller/control_plane/control_plane.h"

namespace dyad {

// The configuration changes that wait to be stored, or to be applied by both controllers
// (safety rule 10).
class ConfigUpdates {
 public:
  struct Update {
    std::variant<ArrayMutation, RecordMutation> mutation;
    Callback<void(Status)> on_done;
    uint64_t generation = 0;  // The generation that stored it.
  };

  void enqueue_update(Update update) { queued_.push_back(std::move(update)); }
  std::optional<Update> take_update();
  // Completes, repeats or parks an update, according to the status of its transaction.
  void record_outcome(Update update, const Status& status, uint64_t generation);

  // Returns the generation of the oldest update that is stored and not complete, if there is one.
  std::optional<uint64_t> get_oldest_stored_generation() const {
    return stored_.empty() ? std::nullopt : std::optional(stored_.front().generation);
  }
  void complete_through(uint64_t applied_generation);
  void refuse_queued_updates(const Status& cause);

  void check_invariants() const;

 private:
  std::deque<Update> queued_;
  std::deque<Update> stored_;
};

}  // namespace dyad
