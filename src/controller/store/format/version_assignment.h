// What the control plane tells a partition about snapshots, clones and restores. The partition
// numbers the versions, and keeps their tree. See docs/store.md.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "common/base/ids.h"
#include "controller/store/format/map_entry.h"

namespace dyad {

// One attempt at a snapshot. It is never 0.
using AttemptId = uint64_t;

struct VolumeVersions {
  VolumeId volume_id = 0;
  FamilyId family_id = 0;
  // The snapshot from which the volume was cloned or last restored, or 0. It must be stored, and
  // retained in the state that precedes the clone or the restore.
  VersionId origin_version_id = 0;
  // When it rises, the volume continues from `origin_version_id`. Raise it only once a barrier that
  // was requested under `is_restoring` is stored, and publish no later barrier from before that.
  uint32_t restore_count = 0;
  bool is_restoring = false;  // The owner starts no request, but still appends barriers.
  // No attempt up to this one can still be published for the volume. It never falls.
  AttemptId settled_attempt_id = 0;

  bool operator==(const VolumeVersions&) const = default;
};

struct FamilyVersion {
  FamilyId family_id = 0;
  VersionId version_id = 0;

  auto operator<=>(const FamilyVersion&) const = default;
};

// All of it must be of the same generation as the volumes' assignments.
struct VersionAssignment {
  std::vector<VolumeVersions> volumes;  // Every volume of the partition, by ascending ID.
  // The published snapshots, ascending. Every other frozen version is deleted, once its attempt is
  // settled or its volume's epoch has ended. Without a value they are unknown, and no more versions
  // are deleted.
  std::optional<std::vector<FamilyVersion>> retained_versions;

  // Returns null if there is none.
  const VolumeVersions* find_volume(VolumeId volume_id) const {
    const auto volume =
        std::ranges::lower_bound(volumes, volume_id, {}, &VolumeVersions::volume_id);
    return volume != volumes.end() && volume->volume_id == volume_id ? &*volume : nullptr;
  }
  bool operator==(const VersionAssignment&) const = default;
};

}  // namespace dyad
