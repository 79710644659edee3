// The data of the benchmark: how large its volumes are, and what they hold at the first fault.
#pragma once

#include <optional>

#include "common/base/status.h"
#include "common/base/time.h"

namespace dyad::scenario {

struct BenchmarkOptions;

enum class Profile : uint8_t { cached, large, aged };
StatusOr<Profile> parse_profile(const std::string& name);
std::string_view to_string(Profile profile);

struct DataPlan {
  uint64_t volume_bytes = 0;
  uint64_t drive_bytes = 0;
  uint64_t map_cache_bytes = 0;
  bool has_prefill = true;
  uint32_t overwrite_pass_count = 0;
  Duration warmup_duration = 1s;
  bool has_unbounded_growth = false;  // The drive files can outgrow the machine.
};

// A drive size or a map cache size in `options` replaces that of the profile.
StatusOr<DataPlan> plan_data(const BenchmarkOptions& options);

}  // namespace dyad::scenario
