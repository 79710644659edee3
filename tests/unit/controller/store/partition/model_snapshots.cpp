// ModelArray in the roles of a volume's owner and of the control plane, for snapshots.
#include <gtest/gtest.h>

#include "controller/datapath/volume/record_builder.h"
#include "model_array.h"

namespace dyad {

VolumeVersions& ModelArray::get_versions(VolumeId volume_id) {
  return *std::ranges::find(assignment.versions.volumes, volume_id, &VolumeVersions::volume_id);
}

std::optional<ModelArray::Snapshot> ModelArray::freeze_version(Volume& volume) {
  VersionStore& store = *volume.store->get_version_store();
  StatusOr<std::optional<VersionId>> next_id;
  EXPECT_TRUE(fixture.run_until([&] {
    next_id = store.reserve_version();
    return !next_id.ok() || (next_id->has_value() && has_log_space(volume, 1));
  }));
  if (!next_id.value_or(std::nullopt)) {
    return std::nullopt;
  }
  const VersionId version_id = store.get_head_version().value();
  append_barrier(volume.log, volume.assignment.target.epoch, version_id, next_id->value());
  store.keep_version(++last_attempt_id_, version_id);
  commit_records(volume);
  EXPECT_TRUE(
      fixture.run_until([&] { return volume.log.get_commit_lsn() == volume.log.get_last_lsn(); }));
  return Snapshot{volume.log.get_volume_id(), *volume.assignment.store, version_id, volume.stamps};
}

void ModelArray::publish_snapshot(const Snapshot& snapshot) {
  std::vector<FamilyVersion>& retained = assignment.versions.retained_versions.value();
  const FamilyVersion version{snapshot.placement.family_id, snapshot.version_id};
  retained.insert(std::ranges::lower_bound(retained, version), version);
  get_versions(snapshot.volume_id).settled_attempt_id = last_attempt_id_;
  send_assignment();
}

ModelArray::Snapshot ModelArray::take_snapshot(Volume& volume) {
  const Snapshot snapshot = freeze_version(volume).value();
  publish_snapshot(snapshot);
  return snapshot;
}

void ModelArray::delete_snapshot(const Snapshot& snapshot) {
  std::erase(assignment.versions.retained_versions.value(),
             FamilyVersion{snapshot.placement.family_id, snapshot.version_id});
  send_assignment();
}

bool ModelArray::wait_until_stored(const Snapshot& snapshot) {
  VersionStore& store = *volumes.at(snapshot.volume_id).store->get_version_store();
  return fixture.run_until(
      [&] { return store.prepare_version(snapshot.version_id) == VersionState::stored; });
}

ModelArray::Volume& ModelArray::clone_snapshot(const Snapshot& snapshot) {
  return add_volume(snapshot.placement, snapshot.version_id, snapshot.stamps);
}

void ModelArray::restore_snapshot(Volume& volume, const Snapshot& snapshot) {
  VolumeVersions& versions = get_versions(volume.log.get_volume_id());
  versions.origin_version_id = snapshot.version_id;
  ++versions.restore_count;
  cancel_reads(volume);
  volume.stamps = snapshot.stamps;
  send_assignment();
}

bool ModelArray::verify_snapshot(const Snapshot& snapshot) {
  if (!wait_until_stored(snapshot)) {
    return false;
  }
  Volume& clone = clone_snapshot(snapshot);
  const ReadOutcome outcome = read(clone, {0, clone.stamps.size()});
  delete_volume(clone.log.get_volume_id());
  return outcome == ReadOutcome::ok;
}

}  // namespace dyad
