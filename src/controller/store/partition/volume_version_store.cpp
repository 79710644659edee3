#include "controller/store/partition/volume_version_store.h"

namespace dyad {

bool VolumeVersionStore::is_restoring() const {
  const VolumeVersions* volume = catalog_.find_assigned_volume(get_volume_id());
  return volume != nullptr && volume->is_restoring;
}

std::optional<VersionId> VolumeVersionStore::get_head_version() const {
  return is_open_ ? std::optional(volume_.find_version(UINT64_MAX)) : std::nullopt;
}

bool VolumeVersionStore::lacks_barrier() const {
  return is_open_ && catalog_.find_last_retained_version(get_volume_id()) >= *get_head_version();
}

StatusOr<std::optional<VersionId>> VolumeVersionStore::reserve_version() {
  if (!is_open_) {
    return std::nullopt;
  }
  return catalog_.reserve_version(
      get_volume_id(),
      std::max(*get_head_version(), catalog_.find_last_retained_version(get_volume_id())));
}

VersionState VolumeVersionStore::prepare_version(VersionId version_id) {
  const FamilyId family_id = volume_.placement.family_id;
  if (!is_open_ || lacks_barrier()) {
    return VersionState::pending;
  }
  if (version_id < first_version_id || catalog_.is_deleted(family_id, version_id)) {
    return VersionState::absent;
  }
  // The root precedes the marker, without which a new holder might choose an earlier root. And
  // a restore needs the log to have freed the records that it has released.
  Lsn barrier_lsn = 0;
  for (const RecordDescriptor& barrier : volume_.log.get_barriers()) {
    barrier_lsn = barrier.get_frozen_version() <= version_id ? barrier.lsn : barrier_lsn;
  }
  if (barrier_lsn != 0) {
    urgent_lsn_ = std::max(urgent_lsn_, barrier_lsn);
    return VersionState::pending;
  }
  return catalog_.is_open_version(family_id, version_id) ? VersionState::absent
                                                         : VersionState::stored;
}

}  // namespace dyad
