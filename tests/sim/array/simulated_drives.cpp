#include "sim/array/simulated_drives.h"

#include <utility>

namespace dyad::sim {

void SimulatedDrives::read_range(const DriveRange& range, MutableBytes output) const {
  std::ranges::fill(output, std::byte{0});
  const auto& sectors = drives_.at(range.drive_index).sectors_by_offset;
  const auto end = sectors.lower_bound(range.offset_bytes + range.length_bytes);
  for (auto entry = sectors.lower_bound(range.offset_bytes); entry != end; ++entry) {
    if (const SectorData& data = entry->second.current) {
      std::ranges::copy(*data, &output[entry->first - range.offset_bytes]);
    }
  }
}

void SimulatedDrives::write_range(const DriveRange& range, Bytes data) {
  Drive& drive = drives_.at(range.drive_index);
  for (uint64_t offset = 0; offset < range.length_bytes; offset += sector_bytes) {
    auto sector_data = std::make_shared<SectorData::element_type>();
    std::memcpy(sector_data->data(), &data[offset], sector_bytes);
    change_sector(drive, drive.sectors_by_offset[range.offset_bytes + offset],
                  std::move(sector_data));
  }
}

void SimulatedDrives::zero_range(const DriveRange& range) {
  Drive& drive = drives_.at(range.drive_index);
  auto& sectors = drive.sectors_by_offset;
  const auto end = sectors.lower_bound(range.offset_bytes + range.length_bytes);
  for (auto entry = sectors.lower_bound(range.offset_bytes); entry != end; ++entry) {
    change_sector(drive, entry->second, nullptr);
  }
}

void SimulatedDrives::sync_drive(uint32_t drive_index, uint64_t change_sequence) {
  std::vector<Change>& changes = drives_.at(drive_index).unsynced_changes;
  auto change = changes.begin();
  for (; change != changes.end() && change->sequence <= change_sequence; ++change) {
    change->sector->durable = std::move(change->data);
  }
  changes.erase(changes.begin(), change);
}

size_t SimulatedDrives::discard_write_cache(uint32_t drive_index, uint32_t survival_percent,
                                            Random& random) {
  const std::vector<Change> changes = std::exchange(drives_.at(drive_index).unsynced_changes, {});
  for (const Change& change : changes) {
    if (random.draw_percent(survival_percent)) {
      change.sector->durable = change.data;
    }
  }
  size_t lost_sector_count = 0;
  for (const Change& change : changes) {
    Sector& sector = *change.sector;
    lost_sector_count += std::exchange(sector.current, sector.durable) != sector.durable ? 1 : 0;
  }
  return lost_sector_count;
}

void SimulatedDrives::change_sector(Drive& drive, Sector& sector, SectorData data) {
  sector.current = data;
  drive.unsynced_changes.push_back({++change_sequence_, &sector, std::move(data)});
}

}  // namespace dyad::sim
