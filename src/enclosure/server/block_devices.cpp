#include "enclosure/server/block_devices.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "common/base/file_tree.h"
#include "common/base/log.h"
#include "enclosure/server/transfer_buffers.h"

namespace dyad::enclosure {
namespace {

struct DeviceSignature {
  std::array<char, 8> magic{'D', 'Y', 'A', 'D', 'D', 'E', 'V', '1'};
  uint64_t enclosure_id = 0;
  uint64_t is_formatting = 0;  // While it is 1, the drives have never been used.
  uint64_t drive_bytes = 0;
};

Status write_signature(const Medium& device, const DeviceSignature& signature) {
  AlignedPage page{};
  std::memcpy(page.bytes.data(), &signature, sizeof(signature));
  if (::pwrite(device.file.get(), &page, sizeof(page), 0) != sizeof(page) ||
      ::fdatasync(device.file.get()) != 0) {
    return make_errno_error("cannot write " + device.path);
  }
  return {};
}

std::optional<DeviceSignature> find_signature(const FileDescriptor& device) {
  AlignedPage page{};
  if (::pread(device.get(), &page, sizeof(page), 0) != sizeof(page)) {
    return std::nullopt;
  }
  Bytes input = page.bytes;
  const DeviceSignature signature = *take_struct<DeviceSignature>(input);
  return signature.magic == DeviceSignature().magic ? std::optional(signature) : std::nullopt;
}

bool is_formatting_interrupted(const Medium& device, uint64_t enclosure_id) {
  const std::optional<DeviceSignature> signature = find_signature(device.file);
  return signature && signature->enclosure_id == enclosure_id && signature->is_formatting == 1;
}

uint64_t get_device_bytes(const Medium& device) {
  return round_down(device.get_size(), device.block_bytes);
}

Status check_device_blank(const Medium& device, std::optional<uint64_t> enclosure_id) {
  AlignedBuffer buffer(device_area_bytes / page_bytes);
  const MutableBytes area = view_buffer(buffer, device_area_bytes);
  for (const uint64_t offset : {uint64_t{0}, get_device_bytes(device) - area.size()}) {
    if (::pread(device.file.get(), area.data(), area.size(), static_cast<off_t>(offset)) !=
        std::ssize(area)) {
      return make_errno_error("cannot read " + device.path);
    }
    Bytes input = area;
    const DeviceSignature signature = *take_struct<DeviceSignature>(input);
    if (offset == 0 && signature.magic == DeviceSignature().magic &&
        signature.enclosure_id == enclosure_id) {
      return {};
    }
    if (std::ranges::any_of(area, [](std::byte value) { return value != std::byte{0}; })) {
      return make_error(StatusCode::kAlreadyExists,
                        "{0} holds data{1}, which formatting never overwrites; 'blkdiscard "
                        "--zeroout --force {0}' destroys it",
                        device.path,
                        signature.magic == DeviceSignature().magic ? " of a Dyad array" : "");
    }
  }
  return {};
}

}  // namespace

std::optional<MediaIdentity> find_device_identity(const std::string& path) {
  const StatusOr<FileDescriptor> device = open_file(path, O_RDONLY);
  const auto signature = device.ok() ? find_signature(*device) : std::nullopt;
  return signature && signature->drive_bytes != 0
             ? std::optional(MediaIdentity{signature->enclosure_id, signature->drive_bytes})
             : std::nullopt;
}

Status record_device_identity(const Medium& device, const MediaIdentity& identity) {
  const std::optional<DeviceSignature> signature = find_signature(device.file);
  return signature && signature->is_formatting == 0 &&
                 signature->drive_bytes == identity.drive_bytes
             ? Status()
             : write_signature(device, {.enclosure_id = identity.enclosure_id,
                                        .drive_bytes = identity.drive_bytes});
}

StatusOr<bool> is_blank_replacement(const Medium& device, uint64_t enclosure_id) {
  const std::optional<DeviceSignature> signature = find_signature(device.file);
  if (signature && signature->enclosure_id == enclosure_id) {
    return signature->is_formatting == 1;
  }
  RETURN_IF_ERROR(check_device_blank(device, std::nullopt));
  return true;
}

Status validate_device_paths(const std::vector<std::string>& paths) {
  if (paths.empty() || paths.size() > drive_count) {
    return make_input_error("drive_devices has {} entries, expected 1 to {}", paths.size(),
                            drive_count);
  }
  std::set<std::string> canonical_paths;
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(const std::string canonical_path, get_canonical_path(path));
    if (!canonical_paths.insert(canonical_path).second) {
      return make_input_error("drive_devices lists {} twice", canonical_path);
    }
  }
  return {};
}

