// The shape of a simulated array. The defaults suit directed tests; a campaign varies every field.
#pragma once

#include <array>
#include <cstdlib>
#include <vector>

#include "common/base/ids.h"
#include "common/base/limits.h"
#include "common/config/store_edits.h"
#include "common/format/features.h"
#include "common/format/versions.h"
#include "controller/datapath/assignment/tuning.h"
#include "lab/initiator/initiator_options.h"
#include "sim/runtime/process.h"

namespace dyad::sim {

constexpr const char* array_secret = "the secret of a simulated array.";
constexpr const char* factory_version = "1.0.0";
// The level of a new array, and the one that an activation reaches.
constexpr uint32_t offered_format_level = 3;
constexpr uint32_t store_format_level = get_feature_level(Feature::store);
constexpr uint64_t simulated_drive_bytes = 16 * tib;
constexpr uint16_t enclosure_port = 7000;
constexpr uint16_t mirror_port = 7001;
constexpr uint16_t image_port = 7002;
constexpr uint16_t management_port = 7003;
constexpr std::array<uint16_t, 2> nvme_ports{4420, 4421};

inline std::string get_volume_name(VolumeId volume_id) { return "vol" + std::to_string(volume_id); }

inline std::string get_host_nqn(size_t host_index) {
  return "nqn.2025-01.example.dyad:host" + std::to_string(host_index);
}

struct EnclosureOptions {
  ProcessOptions process{.reactor_count = 2};
  Duration max_storage_delay = 1ms;   // Of a sync, a commit or a read that is not cached.
  uint32_t cached_read_percent = 50;  // Of reads, and of writes without FUA, that do not wait.
  uint64_t write_bytes_per_second = 0;
  uint64_t drive_bytes = simulated_drive_bytes;
  uint16_t max_protocol_version = enclosure_protocol_versions.max;
  // All drives share a disk that writes at this rate in order of arrival, whereas the cap above
  // lets foreground writes pass. 0: unlimited.
  uint64_t disk_bytes_per_second = 0;
};

struct ControllerNodeOptions {
  ProcessOptions process{.reactor_count = 3};  // Reactor 0 is the control reactor.
  Tuning tuning;
  bool battery_backed = true;
  // Each I/O reactor in turn counts as saturated, so host connections keep moving.
  bool moves_connections = false;
  Duration clock_offset = 1h;
  const std::chrono::seconds* unix_time = nullptr;  // Without it, no scrub starts by itself.
};

struct VolumeOptions {
  uint64_t size_bytes = 128 * kib;
  uint32_t block_bytes = sector_bytes;
  uint64_t unused_bytes = 0;  // A Workload uses only the rest, so a large volume stays sparse.
};

// Returns whether every array has format level 4, whatever its options say.
inline bool is_store_forced() { return std::getenv("DYAD_SIM_USE_STORE") != nullptr; }

// A store whose stripes, segments and roots cost about as much as a real one's. Tests of load use
// it.
inline StoreSpec make_wide_store() {
  return {.drive_bytes = 256 * mib,
          .geometry = StoreGeometry{.unit_bytes = 256 * kib,
                                    .max_fragment_bytes = 16 * kib,
                                    .region_unit_count = 8,
                                    .root_slot_bytes = 64 * kib},
          .allows_overcommitment = true};
}

struct ArrayOptions {
  uint64_t seed = 1;
  TraceLevel trace_level = TraceLevel::none;
  NetworkOptions network;
  EnclosureOptions enclosure;
  std::array<ControllerNodeOptions, 2> controllers;
  // Volume IDs count from 1. Odd ones prefer controller a.
  std::vector<VolumeOptions> volumes = std::vector<VolumeOptions>(4);
  // The array sets the NQNs and portals. Every host maps every volume.
  std::vector<host::InitiatorOptions> hosts = std::vector<host::InitiatorOptions>(2);
  uint64_t cache_bytes = 384 * kib;
  uint32_t shard_count = 2;
  uint32_t transfer_limit_bytes = 16 * kib;
  uint64_t journal_record_capacity = 256;
  Lsn initial_lsn = 0;
  uint64_t initial_generation = 1;
  uint32_t format_level = offered_format_level;  // The initial one.
  bool offers_store = false;                     // The firmware can activate `store`.
  // At store_format_level. Volumes may be sparse and much larger than the store.
  StoreSpec store{.drive_bytes = 16 * mib,
                  .geometry = StoreGeometry{.unit_bytes = 32 * kib,
                                            .max_fragment_bytes = 16 * kib,
                                            .region_unit_count = 2,
                                            .root_slot_bytes = 32 * kib,
                                            .data_width = 4},
                  .allows_overcommitment = true};
  // Further hosts, for a ClusterWorkload. If there are any, the last volume is theirs.
  uint32_t cluster_host_count = 0;
  // A command may exceed its pause limit by the allowance of WriteBacklog.
  bool allows_overload = false;

  bool has_store() const { return has_feature(format_level, Feature::store); }
};

}  // namespace dyad::sim
