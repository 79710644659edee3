// Pairs the two commands of each fused operation on one queue. They are adjacent in the queue, but
// their data may arrive in any order, and either may fail in the transport.
//
// Invariant: once one command of a pair has completed, the other one is never executed.
#pragma once

#include <map>

#include "controller/frontend/nvme/request.h"

namespace dyad::nvme {

class FusedCommands {
 public:
  // `complete_request` must call note_completion.
  FusedCommands(Reactor& reactor, Callback<void(Request&, CommandStatus)> complete_request);

  // Call these two for every command of the queue, in order.
  void note_arrival(const Command& command);
  void note_completion(uint16_t cid, CommandStatus status);

  // Takes a fused command whose data has arrived. Once both have, it returns them in order. The
  // caller then completes only the first, which completes the second.
  std::optional<std::pair<Request*, const Request*>> add_request(Request& request);
  bool is_idle() const { return entries_.empty() && !unpaired_; }
  // Completes the requests that it holds.
  void abort_requests() { expire_requests(TimePoint::max()); }

 private:
  struct Entry {
    std::optional<uint16_t> other_cid;
    std::optional<CommandStatus> abort_status;
    Request* held_request = nullptr;
    TimePoint expiry_time = TimePoint::max();
  };

  // The last command that arrived, if it is the first of a pair.
  struct FirstCommand {
    uint16_t cid = 0;
    std::optional<CommandStatus> second_status;  // Set once it has completed.
  };

  void finish_command(uint16_t cid, CommandStatus status);
  void expire_requests(TimePoint now);

  Reactor& reactor_;
  Callback<void(Request&, CommandStatus)> complete_request_;
  std::unique_ptr<Timer> expiry_timer_;
  std::map<uint16_t, Entry> entries_;  // By CID.
  std::optional<FirstCommand> unpaired_;
};

}  // namespace dyad::nvme
