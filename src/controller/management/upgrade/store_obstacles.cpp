#include "controller/management/upgrade/store_obstacles.h"

#include "common/base/units.h"
#include "common/protocol/drive_use.h"
#include "controller/control_plane/drive_health.h"

namespace dyad::upgrade {
namespace {

Obstacles describe_missing_space(uint64_t missing_bytes, ConversionDirection direction) {
  if (missing_bytes == 0) {
    return {};
  }
  const std::string missing_size = format_size(round_up(missing_bytes, mib));
  if (direction == ConversionDirection::to_store) {
    return {{"data_does_not_fit",
             fmt::format("the written data does not fit format level 4 beside the volumes that "
                         "await their conversion: {} of drive space is missing",
                         missing_size),
             "delete a volume, or discard unused blocks, for example with fstrim"}};
  }
  return {{"volumes_do_not_fit",
           fmt::format("format level 3 allocates each volume's whole size, beside the data that "
                       "awaits its conversion: {} of drive space is missing",
                       missing_size),
           "delete a volume, or discard unused blocks, for example with fstrim"}};
}

}  // namespace

// Only drive files have a file system, and only they grow for the copies of the enclosure's store.
StoreSpec choose_store_spec(const ArrayView& view) {
  const bool has_drive_files = view.enclosure.space.total_bytes != 0;
  return {.drive_bytes = subtract_saturating(
              view.drive_bytes, has_drive_files ? 0 : get_store_copy_area_bytes(view.drive_bytes)),
          .device_indexes = list_device_indexes(get_drive_inventory(view))};
}

DataUsage measure_data_usage(const ArrayView& view) {
  DataUsage usage;
  for (const ControllerView& controller : view.controllers) {
    usage.store_bytes += controller.online ? controller.report.store().used_bytes() : 0;
  }
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    if (!is_served_from_store(volume)) {
      usage.uncopied_bytes[volume.id()] =
          std::min(find_used_bytes(view, volume).value_or(UINT64_MAX), volume.size_bytes());
    }
  }
  return usage;
}

Obstacles check_store_activation(const ArrayView& view, wire::ArrayConfig config, StoreSpec spec) {
  Obstacles obstacles = check_conversion_drives(view);
  const bool is_overcommitment_accepted =
      std::exchange(spec.allows_overcommitment, true) || config.accepts_overcommitment();
  if (const Status status = activate_store(config, spec); !status.ok()) {
    const bool lacks_space = absl::IsResourceExhausted(status);
    obstacles.push_back({lacks_space ? "data_does_not_fit" : "conversion_refused",
                         std::string(get_message(status)),
                         lacks_space ? "delete a volume" : "correct that first"});
    return obstacles;
  }
  constexpr ConversionDirection direction = ConversionDirection::to_store;
  std::ranges::move(
      describe_missing_space(compute_missing_bytes(config, measure_data_usage(view), direction),
                             direction),
      std::back_inserter(obstacles));
  if (!is_overcommitment_accepted && sum_volume_bytes(config) > compute_usable_bytes(config)) {
    obstacles.push_back(
        {"overcommitment_needed",
         fmt::format("the volumes' sizes total {}, and format level 4 has a usable capacity of {}",
                     format_size(sum_volume_bytes(config)),
                     format_size(compute_usable_bytes(config))),
         "accept that with `dyad pool set --overcommit on`, or delete a volume"});
  }
  return obstacles;
}

Obstacles check_conversion_drives(const ArrayView& view) {
  Obstacles obstacles = find_drive_faults(view);
  std::erase_if(obstacles, [](const Obstacle& fault) {
    return fault.code != "drive_failed" && fault.code != "drive_unresponsive";
  });
  return obstacles;
}

Obstacles check_conversion_space(const ArrayView& view, ConversionDirection direction) {
  return describe_missing_space(
      compute_missing_bytes(*view.config, measure_data_usage(view), direction), direction);
}

}  // namespace dyad::upgrade
