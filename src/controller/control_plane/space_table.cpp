#include "controller/control_plane/space_table.h"

#include <algorithm>

namespace dyad {

SpaceTable::SpaceTable(Families families) : families_(std::move(families)) {
  for (const auto& [family_id, family] : families_) {
    stored_bytes_ += family->stored_bytes;
    snapshot_bytes_ += family->snapshot_bytes;
    for (const VolumeUsage& volume : family->volumes) {
      volumes_[volume.volume_id] = &volume;
    }
  }
}

const FamilyUsage* SpaceTable::find_family(FamilyId family_id) const {
  const auto family = families_.find(family_id);
  return family != families_.end() ? family->second.get() : nullptr;
}

const VolumeUsage* SpaceTable::find_volume(VolumeId volume_id) const {
  const auto volume = volumes_.find(volume_id);
  return volume != volumes_.end() ? volume->second : nullptr;
}

const VersionUsage* SpaceTable::find_version(FamilyId family_id, VersionId version_id) const {
  const FamilyUsage* family = find_family(family_id);
  if (family == nullptr) {
    return nullptr;
  }
  const auto version =
      std::ranges::lower_bound(family->versions, version_id, {}, &VersionUsage::version_id);
  return version != family->versions.end() && version->version_id == version_id ? &*version
                                                                                : nullptr;
}

}  // namespace dyad
