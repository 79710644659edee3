#pragma once

#include <deque>

#include "controller/frontend/common/front_end.h"

namespace dyad {

// Holds the answers of one connection that need a current catalog (safety rule 15): sizes, lists of
// volumes, and errors that hosts do not retry. It has at most one confirmation in flight.
class CatalogConfirmer {
 public:
  CatalogConfirmer(const FrontEndOptions& options, Reactor& reactor, Duration timeout);

  // `on_result` gets true once the catalog of this reactor is known to be at least as new as this
  // call, or false after the timeout. It runs later, and must not destroy this object.
  void confirm_catalog(Callback<void(bool is_confirmed)> on_result);
  // Gives every waiting callback the result false.
  void fail_waiters() { expire_waiters(TimePoint::max()); }
  size_t get_waiter_count() const { return waiters_.size(); }

 private:
  struct Waiter {
    Callback<void(bool)> on_result;
    uint64_t sequence = 0;  // Of the first confirmation that starts after the call.
    TimePoint deadline;
  };

  void start_confirmation();
  void finish_confirmation(bool is_confirmed);
  void expire_waiters(TimePoint now);
  void complete_first_waiter(bool is_confirmed);
  void check_invariants() const;

  const FrontEndOptions& options_;
  Reactor& reactor_;
  const Duration timeout_;
  std::deque<Waiter> waiters_;  // Oldest first.
  uint64_t started_sequence_ = 0;
  bool is_in_flight_ = false;
  std::unique_ptr<Timer> expiry_timer_;
  // A confirmation may outlive the connection.
  const std::shared_ptr<CatalogConfirmer*> self_ = std::make_shared<CatalogConfirmer*>(this);
};

}  // namespace dyad
