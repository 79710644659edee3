// The capacity and the traffic of the store, as the controllers' reports give them.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "common/config/store_edits.h"
#include "common/protocol/obstacle.h"
#include "controller/control_plane/pool_space.h"
#include "controller/management/api/request_fields.h"

namespace dyad::api {

// Below format level 4, the pool is the drives, and every volume counts as unconverted.
struct PoolStatus {
  uint64_t raw_bytes = 0;
  uint64_t usable_bytes = 0;
  uint64_t provisioned_bytes = 0;  // The volumes' sizes.
  PoolSpace space;
  uint64_t unconverted_bytes = 0;  // The sizes of the volumes outside the store.
  uint32_t tolerated_drive_failure_count = 0;
};

PoolStatus get_pool_status(const ArrayView& view);
// Returns what only the snapshots of the volume's family read, once that is measured.
std::optional<uint64_t> find_snapshot_bytes(const ArrayView& view,
                                            const wire::VolumeConfig& volume);
Json describe_pool(const ArrayView& view);
// Returns null unless a partition has yet to restore its protection.
Json describe_rebuild(const ArrayView& view);

constexpr std::array<std::string_view, 3> array_health_names{"ok", "degraded", "critical"};
// Returns one of array_health_names, for the controllers and the drives together.
std::string_view judge_health(const ArrayView& view);
void add_wait_warnings(const ArrayView& view, upgrade::Obstacles& warnings);
void add_pool_warnings(const ArrayView& view, upgrade::Obstacles& warnings);

// Returns the name of each DriveCause with its totals, or nothing below format level 4.
std::vector<std::pair<std::string_view, wire::DriveTrafficReport>> list_drive_traffic(
    const wire::ControllerReport& report);
Json describe_drive_traffic(const wire::ControllerReport& report);

}  // namespace dyad::api
