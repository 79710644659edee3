#include "enclosure/server/drive_layout.h"

namespace dyad::enclosure {

std::string MediaSpec::get_medium_path(uint32_t medium_index) const {
  return devices.empty() ? get_drive_path(directory, medium_index) : devices[medium_index];
}

std::vector<uint32_t> MediaSpec::list_drives(uint32_t medium_index) const {
  std::vector<uint32_t> drive_indexes;
  for (uint32_t index = medium_index; index < drive_count; index += count_media()) {
    drive_indexes.push_back(index);
  }
  return drive_indexes;
}

std::string get_drive_path(const std::string& directory_path, uint32_t drive_index) {
  return fmt::format("{}/drive-{:02}.img", directory_path, drive_index);
}

Extent DriveLayout::map_prefix(const Extent& extent) const {
  for (const Piece& piece : pieces) {
    const uint64_t skipped_bytes = extent.offset_bytes - piece.extent.offset_bytes;
    if (skipped_bytes < piece.extent.length_bytes) {
      return {piece.medium_offset + skipped_bytes,
              std::min(extent.length_bytes, piece.extent.length_bytes - skipped_bytes)};
    }
  }
  return {};
}

uint64_t MediaGeometry::get_drives_per_medium() const {
  return device_count == 0 ? 1 : divide_round_up(drive_count, device_count);
}

uint64_t MediaGeometry::get_start_offset(uint32_t drive_index) const {
  return device_count == 0
             ? 0
             : device_area_bytes + drive_index / device_count * (drive_bytes + device_area_bytes);
}

uint64_t MediaGeometry::get_formatted_bytes() const {
  return device_count == 0
             ? drive_bytes + page_bytes
             : device_area_bytes + get_drives_per_medium() * (drive_bytes + device_area_bytes);
}

std::optional<uint64_t> MediaGeometry::find_copy_offset(uint32_t drive_index) const {
  if (device_count == 0) {
    return get_formatted_bytes();
  }
  return drive_bytes > get_store_copy_area_bytes(drive_bytes)
             ? std::optional(get_start_offset(drive_index) + get_initial_capacity())
             : std::nullopt;
}

uint64_t MediaGeometry::get_initial_capacity() const {
  return device_count == 0
             ? drive_bytes
             : subtract_saturating(drive_bytes, get_store_copy_area_bytes(drive_bytes));
}

DriveLayout MediaGeometry::compute_layout(uint32_t drive_index,
                                          std::span<const uint64_t> drive_sizes) const {
  uint64_t capacity = get_initial_capacity();
  DriveLayout layout{.pieces = {{{0, capacity}, get_start_offset(drive_index)}},
                     .copy_offset = find_copy_offset(drive_index).value_or(0),
                     .medium_bytes = get_formatted_bytes() +
                                     (device_count == 0 ? get_copy_bytes(drive_bytes) : 0)};
  const uint64_t preceding_count = device_count == 0 ? 0 : drive_index / device_count;
  for (const uint64_t size : drive_sizes) {
    if (size > capacity) {
      const uint64_t added_bytes = round_up(size - capacity, mib);
      layout.pieces.push_back(
          {{capacity, added_bytes}, layout.medium_bytes + preceding_count * added_bytes});
      layout.medium_bytes += get_drives_per_medium() * added_bytes;
      capacity += added_bytes;
    }
  }
  return layout;
}

uint64_t MediaGeometry::compute_max_drive_bytes(const DriveLayout& layout,
                                                uint64_t medium_bytes) const {
  const Extent& last = layout.pieces.back().extent;
  const uint64_t spare_bytes = subtract_saturating(medium_bytes, layout.medium_bytes);
  return last.offset_bytes + last.length_bytes +
         round_down(spare_bytes / get_drives_per_medium(), mib);
}

}  // namespace dyad::enclosure
