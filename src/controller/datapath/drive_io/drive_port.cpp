#include "controller/datapath/drive_io/drive_port.h"
#include "common/base/check.h"
#include "enclosure/client/enclosure_witness.h"

namespace dyad {

FileSystemSpace DrivePort::get_space() const {
  const auto& witness = queue_.access_.witness;
  return witness ? witness->get_status().space : FileSystemSpace();
}

bool DrivePort::has_free_space(uint64_t required_bytes) const {
  const FileSystemSpace space = get_space();
  return space.total_bytes == 0 || (!space.is_exhausted && space.free_bytes >= required_bytes);
}

bool DrivePort::is_space_exhausted() const {
  const auto& witness = queue_.access_.witness;
  return witness && witness->is_space_exhausted();
}

void DrivePort::read_range(const DriveRange& range, uint64_t tag) {
  queue_.client_->read(register_command({.tag = tag, .transfer_bytes = range.length_bytes}), range);
}

void DrivePort::write_range(const DriveRange& range, Bytes data, Durability durability,
                            uint64_t tag) {
  queue_.client_->write(register_command({.tag = tag}), range, durability, data);
}

void DrivePort::deallocate_range(const DriveRange& range, uint64_t tag) {
  queue_.client_->deallocate(register_command({.tag = tag}), range);
}

void DrivePort::read(uint64_t address, uint64_t length_bytes, uint64_t tag) {
  read_range(get_layout().map_prefix(address, length_bytes), tag);
}

uint32_t DrivePort::read_into(uint64_t address, MutableBytes destination, uint64_t tag) {
  uint32_t command_count = 0;
  for (uint64_t offset = 0; offset < destination.size(); ++command_count) {
    const DriveRange range = get_layout().map_prefix(address + offset, destination.size() - offset);
    const MutableBytes part = destination.subspan(offset, range.length_bytes);
    queue_.client_->read(
        register_command({.tag = tag, .transfer_bytes = part.size(), .destination = part}), range);
    offset += range.length_bytes;
  }
  return command_count;
}

MutableBytes DrivePort::begin_write(uint64_t address, uint64_t length_bytes, Durability durability,
                                    uint64_t tag) {
  const DriveRange range = get_layout().map_prefix(address, length_bytes);
  return queue_.client_->write(register_command({.tag = tag, .transfer_bytes = range.length_bytes}),
                               range, durability);
}

uint32_t DrivePort::write(uint64_t address, Bytes data, Durability durability, uint64_t tag) {
  uint32_t command_count = 0;
  for (uint64_t offset = 0; offset < data.size(); ++command_count) {
    const MutableBytes buffer =
        begin_write(address + offset, data.size() - offset, durability, tag);
    std::memcpy(buffer.data(), &data[offset], buffer.size());
    offset += buffer.size();
  }
  return command_count;
}

uint32_t DrivePort::deallocate(uint64_t address, uint64_t length_bytes, uint64_t tag) {
  const std::vector<DriveRange> ranges = get_layout().map_range(address, length_bytes);
  for (const DriveRange& range : ranges) {
    deallocate_range(range, tag);
  }
  return static_cast<uint32_t>(ranges.size());
}

uint32_t DrivePort::find_data(uint64_t address, uint64_t tag) {
  DCHECK_EQ(address % stripe_bytes, 0U);
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    find_hole(address + drive_index * stripe_unit_bytes, tag);
  }
  return drive_count;
}

void DrivePort::find_hole(uint64_t address, uint64_t tag) {
  DriveRange range = get_layout().map_prefix(address, sector_bytes);
  for (const Extent& extent : get_layout().extents) {
    if (range.offset_bytes - extent.offset_bytes < extent.length_bytes) {
      range.length_bytes = extent.offset_bytes + extent.length_bytes - range.offset_bytes;
    }
  }
  queue_.client_->find_data(register_command({.tag = tag}), range);
}

void DrivePort::flush(uint64_t tag) {
  queue_.client_->flush(register_command({.tag = tag, .is_flush = true}));
}

void DrivePort::confirm_epoch(uint64_t tag) {
  queue_.client_->confirm_epoch(register_command({.tag = tag}));
}

void DrivePort::persist_checkpoint(Lsn checkpoint_lsn, uint64_t tag, VolumeId partition_id) {
  queue_.client_->advance_marker(register_command({.tag = tag}), checkpoint_lsn, partition_id);
}

DriveCommand DrivePort::register_command(DriveQueue::Command command) {
  command.route_index = route_index_;
  return queue_.register_command(target_.volume_id, target_.epoch, command);
}

}  // namespace dyad
