// RootSection::volumes: how far the root's map has each volume's log.
//
//   section: | AppliedVolumesHeader | AppliedVolume ... |     by ascending volume_id
//
// A volume is published before the map gets its first block, and removed only together with a map
// that has dropped its family. So every holder knows which families the map may have.
#pragma once

#include <map>
#include <string>

#include "common/base/ids.h"
#include "common/base/status.h"
#include "controller/store/format/partition_assignment.h"

namespace dyad {

struct AppliedVolumesHeader {
  static constexpr uint32_t current_version = 1;

  uint32_t version = current_version;
  uint32_t volume_count = 0;
  uint64_t reserved = 0;
};
static_assert(sizeof(AppliedVolumesHeader) == 16 && WireStruct<AppliedVolumesHeader>);

struct AppliedVolume {
  VolumeId volume_id = 0;
  // Of the volume. If a later epoch began at or below `lsn`, that LSN now names another record.
  Epoch epoch = 0;
  Lsn lsn = 0;  // The map has the effect of every record up to it that no later one has replaced.
  FamilyId family_id = 0;
  VersionId version_id = 0;  // The version that takes the records after `lsn`.

  bool operator==(const AppliedVolume&) const = default;
};
static_assert(sizeof(AppliedVolume) == 24 && WireStruct<AppliedVolume>);

using AppliedVolumes = std::map<VolumeId, AppliedVolume>;

constexpr size_t get_applied_volumes_bytes(size_t volume_count) {
  return sizeof(AppliedVolumesHeader) + volume_count * sizeof(AppliedVolume);
}

std::string encode_applied_volumes(const AppliedVolumes& volumes);
// An empty `section` is that of a new partition.
StatusOr<AppliedVolumes> decode_applied_volumes(Bytes section);
// Fails if `section` is malformed, or is that of a root from before one of `checkpoints`.
Status check_applied_volumes(Bytes section, std::span<const VolumeCheckpoint> checkpoints);

}  // namespace dyad
