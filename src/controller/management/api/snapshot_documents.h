// The JSON documents of snapshots, schedules and deleted volumes. docs/openapi.yaml describes them.
#pragma once

#include "common/protocol/management.h"
#include "common/protocol/snapshot.pb.h"
#include "controller/control_plane/control_plane.h"

namespace dyad::api {

// Returns when the retention clock will read `time_us`, by this machine's clock.
Json describe_deadline(const ArrayView& view, uint64_t time_us);

class SnapshotDescriber {
 public:
  // `view` outlives it. It lists at most `max_member_count` volumes of a snapshot.
  explicit SnapshotDescriber(const ArrayView& view, uint64_t max_member_count = UINT64_MAX);

  // With `volume_id`, it lists only that member.
  Json describe_snapshot(const wire::Snapshot& snapshot, VolumeId volume_id = 0) const;

 private:
  void add_members(const wire::Snapshot& snapshot, VolumeId volume_id, Json& document) const;

  const ArrayView& view_;
  const uint64_t max_member_count_;
  std::map<VolumeId, const wire::VolumeConfig*> volumes_;  // The deleted ones too.
};

// Describes the latest restore of `snapshot_name`, to one of `volume_names` unless that is empty.
Json describe_last_restore(const ArrayView& view, const std::string& snapshot_name,
                           const std::vector<std::string>& volume_names);
Json describe_schedule(const ArrayView& view, const wire::ScheduleConfig& schedule);
Json describe_deleted_volume(const ArrayView& view, const wire::VolumeConfig& volume);

}  // namespace dyad::api
