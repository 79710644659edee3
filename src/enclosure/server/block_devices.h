// Formats and opens the drives on 1 to drive_count block devices. drive_layout.h has their layout.
#pragma once

#include "enclosure/server/drive_file.h"

namespace dyad::enclosure {

// Fails unless `paths` has 1 to drive_count entries, which differ.
Status validate_device_paths(const std::vector<std::string>& paths);

// These two access the device's signature. One that release 1.3.0 formatted has no drive_bytes.
std::optional<MediaIdentity> find_device_identity(const std::string& path);
Status record_device_identity(const Medium& device, const MediaIdentity& identity);
// Returns false if the device has the signature of `enclosure_id`. Fails if it has other data.
StatusOr<bool> is_blank_replacement(const Medium& device, uint64_t enclosure_id);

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
  MediaGeometry get_geometry(uint64_t drive_bytes) const {
    return {drive_bytes, static_cast<uint32_t>(devices_.size())};
  }

  std::vector<std::shared_ptr<Medium>> devices_;
};

}  // namespace dyad::enclosure
