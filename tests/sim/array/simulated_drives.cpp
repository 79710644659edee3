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
    change_sector(drive, range.offset_bytes + offset, std::move(sector_data));
  }
}

void SimulatedDrives::zero_range(const DriveRange& range) {
  Drive& drive = drives_.at(range.drive_index);
  auto& sectors = drive.sectors_by_offset;
  const auto end = sectors.lower_bound(range.offset_bytes + range.length_bytes);
  for (auto entry = sectors.lower_bound(range.offset_bytes); entry != end; ++entry) {
    change_sector(drive, entry->first, nullptr);
  }
}

void SimulatedDrives::corrupt_range(const DriveRange& range, Random& random) {
  const uint64_t offset = range.offset_bytes + random.draw_index(range.length_bytes);
  const DriveRange sector{range.drive_index, round_down(offset, sector_bytes), sector_bytes};
  std::array<std::byte, sector_bytes> data{};
  read_range(sector, data);
  data[offset % sector_bytes] ^= std::byte{1} << random.draw_index(8);
  write_range(sector, data);
  sync_range(sector);
}

uint64_t SimulatedDrives::count_hole_bytes(const DriveRange& range) const {
  const auto& sectors = drives_.at(range.drive_index).sectors_by_offset;
  const auto end = sectors.lower_bound(range.offset_bytes + range.length_bytes);
  const auto entry =
      std::find_if(sectors.lower_bound(range.offset_bytes), end,
                   [](const auto& sector) { return sector.second.current != nullptr; });
  return entry == end ? range.length_bytes : entry->first - range.offset_bytes;
}

bool SimulatedDrives::contains_sector(Bytes contents) const {
  return std::ranges::any_of(drives_, [&](const Drive& drive) {
    return std::ranges::any_of(drive.sectors_by_offset, [&](const auto& entry) {
      return entry.second.current != nullptr && std::ranges::equal(*entry.second.current, contents);
    });
  });
}

void SimulatedDrives::sync_range(const DriveRange& range) {
  Drive& drive = drives_.at(range.drive_index);
  const auto end = drive.sectors_by_offset.lower_bound(range.offset_bytes + range.length_bytes);
  for (auto entry = drive.sectors_by_offset.lower_bound(range.offset_bytes); entry != end;
       ++entry) {
    entry->second.durable = entry->second.current;
  }
  std::erase_if(drive.unsynced_changes, [&](const Change& change) {
    return change.offset_bytes - range.offset_bytes < range.length_bytes;
  });
}

void SimulatedDrives::sync_drive(uint32_t drive_index, uint64_t change_sequence) {
  Drive& drive = drives_.at(drive_index);
  std::vector<Change>& changes = drive.unsynced_changes;
  auto change = changes.begin();
  for (; change != changes.end() && change->sequence <= change_sequence; ++change) {
    drive.sectors_by_offset.at(change->offset_bytes).durable = std::move(change->data);
  }
  changes.erase(changes.begin(), change);
}

size_t SimulatedDrives::discard_write_cache(uint32_t drive_index, uint32_t survival_percent,
                                            Random& random) {
  Drive& drive = drives_.at(drive_index);
  const std::vector<Change> changes = std::exchange(drive.unsynced_changes, {});
  for (const Change& change : changes) {
    if (random.draw_percent(survival_percent)) {
      drive.sectors_by_offset.at(change.offset_bytes).durable = change.data;
    }
  }
  size_t lost_sector_count = 0;
  for (const Change& change : changes) {
    Sector& sector = drive.sectors_by_offset.at(change.offset_bytes);
    lost_sector_count += std::exchange(sector.current, sector.durable) != sector.durable ? 1 : 0;
  }
  return lost_sector_count;
}

void SimulatedDrives::change_sector(Drive& drive, uint64_t offset_bytes, SectorData data) {
  drive.sectors_by_offset[offset_bytes].current = data;
  drive.unsynced_changes.push_back({++change_sequence_, offset_bytes, std::move(data)});
}

}  // namespace dyad::sim
