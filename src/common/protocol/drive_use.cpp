#include "common/protocol/drive_use.h"

#include <algorithm>

#include "common/protocol/enclosure.pb.h"

namespace dyad {
namespace {

bool is_valid_drive_use(const wire::DriveUse& message) {
  const auto& sizes = message.drive_sizes();
  return message.drives_size() == drive_count && message.tolerated_device_count() < drive_count &&
         !sizes.empty() && std::ranges::is_sorted(sizes) &&
         std::ranges::all_of(
             message.drives(),
             [](const auto& drive) { return drive.device_index() < drive_count; });
}

}  // namespace

uint32_t DriveUse::count_devices(DriveMask drives) const {
  DriveMask devices;
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (drives[index] && !unused_drives[index]) {
      devices.set(device_indexes[index]);
    }
  }
  return static_cast<uint32_t>(devices.count());
}

std::optional<DriveUse> find_drive_use(const std::map<VolumeId, Reservation>& reservations) {
  const auto system_volume = reservations.find(system_volume_id);
  wire::DriveUseHolder holder;
  if (system_volume == reservations.end() || !holder.ParseFromString(system_volume->second.value) ||
      !is_valid_drive_use(holder.drive_use())) {
    return std::nullopt;
  }
  const wire::DriveUse& message = holder.drive_use();
  DriveUse use{.tolerated_device_count = message.tolerated_device_count(),
               .is_all_data_redundant = message.is_all_data_redundant(),
               .drive_sizes = {message.drive_sizes().begin(), message.drive_sizes().end()}};
  for (uint32_t index = 0; const wire::DriveUse::Drive& drive : message.drives()) {
    use.unused_drives[index] = drive.is_unused();
    use.device_indexes[index] = drive.device_index();
    use.incarnations[index++] = drive.incarnation();
  }
  return use;
}

}  // namespace dyad
