// The commands that need versions. Pass each to ControlPlane::update_versions. A deletion needs
// none, and is in common/config/snapshot_edits.h.
#pragma once

#include <functional>

#include "controller/control_plane/control_plane.h"
#include "controller/control_plane/version_source.h"

namespace dyad {

// As ArrayMutation.
using VersionMutation = Callback<Status(const ArrayView& view, wire::ArrayConfig& config,
                                        RecordEditor& records, VersionSource& versions)>;

VersionUpdate make_version_update(VersionMutation mutation);

VersionMutation make_snapshot_command(SnapshotSpec spec, std::vector<std::string> volume_names);
VersionMutation make_clone_command(CloneSpec spec, std::function<void(MutableBytes)> fill_random);
// It only begins the restore, which either controller then finishes. Without `volume_names`, it
// restores all the snapshot's volumes. `check_volume` may refuse one.
using VolumeCheck = Callback<Status(const ArrayView&, const wire::VolumeConfig&)>;
VersionMutation make_restore_command(std::string snapshot_name,
                                     std::vector<std::string> volume_names,
                                     VolumeCheck check_volume = nullptr);

// These two are for the controllers' own work. They fail with kAborted if it is no longer due.
// A period whose snapshot is refused is skipped, and the schedule records the cause.
VersionMutation make_scheduled_command(std::string schedule_name, int64_t unix_time_ms);
VersionMutation make_restore_completion(std::string undo_name, int64_t unix_time_ms);

}  // namespace dyad
