// The space of every volume and snapshot, as the partitions' holders last measured it.
//
// A family keeps its figures while its partition changes hands, so they may be some seconds old.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "controller/store/format/family_usage.h"

namespace dyad {

class SpaceTable {
 public:
  using Families = absl::btree_map<FamilyId, std::shared_ptr<const FamilyUsage>>;

  explicit SpaceTable(Families families = {});

  const Families& get_families() const { return families_; }
  // These return null unless it has been measured. A volume is only after its first write.
  const FamilyUsage* find_family(FamilyId family_id) const;
  const VolumeUsage* find_volume(VolumeId volume_id) const;
  const VersionUsage* find_version(FamilyId family_id, VersionId version_id) const;

  uint64_t get_stored_bytes() const { return stored_bytes_; }
  uint64_t get_snapshot_bytes() const { return snapshot_bytes_; }

 private:
  Families families_;
  absl::btree_map<VolumeId, const VolumeUsage*> volumes_;
  uint64_t stored_bytes_ = 0;
  uint64_t snapshot_bytes_ = 0;
};

}  // namespace dyad
