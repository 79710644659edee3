// Places the drive_count drives on 1 to drive_count block devices. Drive N is on device
// N % device_count, so neighboring drives are on different devices. Each device has:
//
//   | signature, 1 MiB | drive | label, 1 MiB | drive | label, 1 MiB | ...
#pragma once

#include "enclosure/server/drive_file.h"

namespace dyad::enclosure {

class BlockDevices {
 public:
  static StatusOr<BlockDevices> open(const std::vector<std::string>& paths);

  // Returns the largest drive size that fits every device.
  StatusOr<uint64_t> compute_drive_bytes() const;
  // Fails with kAlreadyExists if the first or last MiB of a device is not zero, unless it has the
  // signature of `enclosure_id`. Partition tables, file systems, LVM and md all have data there.
  Status check_blank(uint64_t enclosure_id) const;
  // Zeroes the drives, and writes the signatures and labels.
  Status format(const MediaIdentity& identity) const;
  // Does that only for the devices that are blank, or whose formatting was interrupted. See
  // DriveFile::format for `invalid_sectors`.
  Status format_blank_devices(const MediaIdentity& identity,
                              std::span<const DriveRange> invalid_sectors) const;

  StatusOr<std::unique_ptr<DriveFile>> open_drive(const MediaIdentity& identity,
                                                  uint32_t drive_index) const;

 private:
  Status format_device(size_t device_index, const MediaIdentity& identity,
                       std::span<const DriveRange> invalid_sectors) const;
  uint64_t get_drives_per_device() const { return divide_round_up(drive_count, devices_.size()); }

  std::vector<std::shared_ptr<Medium>> devices_;
};

}  // namespace dyad::enclosure
