// The space that a family takes, by the published map. See docs/space.md.
#pragma once

#include <vector>

#include "common/base/ids.h"
#include "controller/store/format/map_entry.h"

namespace dyad {

struct VersionUsage {
  VersionId version_id = 0;
  uint64_t referenced_bytes = 0;  // Of the blocks that it maps, inherited ones included.
  // Of those that it reads and its child does not. It is 0 for the version of a volume.
  uint64_t used_bytes = 0;

  bool operator==(const VersionUsage&) const = default;
};

struct VolumeUsage {
  VolumeId volume_id = 0;
  uint64_t referenced_bytes = 0;

  bool operator==(const VolumeUsage&) const = default;
};

struct FamilyUsage {
  FamilyId family_id = 0;
  uint64_t stored_bytes = 0;           // Each block counts once, however many versions read it.
  uint64_t snapshot_bytes = 0;         // The part that only snapshots read.
  std::vector<VolumeUsage> volumes;    // Those that the root has.
  std::vector<VersionUsage> versions;  // The readable ones, ascending.

  bool operator==(const FamilyUsage&) const = default;
};

}  // namespace dyad
