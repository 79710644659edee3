// A seeded random sequence of faults under a conflicting load, as a generated scenario.
#pragma once

#include "common/io/event_loop.h"
#include "lab/array/array_options.h"
#include "lab/scenario/report.h"

namespace dyad::scenario {

struct CampaignOptions {
  uint32_t cycle_count = 32;
  std::vector<std::string> kind_names;  // Empty selects every kind of cycle.
  uint32_t host_count = 3;
  uint32_t core_count = 1;
  uint32_t max_format_level = lab::ArrayOptions().max_format_level;
  bool lacks_battery = false;
  bool has_network_namespaces = false;
  IoBackend io_backend = IoBackend::automatic;
};

// Returns the text of a scenario file. A higher `cycle_count` only appends cycles.
StatusOr<std::string> generate_campaign_scenario(const CampaignOptions& options, uint64_t seed);

// Returns the count, the operations and the longest wait of each kind of cycle.
std::string format_cycle_summary(const Report& report);

}  // namespace dyad::scenario
