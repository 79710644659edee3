#include "controller/control_plane/snapshot_commands.h"

#include "common/config/schedule_edits.h"
#include "controller/control_plane/early_expiry.h"

namespace dyad {
namespace {

Status check_snapshot_possible(const ArrayView& view, const wire::ArrayConfig& config,
                               const SnapshotSpec& spec, const VolumeList& volumes) {
  RETURN_IF_ERROR(check_new_snapshot(config, *view.records, spec, volumes));
  return check_space_for_snapshot(view);
}

StatusOr<wire::SnapshotMember> find_clone_origin(const ArrayView& view, const CloneSpec& spec,
                                                 const wire::VolumeConfig& source) {
  ASSIGN_OR_RETURN(const wire::Snapshot snapshot, find_snapshot(*view.records, spec.snapshot_name));
  return find_snapshot_member(snapshot, source);
}

Status make_not_due_error() { return make_error(StatusCode::kAborted, "it is no longer due"); }

}  // namespace

VersionUpdate make_version_update(VersionMutation mutation) {
  auto versions = std::make_shared<VersionSource>();
  return {.versions = versions,
          .mutation = [versions, mutation = std::move(mutation)](const ArrayView& view,
                                                                 wire::ArrayConfig& config,
                                                                 RecordEditor& records) mutable {
            return mutation(view, config, records, *versions);
          }};
}

VersionMutation make_snapshot_command(SnapshotSpec spec, std::vector<std::string> volume_names) {
  return [spec = std::move(spec), volume_names = std::move(volume_names)](
             const ArrayView& view, wire::ArrayConfig& config, RecordEditor& records,
             VersionSource& versions) -> Status {
    ASSIGN_OR_RETURN(const VolumeList volumes, find_snapshot_volumes(config, volume_names));
    RETURN_IF_ERROR(check_snapshot_possible(view, config, spec, volumes));
    ASSIGN_OR_RETURN(const SnapshotMembers members, versions.freeze_volumes(view, config, volumes));
    add_snapshot(config, records, spec, members);
    return {};
  };
}

VersionMutation make_clone_command(CloneSpec spec, std::function<void(MutableBytes)> fill_random) {
  return [spec = std::move(spec), fill_random = std::move(fill_random)](
             const ArrayView& view, wire::ArrayConfig& config, RecordEditor& /*records*/,
             VersionSource& versions) -> Status {
    ASSIGN_OR_RETURN(const VolumeList sources, find_snapshot_volumes(config, {spec.source_name}));
    const wire::VolumeConfig& source = *sources.front();
    SnapshotMembers origins;
    if (!spec.snapshot_name.empty()) {
      ASSIGN_OR_RETURN(origins.emplace_back(), find_clone_origin(view, spec, source));
    }
    const uint64_t size_bytes = origins.empty() ? source.size_bytes() : origins[0].size_bytes();
    ASSIGN_OR_RETURN(const VolumeId volume_id, check_new_clone(config, spec, source, size_bytes));
    if (origins.empty()) {
      RETURN_IF_ERROR(check_not_restoring(source));
      ASSIGN_OR_RETURN(origins, versions.freeze_volumes(view, config, sources));
    }
    RETURN_IF_ERROR(versions.require_stored_versions(origins));
    add_clone(config, spec, volume_id, origins.front(), fill_random);
    return {};
  };
}

VersionMutation make_restore_command(std::string snapshot_name,
                                     std::vector<std::string> volume_names,
                                     VolumeCheck check_volume) {
  return [snapshot_name = std::move(snapshot_name), volume_names = std::move(volume_names),
          check_volume = std::move(check_volume)](const ArrayView& view, wire::ArrayConfig& config,
                                                  RecordEditor& /*records*/,
                                                  VersionSource& versions) mutable -> Status {
    ASSIGN_OR_RETURN(const wire::Snapshot snapshot, find_snapshot(*view.records, snapshot_name));
    ASSIGN_OR_RETURN(const SnapshotMembers members,
                     select_restored_members(config, snapshot, volume_names));
    VolumeList volumes;
    for (const wire::SnapshotMember& member : members) {
      volumes.push_back(find_volume_by_id(config, member.volume_id()));
      RETURN_IF_ERROR(check_volume ? check_volume(view, *volumes.back()) : Status());
    }
    // The volumes serve no I/O until the undo snapshot has its barriers. So a partition that has no
    // room for it must refuse now. These versions are never published.
    RETURN_IF_ERROR(versions.freeze_volumes(view, config, volumes).status());
    RETURN_IF_ERROR(versions.require_stored_versions(members));
    begin_restore(config, *view.records, snapshot_name, members);
    return {};
  };
}

VersionMutation make_scheduled_command(std::string schedule_name, int64_t unix_time_ms) {
  return [name = std::move(schedule_name), unix_time_ms](
             const ArrayView& view, wire::ArrayConfig& config, RecordEditor& records,
             VersionSource& versions) -> Status {
    const wire::ScheduleConfig* schedule = find_schedule(config, name).value_or(nullptr);
    if (schedule == nullptr || schedule->due_time_us() > config.store().retention_time_us()) {
      return make_not_due_error();
    }
    const uint64_t number =
        find_free_snapshot_number(config, *view.records, name, schedule->last_number() + 1);
    const SnapshotSpec spec{.name = format_numbered_name(name, number),
                            .kind = wire::Snapshot::SCHEDULED,
                            .retention_s = schedule->retention_s(),
                            .is_locked = schedule->is_locked(),
                            .unix_time_ms = unix_time_ms};
    const VolumeList volumes = list_scheduled_volumes(config, *schedule);
    Status status = check_snapshot_possible(view, config, spec, volumes);
    if (absl::IsUnavailable(status)) {
      return status;
    }
    if (!status.ok() || volumes.empty()) {
      advance_schedule(config, name, schedule->last_number(), get_message(status));
      return {};
    }
    ASSIGN_OR_RETURN(const SnapshotMembers members, versions.freeze_volumes(view, config, volumes));
    add_snapshot(config, records, spec, members);
    advance_schedule(config, name, number, "");
    return {};
  };
}

VersionMutation make_restore_completion(std::string undo_name, int64_t unix_time_ms) {
  return [undo_name = std::move(undo_name), unix_time_ms](
             const ArrayView& view, wire::ArrayConfig& config, RecordEditor& records,
             VersionSource& versions) -> Status {
    const VolumeList volumes = list_restoring_volumes(config, undo_name);
    if (volumes.empty()) {
      return make_not_due_error();
    }
    ASSIGN_OR_RETURN(const SnapshotMembers members, versions.freeze_volumes(view, config, volumes));
    RETURN_IF_ERROR(versions.require_stored_versions(members));
    finish_restore(config, records, undo_name, members, unix_time_ms);
    return {};
  };
}

}  // namespace dyad
