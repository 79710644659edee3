#pragma once

#include "lab/initiator/association.h"

namespace dyad::host {

// An association with one I/O queue, whose user submits every command and retries none.
class RawPath final : public Association {
 public:
  RawPath(Reactor& reactor, const InitiatorOptions& options, Endpoint portal)
      : Association(reactor, options, std::move(portal), options.subsystem_nqn) {}

  // Queue 0 is the admin queue, and 1 the I/O queue. Returns null while the path is down.
  QueuePair* find_queue(size_t queue_id) const { return is_live_ ? &get_queue(queue_id) : nullptr; }

  // Runs when the association ends. Outstanding admin commands then get no completion.
  Callback<void()> on_failure = [] {};

 private:
  Task<> use_controller() override;
  void handle_failure() override {
    is_live_ = false;
    on_failure();
  }
  void request_event();

  bool is_live_ = false;
};

}  // namespace dyad::host
