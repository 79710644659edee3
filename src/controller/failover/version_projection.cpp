#include "controller/failover/version_projection.h"

#include <algorithm>

#include "common/config/snapshot_rules.h"

namespace dyad {

namespace {

// It includes those that have no reservation yet, which only a new array has.
std::vector<const wire::VolumeConfig*> list_partition_volumes(const ArrayState& state,
                                                              PartitionId partition_id) {
  std::vector<const wire::VolumeConfig*> volumes;
  if (std::cmp_less(state.volumes.size(), count_stored_volumes(*state.config))) {
    volumes = list_stored_volumes(*state.config);
    std::erase_if(volumes, [&](const wire::VolumeConfig* volume) {
      return !has_family(*volume) || get_partition_id(*state.config, *volume) != partition_id;
    });
    return volumes;
  }
  for (const VolumeId volume_id : state.partitions.at(partition_id).volume_ids) {
    volumes.push_back(state.volumes.at(volume_id).config);
  }
  return volumes;
}

}  // namespace

VersionAssignment make_version_assignment(const ArrayState& state, PartitionId partition_id) {
  std::vector<VolumeVersions> volumes;
  std::vector<FamilyVersion> retained;
  for (const wire::VolumeConfig* volume : list_partition_volumes(state, partition_id)) {
    volumes.push_back({.volume_id = volume->id(),
                       .family_id = volume->family_id(),
                       .origin_version_id = volume->origin_version_id(),
                       .restore_count = volume->restore_count(),
                       .is_restoring = is_restoring(*volume),
                       .settled_attempt_id = volume->settled_attempt_id()});
    if (const auto entry = state.snapshot_versions->find(volume->id());
        entry != state.snapshot_versions->end()) {
      for (const VersionId version_id : *entry->second) {
        retained.push_back({volume->family_id(), version_id});
      }
    }
    // The snapshot can expire before the restore ends.
    if (is_restoring(*volume)) {
      retained.push_back({volume->family_id(), volume->last_restore().pending_version_id()});
    }
  }
  std::ranges::sort(volumes, {}, &VolumeVersions::volume_id);
  if (!std::ranges::is_sorted(retained)) {
    std::ranges::sort(retained);
  }
  retained.erase(std::unique(retained.begin(), retained.end()), retained.end());
  return {.volumes = std::move(volumes), .retained_versions = std::move(retained)};
}

}  // namespace dyad
