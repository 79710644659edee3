#include "controller/control_plane/version_source.h"

#include <algorithm>

#include "common/base/check.h"
#include "controller/control_plane/control_plane.h"

namespace dyad {

StatusOr<SnapshotMembers> VersionSource::freeze_volumes(const ArrayView& view,
                                                        wire::ArrayConfig& config,
                                                        const VolumeList& volumes) {
  std::vector<Member> members;
  Need need;
  for (const wire::VolumeConfig* volume : volumes) {
    members.push_back({volume->id(), volume->restore_count(), is_restoring(*volume)});
    need.volume_ids.push_back(volume->id());
    need.settled_attempt_id = std::max(need.settled_attempt_id, volume->settled_attempt_id());
  }
  if (members != members_ || !attempt_ || attempt_->id <= need.settled_attempt_id ||
      !is_attempt_valid(view, volumes)) {
    members_ = std::move(members);
    need_ = std::move(need);
    attempt_.reset();
    // The owner can give the number of a version that it has voided to another.
    stored_versions_.clear();
    return make_error(StatusCode::kUnavailable, "the volumes have no barriers yet");
  }
  SnapshotMembers frozen(volumes.size());
  for (size_t index = 0; index < volumes.size(); ++index) {
    frozen[index].set_volume_id(volumes[index]->id());
    frozen[index].set_version_id(attempt_->version_ids[index]);
    frozen[index].set_size_bytes(volumes[index]->size_bytes());
    find_stored_volume(config, volumes[index]->id())->set_settled_attempt_id(attempt_->id);
  }
  return frozen;
}

// A new owner deletes the versions that its predecessor had frozen, unless they are published.
bool VersionSource::is_attempt_valid(const ArrayView& view, const VolumeList& volumes) const {
  DCHECK_EQ(attempt_->version_ids.size(), volumes.size());
  return std::ranges::equal(volumes, attempt_->epochs, {}, [&](const wire::VolumeConfig* volume) {
    return view.volumes.at(volume->id()).epoch;
  });
}

Status VersionSource::require_stored_versions(const SnapshotMembers& members) {
  Need need;
  for (const wire::SnapshotMember& member : members) {
    if (!stored_versions_.contains({member.volume_id(), member.version_id()})) {
      need.volume_ids.push_back(member.volume_id());
      need.version_ids.push_back(member.version_id());
    }
  }
  if (need.volume_ids.empty()) {
    return {};
  }
  need_ = std::move(need);
  return make_error(StatusCode::kUnavailable, "{}", destage_wait_message);
}

void VersionSource::record_stored_versions(const Need& need) {
  for (size_t index = 0; index < need.volume_ids.size(); ++index) {
    stored_versions_.emplace(need.volume_ids[index], need.version_ids[index]);
  }
}

}  // namespace dyad
