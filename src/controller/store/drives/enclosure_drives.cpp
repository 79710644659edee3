#include "controller/store/drives/enclosure_drives.h"

#include "common/base/check.h"
#include "common/base/work_meter.h"
#include "controller/store/format/store_checksum.h"

namespace dyad {
namespace {

// The volumes' own commands, such as checkpoints, share the connections.
constexpr size_t reserved_command_count = DriveClient::max_command_count / 4;

bool changes_drive(const StoreCommand& command) {
  return command.uses_drive() && command.kind != StoreCommand::Kind::read;
}

}  // namespace

EnclosureDrives::EnclosureDrives(ShardDrives& shard, const PartitionAssignment& assignment)
    : shard_(shard),
      target_{.volume_id = assignment.id, .epoch = assignment.epoch},
      root_extent_(assignment.root_extent) {
  shard_.partitions_.push_back(this);
}

StoreDrives::CommandId EnclosureDrives::submit(const StoreCommand& command,
                                               StoreCommandHandler& handler, uint32_t tag) {
  const CommandId id = entries_.allocate();
  entries_[id] = {.command = command, .handler = &handler, .tag = tag};
  if (command.cause == DriveCause::repair && command.source.size() == page_bytes) {
    entries_[id].repair_checksum = compute_store_checksum(command.source);
  }
  if (!send_command(id)) {
    get_connection(entries_[id]).unsent_ids.push_back(id);
    shard_.schedule_tick();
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

void EnclosureDrives::write_detached(const DriveRange& range, Bytes source) {
  // The handler is never called.
  struct : StoreCommandHandler {
    void on_command_result(uint32_t /*tag*/, CommandResult /*result*/) override {}
    void on_late_read(uint32_t /*tag*/) override {}
  } handler;
  cancel(submit({.kind = StoreCommand::Kind::write,
                 .cause = DriveCause::repair,
                 .range = range,
                 .source = source},
                handler, 0));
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
  Connection& connection = get_connection(entry);
  DrivePort& port = connection.port;
  const bool is_cancelled = entry.handler == nullptr;
  if (is_fenced_ || !port.can_submit(reserved_command_count) ||
      (!is_cancelled && must_wait_for_drive(command))) {
    return false;
  }
  entry.is_sent = entry.was_sent = true;
  // After any reply on the new connection, a cancelled write on the old one has ended, or precedes
  // every later command that overlaps it.
  if (is_cancelled || command.kind == confirm_epoch) {
    entry.repair_checksum.reset();
    port.confirm_epoch(id);
    return true;
  }
  count_command(command, shard_.traffic);
  if (command.kind == read) {
    port.read_range(command.range, id);
  } else if (command.kind == write) {
    port.write_range(command.range, command.source, Durability::force_unit_access, id);
    charge_work(page_copy_cost * divide_round_up(command.source.size(), page_bytes));
  } else if (command.kind == deallocate) {
    port.deallocate_range(command.range, id);
  } else {
    port.persist_checkpoint(command.marker, id);
  }
  if (command.uses_drive()) {
    shard_.record_start(connection.lane, command.kind, command.range);
  }
  return true;
}

bool EnclosureDrives::must_wait_for_drive(const StoreCommand& command) {
  return command.uses_drive() &&
         (!shard_.health_.can_send(command.range.drive_index) || has_timed_out(command) ||
          overlaps_cancelled_write(command.range));
}

bool EnclosureDrives::has_timed_out(const StoreCommand& command) const {
  return changes_drive(command) && shard_.health_.has_write_timeout(command.range.drive_index);
}

bool EnclosureDrives::overlaps_cancelled_write(const DriveRange& range) {
  return std::ranges::any_of(cancelled_write_ids_, [&](CommandId id) {
    const DriveRange& cancelled = entries_[id].command.range;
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
  StoreCommandHandler* handler = entry.handler;
  const uint32_t tag = entry.tag;
  const bool is_ok = status == DriveStatus::ok;
  if (handler != nullptr && is_ok && entry.command.kind == StoreCommand::Kind::read) {
    CHECK_EQ(data.size(), entry.command.destination.size());  // DriveClient has validated it.
    std::memcpy(entry.command.destination.data(), data.data(), data.size());
  }
  const std::optional<uint64_t> repair_checksum = entry.repair_checksum;
  const DriveRange range = entry.command.range;
  release_command(id);
  if (is_ok && repair_checksum) {
    repair_checks_.start_check(range, *repair_checksum);
  }
  if (handler != nullptr) {
    handler->on_command_result(tag, is_ok ? CommandResult::ok : CommandResult::failed);
  }
}

void EnclosureDrives::RepairChecks::start_check(const DriveRange& range, uint64_t checksum) {
  if (std::unique_ptr<Check>& check = checks[range.drive_index]; check == nullptr) {
    check = std::make_unique<Check>(Check{.checksum = checksum});
    drives.submit({.cause = DriveCause::repair, .range = range, .destination = check->page}, *this,
                  range.drive_index);
  }
}

void EnclosureDrives::RepairChecks::on_command_result(uint32_t drive_index, CommandResult result) {
  const std::unique_ptr<Check> check = std::move(checks[drive_index]);
  if (result == CommandResult::ok) {
    drives.shard_.health_.record_repair(drive_index,
                                        compute_store_checksum(check->page) == check->checksum);
    drives.shard_.schedule_tick();
  }
}

void EnclosureDrives::release_command(CommandId id) {
  std::erase(cancelled_write_ids_, id);
  entries_[id].handler = nullptr;
  entries_.release(id);
}

// The two ends of the root extent are written only by the largest roots, so no write delays a
// probe. With two of them, a bad sector does not look like a failed drive.
void EnclosureDrives::send_probe(const DriveHealth::Probe& probe) {
  DrivePort& port = (probe.lane == Lane::foreground ? foreground_ : background_).port;
  if (!port.can_submit(reserved_command_count)) {
    return;
  }
  probes_last_sector_.flip(probe.drive_index);
  const uint64_t offset_bytes =
      probes_last_sector_[probe.drive_index] ? root_extent_.length_bytes - sector_bytes : 0;
  const DriveRange range{probe.drive_index, root_extent_.offset_bytes + offset_bytes, sector_bytes};
  port.read_range(range, probe_tag);
  shard_.record_start(probe.lane, StoreCommand::Kind::read, range);
}

void EnclosureDrives::expire_commands() {
  poll();
  if (is_fenced_ || !shard_.health_.has_slow_drive()) {
    return;
  }
  // A handler may submit and cancel commands. Those that it adds wait for the next tick at most.
  for (CommandId id = 0, end_id = entries_.size(); id < end_id; ++id) {
    const Entry& entry = entries_[id];
    StoreCommandHandler* handler = entry.handler;
    const uint32_t tag = entry.tag;
    if (handler != nullptr && has_timed_out(entry.command)) {
      cancel(id);
      handler->on_command_result(tag, CommandResult::failed);
    } else if (handler != nullptr && entry.command.kind == StoreCommand::Kind::read &&
               get_condition(entry.command.range.drive_index) >= DriveCondition::slow) {
      handler->on_late_read(tag);
    }
  }
}

}  // namespace dyad
