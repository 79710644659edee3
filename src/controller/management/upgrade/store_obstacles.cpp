#include "controller/management/upgrade/store_obstacles.h"

#include <set>

#include "common/base/units.h"
#include "common/config/parity.h"
#include "controller/control_plane/drive_health.h"

namespace dyad::upgrade {
namespace {

std::optional<uint64_t> find_written_bytes(const ArrayView& view,
                                           const wire::VolumeConfig& volume) {
  for (const ControllerView& controller : view.controllers) {
    const wire::ConversionReport& report = controller.report.conversion();
    const auto& volume_ids = report.measured_volume_ids();
    const auto index = std::ranges::find(volume_ids, volume.id()) - volume_ids.begin();
    if (controller.online && index < std::min(volume_ids.size(), report.written_bytes_size())) {
      return report.written_bytes(static_cast<int>(index));
    }
  }
  return find_used_bytes(view, volume);
}

bool awaits_measurement(const ArrayView& view) {
  return is_conversion_space_scarce(*view.config, view.drive_bytes) &&
         std::ranges::any_of(view.config->volumes(), [&](const wire::VolumeConfig& volume) {
           return !is_served_from_store(volume) && !volume.metadata_extents().empty() &&
                  !find_written_bytes(view, volume);
         });
}

// `config` has a store, and otherwise the volumes of `view`.
Obstacles check_space(const ArrayView& view, const wire::ArrayConfig& config,
                      ConversionDirection direction) {
  const uint64_t missing_bytes = compute_missing_bytes(config, measure_data_usage(view), direction);
  if (missing_bytes == 0) {
    return {};
  }
  if (direction == ConversionDirection::to_store && awaits_measurement(view)) {
    return {{"measurement_pending", "the volumes' written data has yet to be measured",
             "try again in a minute"}};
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

// Only drive files have a file system.
StoreSpec choose_store_spec(const ArrayView& view) {
  const std::vector<uint32_t> device_indexes = list_device_indexes(get_drive_inventory(view));
  const bool has_block_devices = view.enclosure.space.total_bytes == 0 && !device_indexes.empty();
  return build_store_spec(view.drive_bytes,
                          has_block_devices ? std::ranges::max(device_indexes) + 1 : 0);
}

uint64_t estimate_uncopied_bytes(const ArrayView& view, const wire::VolumeConfig& volume) {
  const uint64_t written_bytes =
      std::min(find_written_bytes(view, volume).value_or(UINT64_MAX), volume.size_bytes());
  const auto state = view.volumes.find(volume.id());
  const uint64_t cursor = state != view.volumes.end() ? state->second.conversion_cursor : 0;
  const uint64_t page_count = divide_round_up(volume.size_bytes(), page_bytes);
  const double uncopied_share = static_cast<double>(subtract_saturating(page_count, cursor)) /
                                static_cast<double>(page_count);
  return static_cast<uint64_t>(uncopied_share * static_cast<double>(written_bytes));
}

DataUsage measure_data_usage(const ArrayView& view) {
  DataUsage usage;
  for (const ControllerView& controller : view.controllers) {
    usage.store_bytes += controller.online ? controller.report.store().used_bytes() : 0;
  }
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    if (!is_served_from_store(volume)) {
      usage.uncopied_bytes[volume.id()] = estimate_uncopied_bytes(view, volume);
    }
  }
  return usage;
}

Obstacles check_store_activation(const ArrayView& view, wire::ArrayConfig config, StoreSpec spec) {
  Obstacles obstacles = check_conversion_drives(view);
  const bool is_overcommitment_accepted =
      std::exchange(spec.allows_overcommitment, true) || config.accepts_overcommitment();
  const std::set devices(spec.device_indexes.begin(), spec.device_indexes.end());
  if (const Status status = check_parity_possible(get_parity_count(config), devices.size());
      !devices.empty() && !status.ok()) {
    obstacles.push_back({"too_few_devices", std::string(get_message(status)),
                         "choose that only if the devices protect the data"});
    return obstacles;
  }
  if (const Status status = activate_store(config, spec); !status.ok()) {
    const bool lacks_space = absl::IsResourceExhausted(status);
    obstacles.push_back({lacks_space ? "data_does_not_fit" : "conversion_refused",
                         std::string(get_message(status)),
                         lacks_space ? "delete a volume" : "correct that first"});
    return obstacles;
  }
  std::ranges::move(check_space(view, config, ConversionDirection::to_store),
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
  return check_space(view, *view.config, direction);
}

Obstacles check_volumes_converted_back(const ArrayView& view) {
  const auto volume_count = std::ranges::count_if(view.config->volumes(), has_family);
  if (volume_count == 0) {
    return {};
  }
  Obstacles obstacles = check_conversion_space(view, ConversionDirection::to_home);
  if (obstacles.empty()) {
    obstacles.push_back(
        {"volume_conversion_pending",
         fmt::format("{} volume(s) have yet to be converted back to format level 3", volume_count),
         "wait for it: `dyad status` shows its ETA"});
  }
  return obstacles;
}

}  // namespace dyad::upgrade
