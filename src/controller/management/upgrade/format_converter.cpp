#include "controller/management/upgrade/format_converter.h"

#include "common/base/units.h"
#include "common/config/feature_use.h"
#include "common/config/volume_edits.h"
#include "common/format/features.h"
#include "common/format/versions.h"

namespace dyad::upgrade {
namespace {

// In units of cache_bytes. The enclosure's reserve and the preallocation of each half of the pool
// take one each. The rest is for the pool's indexes, the checksums and the reserve's margin.
constexpr uint64_t activation_cache_multiple = 4;

// Checks the enclosure before the level rises to `level`.
Status check_enclosure(const ArrayView& view, uint32_t level) {
  const auto adds_feature = [&](Feature feature) {
    return has_feature(level, feature) && !has_feature(view.config->format_level(), feature);
  };
  if (adds_feature(Feature::enclosure_counters) && view.enclosure.protocol_version == 1) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "the enclosure runs release 1.2.0 or older, which cannot protect format level {}: install "
        "the new package on its machine, and restart dyad-enclosure",
        level);
  }
  const FileSystemSpace& space = view.enclosure.space;
  const uint64_t required_bytes = activation_cache_multiple * view.config->cache_bytes();
  if (adds_feature(Feature::journal_pool) && space.total_bytes != 0 &&
      space.free_bytes < required_bytes) {
    return make_error(StatusCode::kFailedPrecondition,
                      "format level {} needs {} on the drives' file system, for the journal pool "
                      "and the reserve, but {} is free",
                      level, format_size(required_bytes), format_size(space.free_bytes));
  }
  return {};
}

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
    RETURN_IF_ERROR(check_enclosure(view, level));
    RETURN_IF_ERROR(convert_volumes_to_level(config, view.drive_bytes, level));
    return check_features_unused(config, level);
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
