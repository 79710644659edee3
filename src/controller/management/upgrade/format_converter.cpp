#include "controller/management/upgrade/format_converter.h"

#include "common/config/feature_use.h"

namespace dyad::upgrade {
namespace {

class FirmwareConverter final : public FormatConverter {
 public:
  bool is_ready_for_level(const ArrayView& view, uint32_t level) const override {
    return view.record_format_level <= level;
  }

  Status convert_config(wire::ArrayConfig& config, uint32_t level) const override {
    return convert_config_to_level(config, level);
  }
};

}  // namespace

const FormatConverter& get_firmware_converter() {
  static const FirmwareConverter converter;
  return converter;
}

}  // namespace dyad::upgrade