StatusOr<BlockDevices> BlockDevices::open(const std::vector<std::string>& paths) {
  RETURN_IF_ERROR(validate_device_paths(paths));
  BlockDevices result;
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(result.devices_.emplace_back(), Medium::open(path, /*is_device=*/true));
  }
  return result;
}

StatusOr<uint64_t> BlockDevices::compute_drive_bytes() const {
  const Medium& smallest = **std::ranges::min_element(
      devices_, {}, [](const auto& device) { return get_device_bytes(*device); });
  const uint64_t device_bytes = get_device_bytes(smallest);
  const uint64_t min_bytes = get_geometry(mib).get_formatted_bytes();
  if (device_bytes < min_bytes) {
    return make_input_error("{} has {} bytes, expected at least {}", smallest.path, device_bytes,
                            min_bytes);
  }
  return round_down((device_bytes - device_area_bytes) / get_geometry(mib).get_drives_per_medium(),
                    mib) -
         device_area_bytes;
}

Status BlockDevices::check_blank(uint64_t enclosure_id) const {
  for (const auto& device : devices_) {
    RETURN_IF_ERROR(check_device_blank(*device, enclosure_id));
  }
  return {};
}

Status BlockDevices::format(const MediaIdentity& identity) const {
  for (size_t device_index = 0; device_index < devices_.size(); ++device_index) {
    RETURN_IF_ERROR(format_device(device_index, identity, {}));
  }
  return {};
}

Status BlockDevices::format_blank_devices(const MediaIdentity& identity,
                                          std::span<const DriveRange> invalid_sectors) const {
  for (size_t device_index = 0; device_index < devices_.size(); ++device_index) {
    const Medium& device = *devices_[device_index];
    if (is_formatting_interrupted(device, identity.enclosure_id) ||
        check_device_blank(device, std::nullopt).ok()) {
      RETURN_IF_ERROR(format_device(device_index, identity, invalid_sectors));
    }
  }
  return {};
}

Status BlockDevices::format_device(size_t device_index, const MediaIdentity& identity,
                                   std::span<const DriveRange> invalid_sectors) const {
  const std::shared_ptr<Medium>& device = devices_[device_index];
  const MediaGeometry geometry = get_geometry(identity.drive_bytes);
  const uint64_t end_offset = geometry.get_formatted_bytes();
  if (get_device_bytes(*device) < end_offset) {
    return make_input_error("{} has {} bytes, expected at least {}", device->path,
                            get_device_bytes(*device), end_offset);
  }
  RETURN_IF_ERROR(
      write_signature(*device, {.enclosure_id = identity.enclosure_id, .is_formatting = 1}));
  log_info("zeroing {} bytes of {}", end_offset, device->path);
  RETURN_IF_ERROR(zero_blocks(*device, device_area_bytes, end_offset - device_area_bytes));
  for (size_t drive_index = device_index; drive_index < drive_count;
       drive_index += devices_.size()) {
    RETURN_IF_ERROR(
        DriveFile::format(device, geometry.get_start_offset(static_cast<uint32_t>(drive_index)),
                          identity, static_cast<uint32_t>(drive_index), invalid_sectors));
  }
  return record_device_identity(*device, identity);
}

StatusOr<std::unique_ptr<DriveFile>> BlockDevices::open_drive(const MediaIdentity& identity,
                                                              uint32_t drive_index) const {
  const std::shared_ptr<Medium>& device = devices_[drive_index % devices_.size()];
  if (is_formatting_interrupted(*device, identity.enclosure_id)) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "the formatting of {} was interrupted: repeat 'dyad-enclosure --accept-data-loss'",
        device->path);
  }
  return DriveFile::open(device, get_geometry(identity.drive_bytes).get_start_offset(drive_index),
                         identity, drive_index);
}

}  // namespace dyad::enclosure
