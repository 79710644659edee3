#include "controller/management/upgrade/format_converter.h"

#include "common/config/feature_use.h"
#include "common/config/volume_edits.h"
#include "common/format/features.h"
#include "common/format/versions.h"
#include "controller/management/upgrade/components.h"
#include "controller/management/upgrade/level_requirements.h"
#include "controller/management/upgrade/store_obstacles.h"

namespace dyad::upgrade {
namespace {

bool adds_store(const wire::ArrayConfig& config, uint32_t level) {
  return has_feature(level, Feature::store) && !config.has_store();
}

bool removes_store(const wire::ArrayConfig& config, uint32_t level) {
  return !has_feature(level, Feature::store) && config.has_store();
}

}  // namespace

bool FirmwareConverter::is_ready_for_level(const ArrayView& view, uint32_t level) const {
  return view.record_format_level <= level &&
         (!removes_store(*view.config, level) || view.config->store().families().empty());
}

Status FirmwareConverter::convert_config(const ArrayView& view, wire::ArrayConfig& config,
                                         uint32_t level) const {
  if (level < config.format_level() && level < min_rollback_format_level) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "this firmware cannot lower the format level from {} to {}, but release 1.3.0 can",
        config.format_level(), level);
  }
  RETURN_IF_ERROR(make_refusal(check_machines(view, level)));
  RETURN_IF_ERROR(make_refusal(find_obstacles(view, level)));
  RETURN_IF_ERROR(convert_volumes_to_level(config, view.drive_bytes, level));
  RETURN_IF_ERROR(check_features_unused(config, level));
  if (adds_store(config, level)) {
    return activate_store(config, store_spec_.value_or(choose_store_spec(view)));
  }
  // Until is_ready_for_level, the result is only a check.
  if (removes_store(config, level) && config.store().families().empty()) {
    remove_store(config);
  }
  return {};
}

Obstacles FirmwareConverter::find_obstacles(const ArrayView& view, uint32_t level) const {
  if (removes_store(*view.config, level)) {
    // A rollback that has begun waits for space instead, since freed blocks are counted late.
    return view.config->upgrade().step() == wire::UpgradeState::LOWER_FORMAT
               ? Obstacles()
               : check_conversion_space(view, ConversionDirection::to_home);
  }
  if (!adds_store(*view.config, level)) {
    return {};
  }
  wire::ArrayConfig config = *view.config;
  return convert_volumes_to_level(config, view.drive_bytes, level).ok()
             ? check_store_activation(view, std::move(config),
                                      store_spec_.value_or(choose_store_spec(view)))
             : Obstacles();
}

Status make_refusal(const Obstacles& obstacles) {
  std::string message;
  for (const Obstacle& obstacle : obstacles) {
    message +=
        fmt::format("{}{} ({})", message.empty() ? "" : "; ", obstacle.cause, obstacle.remedy);
  }
  return message.empty() ? Status() : Status(StatusCode::kFailedPrecondition, message);
}

Obstacles check_machines(const ArrayView& view, uint32_t level) {
  const FileSystemSpace& space = view.enclosure.space;
  return check_level_requirements(
      {.format_level = view.config->format_level(),
       .cache_bytes = view.config->cache_bytes(),
       .free_bytes = space.total_bytes != 0 ? std::optional(space.free_bytes) : std::nullopt,
       .has_enclosure_protocol_1 = view.enclosure.protocol_version == 1,
       .outdated_nodes = list_outdated_nodes(view)},
      level);
}

Status check_conversion(const ArrayView& view, const FormatConverter* converter, uint32_t level) {
  wire::ArrayConfig config = *view.config;
  return converter != nullptr ? converter->convert_config(view, config, level) : Status();
}

Obstacles list_conversion_obstacles(const ArrayView& view, const FormatConverter* converter,
                                    uint32_t level, Obstacle fallback) {
  Obstacles obstacles = converter != nullptr ? converter->find_obstacles(view, level) : Obstacles();
  if (const Status status = obstacles.empty() ? check_conversion(view, converter, level) : Status();
      !status.ok()) {
    fallback.cause = get_message(status);
    obstacles.push_back(std::move(fallback));
  }
  return obstacles;
}

const FormatConverter& get_firmware_converter() {
  static const FirmwareConverter converter;
  return converter;
}

}  // namespace dyad::upgrade
