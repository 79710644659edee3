#include "controller/management/upgrade/format_converter.h"

#include "common/config/feature_use.h"
#include "common/config/volume_edits.h"
#include "common/format/features.h"
#include "controller/control_plane/lost_blocks.h"

namespace dyad::upgrade {
namespace {

Status check_lost_blocks(const ArrayView& view, uint32_t level) {
  const std::string description = describe_lost_blocks(view);
  if (description.empty() || has_feature(level, Feature::page_checksums)) {
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "{}; format level {} would return them as data, so overwrite or discard them",
                    description, level);
}

class FirmwareConverter final : public FormatConverter {
 public:
  bool is_ready_for_level(const ArrayView& view, uint32_t level) const override {
    return view.record_format_level <= level;
  }

  Status convert_config(const ArrayView& view, wire::ArrayConfig& config,
                        uint32_t level) const override {
    RETURN_IF_ERROR(check_lost_blocks(view, level));
    RETURN_IF_ERROR(convert_volumes_to_level(config, view.drive_bytes, level));
    return convert_config_to_level(config, level);
  }
};

}  // namespace

Status check_conversion(const ArrayView& view, const FormatConverter* converter, uint32_t level) {
  wire::ArrayConfig config = *view.config;
  return converter != nullptr ? converter->convert_config(view, config, level) : Status();
}

const FormatConverter& get_firmware_converter() {
  static const FirmwareConverter converter;
  return converter;
}

}  // namespace dyad::upgrade
