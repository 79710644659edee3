// The reference load, as a generated scenario.
#pragma once

#include <string>

#include "common/base/status.h"
#include "common/io/event_loop.h"
#include "lab/array/array_options.h"
#include "lab/scenario/benchmark_profile.h"
#include "lab/scenario/workloads.h"

namespace dyad::scenario {

constexpr std::string_view all_benchmark_events =
    "none,crash,hang,swap,cold-restart,drain,upgrade,rollback";

struct BenchmarkOptions {
  // Multiplies hosts, streams, volume size, cache size and drive rate. 1 is 150,000 op/s.
  double scale = 0.05;
  Profile profile = Profile::cached;
  // Of all hosts. It replaces the scale's, and sets the drive rate but not the data.
  std::optional<uint32_t> operations_per_second;
  // These two divide the same streams and bytes differently. By default the hosts follow the scale.
  uint32_t volume_count = 96;
  uint32_t host_count = 0;
  uint32_t cycle_count = 2;
  std::string events;                // The default is all of them.
  Duration event_duration = 2500ms;  // How long a controller stays away.
  // Replaces event_duration for that, and precedes each cold restart too.
  std::optional<Duration> solo_duration;
  // Of the load alone before each cycle, in which a nearly full pool restores its takeover reserve.
  std::optional<Duration> rest_duration;
  // So many drives fail just before each event, and are replaced after it.
  uint32_t failed_drive_count = 0;
  Workload workload{.name = "reference"};
  std::string firmware = "current";
  uint32_t max_format_level = lab::ArrayOptions().max_format_level;
  std::optional<uint64_t> drive_bytes;  // The defaults of these two follow the profile.
  std::optional<uint64_t> map_cache_bytes;
  bool has_uniform_writes = false;
  bool has_dedicated_cpus = true;
  bool fills_cache = true;
  uint32_t core_count = 1;
  bool uses_linux_defaults = false;
  bool lacks_battery = false;
  bool has_network_namespaces = false;
  IoBackend io_backend = IoBackend::automatic;
  std::vector<std::string> controller_settings;
  std::string data_directory = "/dev/shm";

  // Returns at least 1.
  uint64_t apply_scale(uint64_t value) const;
  uint64_t get_cache_bytes() const;
  bool has_store() const;
};

// Returns the text of a scenario file.
StatusOr<std::string> generate_benchmark_scenario(const BenchmarkOptions& options);

}  // namespace dyad::scenario
