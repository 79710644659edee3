#include "controller/management/upgrade/format_converter.h"

#include "common/config/feature_use.h"
#include "common/config/volume_edits.h"
#include "common/format/versions.h"
#include "controller/management/upgrade/components.h"
#include "controller/management/upgrade/level_requirements.h"

namespace dyad::upgrade {
namespace {

class FirmwareConverter final : public FormatConverter {
 public:
  bool is_ready_for_level(const ArrayView& view, uint32_t level) const override {
    return view.record_format_level <= level;
  }

  Status convert_config(const ArrayView& view, wire::ArrayConfig& config,
                        uint32_t level) const override {
    if (level < config.format_level() && level < min_rollback_format_level) {
      return make_error(
          StatusCode::kFailedPrecondition,
          "this firmware cannot lower the format level from {} to {}, but release 1.3.0 can",
          config.format_level(), level);
    }
    RETURN_IF_ERROR(make_refusal(check_machines(view, level)));
    RETURN_IF_ERROR(convert_volumes_to_level(config, view.drive_bytes, level));
    return check_features_unused(config, level);
  }
};

}  // namespace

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

const FormatConverter& get_firmware_converter() {
  static const FirmwareConverter converter;
  return converter;
}

}  // namespace dyad::upgrade
