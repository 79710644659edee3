#pragma once

#include "common/config/store_edits.h"
#include "common/protocol/obstacle.h"
#include "controller/control_plane/control_plane.h"

namespace dyad::upgrade {

// The data path's part in a change of the format level. Firmware that has one level needs none.
// It learns of a change from UpgradeState.pending_format_level, which may also be withdrawn.
class FormatConverter {
 public:
  virtual ~FormatConverter() = default;

  // Whether `level` may be persisted now. For a lower level, this controller must write only that
  // level's formats, and hold no others in its cache, journals and recovery records.
  virtual bool is_ready_for_level(const ArrayView& view, uint32_t level) const = 0;

  // Rewrites `config`, a copy of *view.config, for `level`, or names what prevents that.
  virtual Status convert_config(const ArrayView& view, wire::ArrayConfig& config,
                                uint32_t level) const = 0;

  // Returns what convert_config would refuse for `level`, where each cause has its own remedy.
  virtual Obstacles find_obstacles(const ArrayView& /*view*/, uint32_t /*level*/) const {
    return {};
  }
};

// The converter for the levels in common/format/features.h.
class FirmwareConverter final : public FormatConverter {
 public:
  // An activation creates `store_spec`, or by default the store that suits the drives.
  explicit FirmwareConverter(std::optional<StoreSpec> store_spec = std::nullopt)
      : store_spec_(std::move(store_spec)) {}

  bool is_ready_for_level(const ArrayView& view, uint32_t level) const override;
  Status convert_config(const ArrayView& view, wire::ArrayConfig& config,
                        uint32_t level) const override;
  Obstacles find_obstacles(const ArrayView& view, uint32_t level) const override;

 private:
  const std::optional<StoreSpec> store_spec_;
};

// Returns OK if `obstacles` is empty.
Status make_refusal(const Obstacles& obstacles);

// Applies level_requirements.h to `view`.
Obstacles check_machines(const ArrayView& view, uint32_t level);

// Names what prevents a change to `level`. `converter` may be null.
Status check_conversion(const ArrayView& view, const FormatConverter* converter, uint32_t level);

// The same as a list. `fallback` has the code and the remedy for a cause that has none of its own.
Obstacles list_conversion_obstacles(const ArrayView& view, const FormatConverter* converter,
                                    uint32_t level, Obstacle fallback);

// Returns the default FirmwareConverter.
const FormatConverter& get_firmware_converter();

}  // namespace dyad::upgrade
