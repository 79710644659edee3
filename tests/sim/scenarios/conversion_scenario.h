// An array that goes from format level 3 to the store and back, under verified load.
#pragma once

#include "sim/scenarios/scenario.h"

namespace dyad::sim {

struct ConversionScenario : Scenario {
  using Scenario::Scenario;

  Status complete_command(const CommandResult& result) {
    RETURN_IF_ERROR(administrator.wait_for_result(result));
    return array.wait_until_settled();
  }

  Status install_store_firmware() {
    return complete_command(administrator.start_upgrade(store_version));
  }

  uint32_t get_format_level() const { return array.get_stored_config().format_level(); }
};

}  // namespace dyad::sim
