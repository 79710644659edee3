#include "common/config/drive_edits.h"

namespace dyad {
namespace {

const wire::DriveConfig& get_drive(const wire::StoreConfig& store, uint32_t drive_index) {
  return store.drives(static_cast<int>(drive_index));
}

// A device's index is below drive_count too.
DriveMask select_devices(const wire::StoreConfig& store, DriveMask drives) {
  DriveMask devices;
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (drives[index]) {
      devices.set(get_drive(store, index).device_index());
    }
  }
  return devices;
}

Status check_drive_index(const wire::ArrayConfig& config, uint32_t drive_index) {
  RETURN_IF_ERROR(check_store_exists(config));
  return drive_index < drive_count
             ? Status()
             : make_error(StatusCode::kNotFound, "there is no drive {}: the drives are 0 to {}",
                          drive_index, drive_count - 1);
}

Status check_volumes_in_store(const wire::ArrayConfig& config, uint32_t drive_index) {
  return std::ranges::all_of(config.volumes(), is_in_store)
             ? Status()
             : make_error(StatusCode::kFailedPrecondition,
                          "volumes outside the store have their only copy on drive {}",
                          drive_index);
}

// Stores `changed`, in which the drive is as the edit leaves it.
Status apply_drive_change(wire::ArrayConfig& config, wire::StoreConfig changed,
                          uint32_t drive_index, DriveMask unavailable) {
  for (wire::PartitionConfig& partition : *changed.mutable_partitions()) {
    partition.set_changed_drive_mask(partition.changed_drive_mask() | 1U << drive_index);
  }
  if (count_tolerated_failures(changed, unavailable) < 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      "data could lose its last copy with drive {}: wait for the rebuild, and "
                      "restore the drives that 'dyad drive list' shows as faulty",
                      drive_index);
  }
  *config.mutable_store() = std::move(changed);
  return {};
}

}  // namespace

Status check_store_exists(const wire::ArrayConfig& config) {
  return config.has_store() ? Status()
                            : make_error(StatusCode::kFailedPrecondition,
                                         "this needs format level 4, but the array has level {}",
                                         config.format_level());
}

DriveMask select_failed_drives(const wire::StoreConfig& store) {
  return select_drives([&](uint32_t index) { return get_drive(store, index).failed(); });
}

std::string_view describe_failure(const wire::DriveConfig& drive) {
  if (drive.abandoned()) {
    return "was abandoned";
  }
  switch (drive.failure_cause()) {
    case wire::DriveConfig::OPERATOR:
      return "was failed by an operator";
    case wire::DriveConfig::SLOW:
      return "stayed slow";
    case wire::DriveConfig::WRONG_DATA:
      return "kept returning wrong data";
    default:
      return "has failed";
  }
}

int count_tolerated_failures(const wire::StoreConfig& store, DriveMask unavailable) {
  const DriveMask failed = select_failed_drives(store);
  size_t max_missing_count = 0;
  for (const wire::PartitionConfig& partition : store.partitions()) {
    const DriveMask changed(partition.changed_drive_mask());
    // A segment has at most one column on a device, and a root one copy.
    const size_t column_count =
        partition.missing_column_count() +
        select_devices(store, (changed & failed) | (unavailable & ~failed)).count();
    const size_t root_count = select_devices(store, changed | (unavailable & ~failed)).count();
    max_missing_count = std::max({max_missing_count, column_count, root_count});
  }
  return static_cast<int>(store.geometry().parity_count()) - static_cast<int>(max_missing_count);
}

bool is_degraded(const wire::PartitionConfig& partition) {
  return partition.changed_drive_mask() != 0 || partition.abandoned_drive_mask() != 0 ||
         partition.missing_column_count() > 0;
}

bool is_rebuilding(const wire::StoreConfig& store) {
  return std::ranges::any_of(store.partitions(), is_degraded);
}

Status fail_drive(wire::ArrayConfig& config, uint32_t drive_index, DriveMask unavailable) {
  RETURN_IF_ERROR(check_drive_index(config, drive_index));
  if (get_drive(config.store(), drive_index).failed()) {
    return {};
  }
  RETURN_IF_ERROR(check_volumes_in_store(config, drive_index));
  wire::StoreConfig changed = config.store();
  // One by one, the device would count twice: for the columns that are missing, and for its other
  // drives. The rebuild would also wait for spare units on those.
  const DriveMask drives = select_drives([&](uint32_t index) {
    const wire::DriveConfig& drive = get_drive(changed, index);
    return index == drive_index ||
           (unavailable[index] && !drive.failed() &&
            drive.device_index() == get_drive(changed, drive_index).device_index());
  });
  for (int index = 0; wire::DriveConfig & drive : *changed.mutable_drives()) {
    drive.set_failed(drives[index++] || drive.failed());
  }
  for (wire::PartitionConfig& partition : *changed.mutable_partitions()) {
    partition.set_changed_drive_mask(partition.changed_drive_mask() | drives.to_ulong());
  }
  const size_t device_count = select_devices(changed, ~select_failed_drives(changed)).count();
  if (changed.geometry().parity_count() > 0 && device_count < min_parity_device_count - 1) {
    return make_error(StatusCode::kFailedPrecondition,
                      "only {} devices would remain without drive {}: replace a failed drive first",
                      device_count, drive_index);
  }
  return apply_drive_change(config, std::move(changed), drive_index, unavailable);
}

