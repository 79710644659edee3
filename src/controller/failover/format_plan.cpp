#include "controller/failover/format_plan.h"

#include "common/config/conversion_space.h"
#include "common/config/feature_use.h"

namespace dyad {

FormatPlan make_format_plan(const ArrayState& state) {
  const wire::ArrayConfig& config = *state.config;
  const uint32_t level = config.format_level();
  // A volume in the store has its journal there.
  const bool are_all_in_store =
      config.has_store() && std::ranges::all_of(config.volumes(), is_in_store);
  return {.record_format_level = get_usable_format_level(config),
          .allows_journaled_mode = has_feature(level, Feature::journaled_mode),
          .allows_journal_pool = has_feature(level, Feature::journal_pool) && !are_all_in_store,
          .needs_data_measurement = is_conversion_space_scarce(config, state.drive_bytes)};
}

}  // namespace dyad
