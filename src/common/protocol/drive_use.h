// What an array with a store tells the enclosure about its drives. It is part of the system
// volume's value, so it changes atomically with the configuration.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "common/format/drive_mask.h"
#include "common/format/reservation.h"

namespace dyad {

// The enclosure's copy of its store has a log, and then a base of the keyed records.
constexpr uint64_t store_log_area_bytes = 17 * mib;
constexpr uint64_t max_record_base_bytes = max_mirrored_record_bytes + max_on_demand_record_bytes;
constexpr uint64_t get_record_area_bytes(uint64_t formatted_drive_bytes) {
  return std::min(round_down(formatted_drive_bytes / 32, mib), max_record_base_bytes);
}
// The copy takes this much beside a drive file's sectors, or from the end of a drive on a block
// device.
constexpr uint64_t get_store_copy_area_bytes(uint64_t formatted_drive_bytes) {
  return store_log_area_bytes + get_record_area_bytes(formatted_drive_bytes);
}

struct DriveUse {
  // The data survives the loss of this many devices, and so must the enclosure's store.
  uint32_t tolerated_device_count = 0;
  // No volume keeps data outside the partitions, so any drive may be absent.
  bool is_all_data_redundant = false;
  // The sizes that the drives have had, in ascending order. The last is the present one.
  std::vector<uint64_t> drive_sizes;
  DriveMask unused_drives;  // They have failed, and no data depends on them for long.
  std::array<uint32_t, drive_count> device_indexes{};  // Each is below drive_count.
  // Raising one gives up what the drive holds. Its bay is formatted when it is next taken into use.
  std::array<uint32_t, drive_count> incarnations{};

  // Returns the number of devices with any of `drives` in use.
  uint32_t count_devices(DriveMask drives) const;
  // Returns whether the drive would add no device to `drives`.
  bool shares_device(uint32_t drive_index, DriveMask drives) const {
    return count_devices(DriveMask(drives).set(drive_index)) == count_devices(drives);
  }

  bool operator==(const DriveUse&) const = default;
};

// Returns nullopt if `reservations` lacks the system volume, or that has no valid DriveUse.
std::optional<DriveUse> find_drive_use(const std::map<VolumeId, Reservation>& reservations);

}  // namespace dyad
