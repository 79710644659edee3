#include "support/store/memory_drives.h"

#include "common/base/check.h"

namespace dyad {

void DriveMedia::read(const DriveRange& range, MutableBytes destination) const {
  std::ranges::fill(destination, std::byte{});
  const auto& sectors = sectors_[range.drive_index];
  const auto end = sectors.lower_bound(range.offset_bytes + range.length_bytes);
  for (auto sector = sectors.lower_bound(range.offset_bytes); sector != end; ++sector) {
    std::ranges::copy(sector->second, &destination[sector->first - range.offset_bytes]);
  }
}

void DriveMedia::write(const DriveRange& range, Bytes source) {
  for (uint64_t offset = 0; offset < range.length_bytes; offset += sector_bytes) {
    std::copy_n(&source[offset], sector_bytes,
                sectors_[range.drive_index][range.offset_bytes + offset].begin());
  }
}

void DriveMedia::deallocate(const DriveRange& range) {
  auto& sectors = sectors_[range.drive_index];
  sectors.erase(sectors.lower_bound(range.offset_bytes),
                sectors.lower_bound(range.offset_bytes + range.length_bytes));
}

size_t DriveMedia::count_written_sectors(const DriveRange& range) const {
  const auto& sectors = sectors_[range.drive_index];
  return std::distance(sectors.lower_bound(range.offset_bytes),
                       sectors.lower_bound(range.offset_bytes + range.length_bytes));
}

void DriveMedia::corrupt(const DriveRange& range, sim::Random& random) {
  auto& sectors = sectors_[range.drive_index];
  const auto end = sectors.lower_bound(range.offset_bytes + range.length_bytes);
  for (auto sector = sectors.lower_bound(range.offset_bytes); sector != end; ++sector) {
    random.fill_bytes(sector->second);
  }
}

StoreDrives::CommandId MemoryDrives::submit(const StoreCommand& command,
                                            StoreCommandHandler& handler, uint32_t tag) {
  CHECK(command.range.offset_bytes % sector_bytes == 0 &&
        command.range.length_bytes % sector_bytes == 0);
  CHECK_LE(command.source.size() + command.destination.size(), 256 * kib);
  count_command(command, traffic_);
  const CommandId id = next_id_++;
  PendingCommand& pending = commands_[id];
  pending = {command, &handler, tag, reactor_.create_timer([this, id] { complete_command(id); })};
  pending.timer->start(simulation_.get_random().draw_duration(20us, 500us));
  return id;
}

void MemoryDrives::cancel(CommandId id) {
  const StoreCommand command = commands_.at(id).command;
  commands_.erase(id);
  if (command.kind != StoreCommand::Kind::write || get_fault(command) != DriveFault::none) {
    return;
  }
  sim::Random& random = simulation_.get_random();
  const uint32_t written_percent = random.choose_value({0U, 50U, 100U});
  for (uint64_t offset = 0; offset < command.source.size(); offset += sector_bytes) {
    if (random.draw_percent(written_percent)) {
      media_.write({command.range.drive_index, command.range.offset_bytes + offset, sector_bytes},
                   command.source.subspan(offset, sector_bytes));
    }
  }
}

void MemoryDrives::write_detached(const DriveRange& range, Bytes source) {
  const StoreCommand command{.kind = StoreCommand::Kind::write,
                             .cause = DriveCause::repair,
                             .range = range,
                             .source = source};
  count_command(command, traffic_);
  if (get_fault(command) != DriveFault::hung) {
    execute_command(command);
  }
}

DriveCondition MemoryDrives::get_condition(uint32_t drive_index) const {
  const std::optional<Duration>& failure_time = failure_times_[drive_index];
  return failure_time && simulation_.get_time() - *failure_time < 1s ? DriveCondition::suspect
                                                                     : DriveCondition::healthy;
}

void MemoryDrives::complete_command(CommandId id) {
  if (get_fault(commands_.at(id).command) == DriveFault::hung) {
    commands_.at(id).timer->start(10ms);
    return;
  }
  const PendingCommand pending = std::move(commands_.extract(id).mapped());
  pending.handler->on_command_result(pending.tag, execute_command(pending.command));
}

CommandResult MemoryDrives::execute_command(const StoreCommand& command) {
  using enum StoreCommand::Kind;
  const DriveFault fault = get_fault(command);
  if (fault == DriveFault::failing) {
    failure_times_[command.range.drive_index] = simulation_.get_time();
    return CommandResult::failed;
  }
  if (command.kind == read) {
    media_.read(command.range, command.destination);
  } else if (command.kind == write && fault != DriveFault::losing_writes) {
    media_.write(command.range, command.source);
    ++completed_write_count_;
  } else if (command.kind == deallocate) {
    media_.deallocate(command.range);
  } else if (command.kind == advance_marker) {
    media_.marker = std::max(media_.marker, command.marker);
  }
  return CommandResult::ok;
}

DriveFault MemoryDrives::get_fault(const StoreCommand& command) const {
  return command.uses_drive() ? media_.faults[command.range.drive_index] : DriveFault::none;
}

}  // namespace dyad
