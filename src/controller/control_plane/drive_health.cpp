#include "controller/control_plane/drive_health.h"

#include <algorithm>

#include "common/base/units.h"
#include "common/config/drive_edits.h"

namespace dyad {
namespace {

const wire::DriveInventory::Drive& get_inventory_drive(const ArrayView& view, uint32_t index) {
  const auto& drives = get_drive_inventory(view).drives();
  return std::cmp_less(index, drives.size()) ? drives[static_cast<int>(index)]
                                             : wire::DriveInventory::Drive::default_instance();
}

bool is_out_of_use(const ArrayView& view, uint32_t index) {
  return find_unused_drives(view)[index];
}

// For a faulty drive that is in use.
std::string describe_remedy(const ArrayView& view, uint32_t index) {
  if (!view.config->has_store()) {
    return "run 'dyad drive list', and repair the drive on the enclosure's machine";
  }
  wire::ArrayConfig config = *view.config;
  return fail_drive(config, index, find_unavailable_drives(view)).ok()
             ? "if it was removed by mistake, put it back. Otherwise the array rebuilds it if the "
               "fault lasts for 10 s"
             : "put it back, or repair it. Do not discard it: data may have no other copy";
}

std::optional<upgrade::Obstacle> find_drive_fault(const ArrayView& view, uint32_t index) {
  const wire::DriveInventory::Drive& drive = get_inventory_drive(view, index);
  const std::string_view health = describe_drive_health(view, index);
  const std::string code = fmt::format("drive_{}", health);
  if (health == "ok") {
    return std::nullopt;
  }
  if (is_out_of_use(view, index)) {
    const wire::StoreConfig& store = view.config->store();
    const wire::DriveConfig& config = store.drives(static_cast<int>(index));
    // A failed drive's contents can still save data from a third failure.
    const bool may_be_needed = is_rebuilding(store) && !config.abandoned();
    return {
        {code, fmt::format("drive {} {}, and is out of use", index, describe_failure(config)),
         fmt::format("{}put a blank drive into its bay, and run 'dyad drive replace {}'",
                     may_be_needed ? "keep it until the rebuild has ended. Then " : "", index)}};
  }
  std::string cause =
      fmt::format("drive {} {}: {}", index, health == "failing" ? "is failing" : "has failed",
                  drive.last_error());
  if (health == "unresponsive") {
    cause = fmt::format("drive {} does not complete reads of {}", index, drive.path());
  } else if (health == "slow") {
    cause = fmt::format("drive {} is slow, so its data is reconstructed from the others", index);
  }
  return {{code, cause, describe_remedy(view, index)}};
}

}  // namespace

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
  if (is_served_from_store(volume)) {
    if (view.space->find_family(volume.family_id()) == nullptr) {
      return std::nullopt;
    }
    // An overwritten block counts twice until a merge.
    const VolumeUsage* usage = view.space->find_volume(volume.id());
    return usage != nullptr ? std::min(usage->referenced_bytes, volume.size_bytes()) : 0;
  }
  const auto& entries = get_drive_inventory(view).volumes();
  const auto entry =
      std::ranges::lower_bound(entries, volume.id(), {}, &wire::DriveInventory::Volume::id);
  if (entry == entries.end() || entry->id() != volume.id()) {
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

DriveMask find_unused_drives(const ArrayView& view) {
  return view.config->has_store() ? select_failed_drives(view.config->store()) : DriveMask();
}

DriveMask find_unavailable_drives(const ArrayView& view) {
  DriveMask drives = find_dead_drives(view);
  for (const ControllerView& controller : view.controllers) {
    drives |= controller.online ? controller.report.store().bypassed_drive_mask() : 0;
  }
  return drives;
}

DriveMask find_dead_drives(const ArrayView& view) {
  return select_drives([&](uint32_t index) {
    return get_inventory_drive(view, index).health() != wire::DriveInventory::OK;
  });
}

std::string_view describe_drive_health(const ArrayView& view, uint32_t drive_index) {
  const wire::DriveInventory::Health health = get_inventory_drive(view, drive_index).health();
  if (is_out_of_use(view, drive_index) && health != wire::DriveInventory::UNRESPONSIVE) {
    return get_health_name(wire::DriveInventory::FAILED);
  }
  return health == wire::DriveInventory::OK && find_unavailable_drives(view)[drive_index]
             ? "slow"
             : get_health_name(health);
}

std::string_view describe_drive_use(const ArrayView& view, uint32_t drive_index) {
  if (!is_out_of_use(view, drive_index)) {
    return "in-use";
  }
  return view.config->store().drives(static_cast<int>(drive_index)).abandoned() ? "abandoned"
                                                                                : "out-of-use";
}

upgrade::Obstacles find_drive_faults(const ArrayView& view, DriveMask ignored_drives) {
  upgrade::Obstacles faults;
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (std::optional<upgrade::Obstacle> fault = find_drive_fault(view, index);
        fault && !ignored_drives[index]) {
      faults.push_back(*std::move(fault));
    }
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
