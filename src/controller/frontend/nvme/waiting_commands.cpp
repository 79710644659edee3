#include "controller/frontend/nvme/waiting_commands.h"

#include <algorithm>

#include "controller/frontend/nvme/target_limits.h"

namespace dyad::nvme {
namespace {

// A later command with the same range is a new one.
constexpr Duration max_retry_delay = 1s;

bool is_same_transfer(const Command& first, const Command& second) {
  return first.opcode == second.opcode && first.nsid == second.nsid &&
         first.get_first_block() == second.get_first_block() &&
         first.sgl.length == second.sgl.length;
}

}  // namespace

TimePoint WaitingCommands::find_earliest_arrival_time() const {
  return std::ranges::min_element(commands_, {}, &WaitingCommand::arrival_time)->arrival_time;
}

void WaitingCommands::add_command(WaitingCommand waiting) {
  const auto attempt = std::ranges::find_if(expired_commands_, [&](const WaitingCommand& expired) {
    return is_same_transfer(expired.command, waiting.command) &&
           waiting.arrival_time - expired.arrival_time < max_retry_delay;
  });
  if (attempt != expired_commands_.end()) {
    waiting.first_arrival_time = attempt->first_arrival_time;
    expired_commands_.erase(attempt);
  }
  commands_.insert(std::ranges::upper_bound(commands_, waiting.first_arrival_time, {},
                                            &WaitingCommand::first_arrival_time),
                   waiting);
}

WaitingCommand WaitingCommands::take_first() {
  const WaitingCommand first = commands_.front();
  commands_.pop_front();
  return first;
}

std::vector<WaitingCommand> WaitingCommands::take_expired_commands(TimePoint arrival_time) {
  const auto has_expired = [&](const WaitingCommand& waiting) {
    return waiting.arrival_time <= arrival_time;
  };
  std::vector<WaitingCommand> expired;
  std::ranges::copy_if(commands_, std::back_inserter(expired), has_expired);
  std::erase_if(commands_, has_expired);
  expired_commands_.insert(expired_commands_.end(), expired.begin(), expired.end());
  if (expired_commands_.size() > max_queue_depth) {
    expired_commands_.erase(expired_commands_.begin(), expired_commands_.end() - max_queue_depth);
  }
  return expired;
}

}  // namespace dyad::nvme
