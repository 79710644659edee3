// RootSection::volumes: how far the root's map has each volume's log, and the families' trees.
//
//   section: | AppliedVolumesHeader | AppliedVolume ... | VersionChain ... |
//
// The volumes ascend by ID, and the chains by family and version.
//
// A volume is published before the map gets its first block, and a family's last one is removed
// only together with a map that has dropped the family. So every holder knows which families the
// map may have.
#pragma once

#include <map>
#include <string>

#include "common/base/ids.h"
#include "common/base/status.h"
#include "controller/store/format/partition_assignment.h"
#include "controller/store/map_format/version_tree.h"

namespace dyad {

struct AppliedVolumesHeader {
  static constexpr uint32_t current_version = 2;

  uint32_t version = current_version;
  uint32_t volume_count = 0;
  uint32_t chain_count = 0;
  VersionId lost_version_id = 0;
  std::array<uint64_t, 2> reserved{};
};
static_assert(sizeof(AppliedVolumesHeader) == 32 && WireStruct<AppliedVolumesHeader>);

struct AppliedVolume {
  VolumeId volume_id = 0;
  // Of the volume. If a later epoch began at or below `lsn`, that LSN now names another record.
  Epoch epoch = 0;
  Lsn lsn = 0;  // The map has the effect of every record up to it that no later one has replaced.
  FamilyId family_id = 0;
  VersionId version_id = 0;  // The version that takes the records after `lsn`.
  uint32_t restore_count = 0;
  uint32_t swept_version_count = 0;  // The family's deleted versions at its last sweep.

  bool operator==(const AppliedVolume&) const = default;
};
static_assert(sizeof(AppliedVolume) == 32 && WireStruct<AppliedVolume>);

using AppliedVolumes = std::map<VolumeId, AppliedVolume>;

struct VolumesSection {
  AppliedVolumes volumes;
  std::map<FamilyId, std::vector<VersionChain>> chains;  // See VersionTree::get_stored_chains.
  VersionId lost_version_id = 0;  // No lost page of the map has had a higher version.

  bool operator==(const VolumesSection&) const = default;
};

constexpr size_t get_volumes_section_bytes(size_t volume_count, size_t chain_count) {
  return sizeof(AppliedVolumesHeader) + volume_count * sizeof(AppliedVolume) +
         chain_count * sizeof(VersionChain);
}

std::string encode_volumes_section(const VolumesSection& contents);
// An empty `section` is that of a new partition.
StatusOr<VolumesSection> decode_volumes_section(Bytes section);
// Fails if `section` is malformed, or is that of a root from before one of `checkpoints`.
Status check_applied_volumes(Bytes section, std::span<const VolumeCheckpoint> checkpoints);

}  // namespace dyad
