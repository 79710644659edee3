#pragma once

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
};

// Returns OK if `obstacles` is empty.
Status make_refusal(const Obstacles& obstacles);

// Applies level_requirements.h to `view`.
Obstacles check_machines(const ArrayView& view, uint32_t level);

// Names what prevents a change to `level`. `converter` may be null.
Status check_conversion(const ArrayView& view, const FormatConverter* converter, uint32_t level);

// Returns the converter for the levels in common/format/features.h.
const FormatConverter& get_firmware_converter();

}  // namespace dyad::upgrade
