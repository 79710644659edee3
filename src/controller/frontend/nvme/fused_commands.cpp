#include "controller/frontend/nvme/fused_commands.h"

namespace dyad::nvme {
namespace {

// The host must retry both commands or neither.
CommandStatus get_other_status(CommandStatus status) {
  const bool is_shared = status == CommandStatus::success || is_path_error(status) ||
                         status == CommandStatus::transient_transport_error;
  return is_shared ? status : CommandStatus::failed_fused_command;
}

}  // namespace

FusedCommands::FusedCommands(Reactor& reactor,
                             Callback<void(Request&, CommandStatus)> complete_request)
    : reactor_(reactor),
      complete_request_(std::move(complete_request)),
      expiry_timer_(reactor.create_timer([this] { expire_requests(reactor_.get_time()); })) {}

void FusedCommands::note_arrival(const Command& command) {
  const int fused_flags = command.flags & command_flags_fused;
  const std::optional<FirstCommand> first = std::exchange(unpaired_, std::nullopt);
  const bool is_first_outstanding = first && !first->second_status;
  if (fused_flags == command_flag_fused_second && is_first_outstanding) {
    entries_[first->cid].other_cid = command.cid;
    entries_.try_emplace(command.cid, Entry{.other_cid = first->cid});
  } else if (fused_flags == command_flag_fused_second) {
    const auto status = first ? first->second_status : CommandStatus::missing_fused_command;
    entries_.try_emplace(command.cid, Entry{.abort_status = status});
  } else if (is_first_outstanding) {
    finish_command(first->cid, CommandStatus::missing_fused_command);
  }
  if (fused_flags == command_flag_fused_first) {
    entries_.try_emplace(command.cid, Entry{});
    unpaired_ = FirstCommand{.cid = command.cid};
  }
}

void FusedCommands::note_completion(uint16_t cid, CommandStatus status) {
  const auto entry = entries_.find(cid);
  // A held request has not completed: its host has given another command the same CID.
  if (entry == entries_.end() || entry->second.held_request != nullptr) {
    return;
  }
  const std::optional<uint16_t> other_cid = entry->second.other_cid;
  entries_.erase(entry);
  if (unpaired_ && unpaired_->cid == cid) {
    unpaired_->second_status = get_other_status(status);
  } else if (other_cid) {
    finish_command(*other_cid, get_other_status(status));
  }
}

std::optional<std::pair<Request*, const Request*>> FusedCommands::add_request(Request& request) {
  const auto found = entries_.find(request.command.cid);
  if (found == entries_.end() || found->second.held_request != nullptr) {
    complete_request_(request, CommandStatus::missing_fused_command);
    return std::nullopt;
  }
  Entry& entry = found->second;
  if (entry.abort_status) {
    complete_request_(request, *entry.abort_status);
    return std::nullopt;
  }
  const auto other = entry.other_cid ? entries_.find(*entry.other_cid) : entries_.end();
  const bool is_pair_complete = other != entries_.end() && other->second.held_request != nullptr;
  entry.held_request = &request;
  if (!is_pair_complete) {
    // The other command may be waiting for the memory that this one holds.
    entry.expiry_time = reactor_.get_time() + command_wait_timeout;
    if (!expiry_timer_->is_pending()) {
      expiry_timer_->start(command_wait_timeout);
    }
    return std::nullopt;
  }
  const bool is_first = (request.command.flags & command_flag_fused_first) != 0;
  Entry& first = is_first ? entry : other->second;
  Entry& second = is_first ? other->second : entry;
  second.expiry_time = TimePoint::max();
  return std::pair(std::exchange(first.held_request, nullptr), second.held_request);
}

// Completes the command now if its request is held, and otherwise when that arrives.
void FusedCommands::finish_command(uint16_t cid, CommandStatus status) {
  const auto entry = entries_.find(cid);
  if (entry == entries_.end()) {
    return;
  }
  Request* request = std::exchange(entry->second, {.abort_status = status}).held_request;
  if (request != nullptr) {
    complete_request_(*request, status);
  }
}

void FusedCommands::expire_requests(TimePoint now) {
  std::vector<uint16_t> expired_cids;
  TimePoint next_time = TimePoint::max();
  for (const auto& [cid, entry] : entries_) {
    if (entry.held_request != nullptr && entry.expiry_time <= now) {
      expired_cids.push_back(cid);
    } else if (entry.held_request != nullptr) {
      next_time = std::min(next_time, entry.expiry_time);
    }
  }
  for (const uint16_t cid : expired_cids) {
    finish_command(cid, CommandStatus::internal_path_error);
  }
  if (next_time != TimePoint::max()) {
    expiry_timer_->start(next_time - now);
  }
}

}  // namespace dyad::nvme