Status replace_drive(wire::ArrayConfig& config, uint32_t drive_index, DriveMask unavailable) {
  RETURN_IF_ERROR(check_drive_index(config, drive_index));
  const wire::DriveConfig& drive = get_drive(config.store(), drive_index);
  if (!drive.failed()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "drive {0} is in use. If it is the one to replace, run 'dyad drive fail {0} "
                      "--wait' first. 'dyad drive list' shows which drives are out of use",
                      drive_index);
  }
  if (unavailable[drive_index]) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the drive in bay {} does not work: see 'dyad drive list'", drive_index);
  }
  // Until then, missing_column_count does not include the drive.
  if (std::ranges::any_of(config.store().partitions(), [&](const auto& partition) {
        return DriveMask(partition.changed_drive_mask()).test(drive_index);
      })) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the rebuild of drive {} has not begun in every partition: try again",
                      drive_index);
  }
  wire::StoreConfig changed = config.store();
  wire::DriveConfig& replacement = *changed.mutable_drives(static_cast<int>(drive_index));
  replacement.set_failed(false);
  replacement.set_abandoned(false);
  replacement.clear_failure_cause();
  replacement.set_incarnation(drive.incarnation() + 1);
  return apply_drive_change(config, std::move(changed), drive_index, unavailable);
}

Status abandon_drives(wire::ArrayConfig& config, DriveMask drives, DriveMask dead_drives) {
  RETURN_IF_ERROR(check_store_exists(config));
  drives &=
      select_drives([&](uint32_t index) { return !get_drive(config.store(), index).abandoned(); });
  if (drives.none()) {
    return {};
  }
  wire::StoreConfig changed = config.store();
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (!drives[index]) {
      continue;
    }
    RETURN_IF_ERROR(check_volumes_in_store(config, index));
    if (!dead_drives[index]) {
      return make_error(StatusCode::kFailedPrecondition,
                        "drive {} answers, so its data can still be read", index);
    }
    wire::DriveConfig& drive = *changed.mutable_drives(static_cast<int>(index));
    drive.set_failed(true);
    drive.set_abandoned(true);
    drive.set_incarnation(drive.incarnation() + 1);
  }
  // A rebuild may also need a failed drive because others have corrupt pages.
  const bool may_block_rebuild =
      is_rebuilding(config.store()) && (drives & ~select_failed_drives(config.store())).none();
  if (count_tolerated_failures(config.store(), dead_drives) >= 0 && !may_block_rebuild) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the parity covers the faulty drives, so no loss needs to be accepted: use "
                      "'dyad drive fail'");
  }
  const size_t device_count = select_devices(changed, ~select_failed_drives(changed)).count();
  if (device_count <= changed.geometry().parity_count()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "only {} devices would remain, which cannot hold a segment", device_count);
  }
  for (wire::PartitionConfig& partition : *changed.mutable_partitions()) {
    // The holder has already counted the columns of a drive that failed earlier.
    const DriveMask uncounted = drives & ~select_failed_drives(config.store());
    partition.set_changed_drive_mask(partition.changed_drive_mask() | uncounted.to_ulong());
    partition.set_abandoned_drive_mask(partition.abandoned_drive_mask() | drives.to_ulong());
  }
  *config.mutable_store() = std::move(changed);
  return {};
}

Status start_scrub(wire::ArrayConfig& config) {
  RETURN_IF_ERROR(check_store_exists(config));
  if (!is_scrubbing(config.store())) {
    config.mutable_store()->set_scrub_number(config.store().scrub_number() + 1);
  }
  return {};
}

bool is_scrubbing(const wire::StoreConfig& store) {
  return std::ranges::any_of(store.partitions(), [&](const wire::PartitionConfig& partition) {
    return partition.last_scrub().number() < store.scrub_number();
  });
}

wire::ScrubConfig sum_scrub_results(const wire::StoreConfig& store) {
  wire::ScrubConfig total;
  for (const wire::PartitionConfig& partition : store.partitions()) {
    if (const wire::ScrubConfig& scrub = partition.last_scrub();
        scrub.number() == store.scrub_number()) {
      total.set_verified_bytes(total.verified_bytes() + scrub.verified_bytes());
      total.set_repaired_page_count(total.repaired_page_count() + scrub.repaired_page_count());
      total.set_lost_page_count(total.lost_page_count() + scrub.lost_page_count());
      total.set_skipped_segment_count(total.skipped_segment_count() +
                                      scrub.skipped_segment_count());
    }
  }
  return total;
}

}  // namespace dyad
