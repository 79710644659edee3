// What an array with a store tells the enclosure about its drives. It is part of the system
// volume's value, so it changes atomically with the configuration.
#pragma once

#include <array>
#include <optional>

#include "common/format/drive_mask.h"
#include "common/format/reservation.h"

namespace dyad {

// The enclosure's copy of its store takes this much beside a drive file's sectors, or from the end
// of a drive on a block device.
constexpr uint64_t store_copy_area_bytes = 17 * mib;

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

  bool operator==(const DriveUse&) const = default;
};

// Returns nullopt if `reservations` lacks the system volume, or that has no valid DriveUse.
std::optional<DriveUse> find_drive_use(const std::map<VolumeId, Reservation>& reservations);

}  // namespace dyad
