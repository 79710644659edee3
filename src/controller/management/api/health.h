// Pure judgments about a view of the array.
#pragma once

#include <string>

#include "controller/control_plane/control_plane.h"

namespace dyad::api {

// Both are empty while the array is redundant.
struct Diagnosis {
  std::string cause;
  std::string remedy;
};

// Without the enclosure or in a shutdown, all I/O waits.
bool can_serve_io(const ArrayView& view);
// An array that cannot serve I/O is offline, whatever the modes of its volumes.
RedundancyState get_array_state(const ArrayView& view);
Diagnosis diagnose_array(const ArrayView& view);
// Returns what keeps acknowledged writes through a power loss of all machines: "battery", "journal"
// or "none".
std::string_view get_power_loss_protection(const ArrayView& view);

// Returns an empty report for an offline controller, whose last one does not describe the present.
const wire::ControllerReport& get_live_report(const ArrayView& view, Slot slot);
// Returns the port of a path that `serving_slot` reports, or null if `config` lacks it.
const wire::PortConfig* find_port(const wire::ArrayConfig& config, Slot serving_slot,
                                  const wire::HostPath& path);
size_t count_host_paths(const ArrayView& view, Slot slot, HostId host_id);
bool is_host_connected(const ArrayView& view, HostId host_id);
// Returns false for a silent iSCSI session, unless all of its host's sessions are silent.
bool is_usable_path(const ArrayView& view, const wire::HostPath& path);
// Returns the names of the hosts whose usable NVMe paths, or iSCSI paths, all lead to `slot`.
std::vector<std::string> list_dependent_hosts(const ArrayView& view, Slot slot);
uint64_t get_allocated_bytes(const wire::ArrayConfig& config);

// A volume that has no reservation yet is offline.
const VolumeView& get_volume_view(const ArrayView& view, VolumeId volume_id);

// Counts the volumes that are offline because their dirty data is in a cache that is absent.
size_t count_volumes_without_cache(const ArrayView& view);

// The volume has an owner, and each controller that presents it to hosts knows which.
bool is_volume_served(const ArrayView& view, VolumeId volume_id);

// Fails unless `slot` can own volumes now or after its resync.
Status check_move_target(const ArrayView& view, Slot slot);

// Fails unless the partner can serve every volume.
Status check_drain(const ArrayView& view, Slot slot);
// Fails if a new drain of `slot` would take a host's last path.
Status check_no_dependent_hosts(const ArrayView& view, Slot slot);

// The drain has completed: pulling the controller would leave no data with a single copy.
bool is_safe_to_remove(const ArrayView& view, Slot slot);

}  // namespace dyad::api
