#include "controller/control_plane/drive_health.h"

#include <algorithm>

#include "common/base/units.h"

namespace dyad {

std::string_view get_health_name(wire::DriveInventory::Health health) {
  switch (health) {
    case wire::DriveInventory::OK:
      return "ok";
    case wire::DriveInventory::FAILING:
      return "failing";
    case wire::DriveInventory::UNRESPONSIVE:
      return "unresponsive";
    default:
      return "failed";
  }
}

const wire::DriveInventory& get_drive_inventory(const ArrayView& view) {
  return view.enclosure_reachable && view.enclosure.inventory
             ? *view.enclosure.inventory
             : wire::DriveInventory::default_instance();
}

std::optional<uint64_t> find_used_bytes(const ArrayView& view, const wire::VolumeConfig& volume) {
  const auto& entries = get_drive_inventory(view).volumes();
  const auto entry =
      std::ranges::lower_bound(entries, volume.id(), {}, &wire::DriveInventory::Volume::id);
  // The enclosure measures extents, which a volume in the store lacks.
  if (entry == entries.end() || entry->id() != volume.id() ||
      volume.layout() == wire::VolumeConfig::STORE) {
    return std::nullopt;
  }
  return entry->used_bytes();
}

std::vector<uint32_t> list_device_indexes(const wire::DriveInventory& inventory) {
  std::map<std::string, uint32_t> index_by_path;
  std::vector<uint32_t> device_indexes;
  for (const wire::DriveInventory::Drive& drive : inventory.drives()) {
    device_indexes.push_back(
        index_by_path.try_emplace(drive.path(), index_by_path.size()).first->second);
  }
  return device_indexes;
}

upgrade::Obstacles find_drive_faults(const ArrayView& view) {
  upgrade::Obstacles faults;
  const auto& drives = get_drive_inventory(view).drives();
  for (int index = 0; index < drives.size(); ++index) {
    const wire::DriveInventory::Drive& drive = drives[index];
    if (drive.health() == wire::DriveInventory::OK) {
      continue;
    }
    const bool has_failed = drive.health() != wire::DriveInventory::FAILING;
    faults.push_back(
        {fmt::format("drive_{}", get_health_name(drive.health())),
         drive.health() == wire::DriveInventory::UNRESPONSIVE
             ? fmt::format("drive {} does not complete reads of {}", index, drive.path())
             : fmt::format("drive {} {}: {}", index, has_failed ? "has failed" : "is failing",
                           drive.last_error()),
         "run 'dyad drive list', and repair the drive on the enclosure's machine"});
  }
  if (view.enclosure.space.is_exhausted) {
    faults.push_back(
        {"drive_space_exhausted",
         fmt::format("the drives' file system is full, so writes wait until it has more than {} of "
                     "free space",
                     format_size(view.config->cache_bytes())),
         "enlarge it, delete a volume, or discard unused blocks, for example with fstrim"});
  }
  return faults;
}

}  // namespace dyad
