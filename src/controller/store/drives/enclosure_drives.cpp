#include "controller/store/drives/enclosure_drives.h"

#include "common/base/check.h"
#include "common/base/work_meter.h"

namespace dyad {
namespace {

constexpr Duration suspect_duration = 10s;
// The volumes' own commands, such as checkpoints, share the connections.
constexpr size_t reserved_command_count = DriveClient::max_command_count / 4;

bool changes_drive(const StoreCommand& command) {
  return command.uses_drive() && command.kind != StoreCommand::Kind::read;
}

}  // namespace

StoreDrives::CommandId EnclosureDrives::submit(const StoreCommand& command,
                                               StoreCommandHandler& handler, uint32_t tag) {
  const CommandId id = entries_.allocate();
  entries_[id] = {.command = command, .handler = &handler, .tag = tag};
  Connection& connection = get_connection(entries_[id]);
  if (!connection.unsent_ids.empty() || !send_command(id)) {
    connection.unsent_ids.push_back(id);
  }
  return id;
}

void EnclosureDrives::cancel(CommandId id) {
  Entry& entry = entries_[id];
  DCHECK(entry.handler != nullptr);
  entry.handler = nullptr;
  if (entry.was_sent && changes_drive(entry.command)) {
    cancelled_write_ids_.push_back(id);
  } else if (!entry.is_sent) {
    std::erase(get_connection(entry).unsent_ids, id);
    release_command(id);
  }
}

bool EnclosureDrives::is_suspect(uint32_t drive_index) const {
  const std::optional<TimePoint>& failure_time = shard_.last_failure_times[drive_index];
  return failure_time && shard_.reactor.get_time() - *failure_time < suspect_duration;
}

void EnclosureDrives::poll() {
  for (Connection* connection : {&foreground_, &background_}) {
    if (connection->port.can_submit(reserved_command_count)) {
      std::erase_if(connection->unsent_ids, [this](CommandId id) { return send_command(id); });
    }
  }
}

bool EnclosureDrives::send_command(CommandId id) {
  using enum StoreCommand::Kind;
  Entry& entry = entries_[id];
  const StoreCommand& command = entry.command;
  DrivePort& port = get_connection(entry).port;
  const bool is_cancelled = entry.handler == nullptr;
  if (is_fenced_ || !port.can_submit(reserved_command_count) ||
      (!is_cancelled && overlaps_cancelled_write(command))) {
    return false;
  }
  entry.is_sent = entry.was_sent = true;
  // Any reply on the new connection shows that a cancelled write on the old one has ended.
  if (is_cancelled || command.kind == confirm_epoch) {
    port.confirm_epoch(id);
    return true;
  }
  count_command(command, shard_.traffic);
  if (command.kind == read) {
    port.read_range(command.range, id);
  } else if (command.kind == write) {
    const MutableBytes buffer =
        port.begin_range_write(command.range, Durability::force_unit_access, id);
    std::memcpy(buffer.data(), command.source.data(), buffer.size());
    charge_work(page_copy_cost * divide_round_up(buffer.size(), page_bytes));
  } else if (command.kind == deallocate) {
    port.deallocate_range(command.range, id);
  } else {
    port.persist_checkpoint(command.marker, id);
  }
  return true;
}

bool EnclosureDrives::overlaps_cancelled_write(const StoreCommand& command) {
  return command.uses_drive() && std::ranges::any_of(cancelled_write_ids_, [&](CommandId id) {
           const DriveRange& cancelled = entries_[id].command.range;
           const DriveRange& range = command.range;
           return cancelled.drive_index == range.drive_index &&
                  cancelled.offset_bytes < range.offset_bytes + range.length_bytes &&
                  range.offset_bytes < cancelled.offset_bytes + cancelled.length_bytes;
         });
}

void EnclosureDrives::complete_command(CommandId id, DriveStatus status, Bytes data) {
  Entry& entry = entries_[id];
  entry.is_sent = false;
  is_fenced_ |= status == DriveStatus::fenced;
  const bool has_result = status != DriveStatus::disconnected && !is_fenced_;
  if (!has_result && (entry.handler != nullptr || changes_drive(entry.command))) {
    get_connection(entry).unsent_ids.push_back(id);
    return;
  }
  if (status == DriveStatus::media_error && entry.command.uses_drive()) {
    shard_.last_failure_times[entry.command.range.drive_index] = shard_.reactor.get_time();
  }
  StoreCommandHandler* handler = entry.handler;
  const uint32_t tag = entry.tag;
  const bool is_ok = status == DriveStatus::ok;
  if (handler != nullptr && is_ok && entry.command.kind == StoreCommand::Kind::read) {
    CHECK_EQ(data.size(), entry.command.destination.size());  // DriveClient has validated it.
    std::memcpy(entry.command.destination.data(), data.data(), data.size());
  }
  release_command(id);
  if (handler != nullptr) {
    handler->on_command_result(tag, is_ok ? CommandResult::ok : CommandResult::failed);
  }
}

void EnclosureDrives::release_command(CommandId id) {
  std::erase(cancelled_write_ids_, id);
  entries_.release(id);
}

}  // namespace dyad
