#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "common/base/time.h"
#include "common/nvme_wire/nvme.h"
#include "controller/frontend/common/transfer_shares.h"

namespace dyad::nvme {

// A command that needs memory for a transfer.
struct WaitingCommand {
  Command command;
  TimePoint arrival_time;
  uint64_t access_generation = 0;
  TransferCharge charge;
  TimePoint first_arrival_time = arrival_time;  // Of the attempt that it repeats.
};

// One queue's commands that wait for memory, in the order in which the host first sent them. If a
// retry started at the end, it could be returned to the host without limit.
class WaitingCommands {
 public:
  bool empty() const { return commands_.empty(); }
  size_t size() const { return commands_.size(); }
  void clear() { commands_.clear(); }
  const WaitingCommand& get_first() const { return commands_.front(); }
  TimePoint find_earliest_arrival_time() const;

  void add_command(WaitingCommand waiting);
  WaitingCommand take_first();
  std::deque<WaitingCommand> take_all() { return std::exchange(commands_, {}); }
  // Removes the commands that arrived by `arrival_time`, and keeps their turns for their retries.
  std::vector<WaitingCommand> take_expired_commands(TimePoint arrival_time);

 private:
  std::deque<WaitingCommand> commands_;
  std::vector<WaitingCommand> expired_commands_;  // Oldest first.
};

}  // namespace dyad::nvme
