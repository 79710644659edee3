#pragma once

#include "controller/failover/array_state.h"

namespace dyad {

// The stored formats that the array's state calls for. The planner and the assignments take them
// from here, and never from a format level.
struct FormatPlan {
  // Of new log records. A rollback lowers it from its announcement on, so that such records drain.
  uint32_t record_format_level = 1;
  bool allows_journaled_mode = false;
  bool allows_journal_pool = false;
  bool needs_data_measurement = false;  // See is_conversion_space_scarce.

  // Returns the mode of a volume whose two caches are in sync.
  VolumeMode get_paired_mode(bool do_both_have_batteries) const {
    return allows_journaled_mode && !do_both_have_batteries ? VolumeMode::journaled
                                                            : VolumeMode::mirrored;
  }
};

FormatPlan make_format_plan(const ArrayState& state);

}  // namespace dyad
