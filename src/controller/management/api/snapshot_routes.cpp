// Snapshots, clones and schedules. See docs/snapshots.md.
#include <nlohmann/json.hpp>

#include "common/base/units.h"
#include "common/config/credentials.h"
#include "common/config/luns.h"
#include "common/config/schedule_edits.h"
#include "common/config/volume_edits.h"
#include "controller/control_plane/snapshot_commands.h"
#include "controller/management/api/documents.h"
#include "controller/management/api/host_guard.h"
#include "controller/management/api/routes.h"
#include "controller/management/api/snapshot_documents.h"

namespace dyad::api {
namespace {

using VolumeNames = std::vector<std::string>;

// A page of the list ends with the snapshot that reaches this many volumes.
constexpr uint32_t max_listed_member_count = 4096;

StatusOr<Json> handle_list_snapshots(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"from_id", "latest", "max_volumes"}));
  ASSIGN_OR_RETURN(uint64_t from_id, fields.get_number_parameter("from_id", 0));
  ASSIGN_OR_RETURN(const uint64_t latest_count, fields.get_number_parameter("latest", 0));
  ASSIGN_OR_RETURN(const uint64_t max_member_count,
                   fields.get_number_parameter("max_volumes", UINT64_MAX));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const std::vector<uint64_t> latest_ids = list_latest_snapshot_ids(
      *view.records, static_cast<uint32_t>(std::min<uint64_t>(latest_count, UINT32_MAX)));
  from_id = std::max(from_id, latest_ids.empty() ? 0 : latest_ids.back());

  const SnapshotDescriber describer(view, max_member_count);
  Json snapshots = Json::array();
  Json next_id;
  size_t member_count = 0;
  for (const uint64_t id : list_snapshot_ids(*view.records, from_id, max_listed_member_count + 1)) {
    if (std::max(member_count, snapshots.size()) >= max_listed_member_count) {
      next_id = id;
      break;
    }
    ASSIGN_OR_RETURN(const wire::Snapshot snapshot, load_snapshot(*view.records, id));
    snapshots.push_back(describer.describe_snapshot(snapshot));
    member_count += snapshots.back().at("volumes").size();
  }
  return Json{{"snapshots", std::move(snapshots)}, {"next_id", std::move(next_id)}};
}

StatusOr<Json> handle_list_volume_snapshots(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  ASSIGN_OR_RETURN(const wire::VolumeConfig* volume, find_volume(*view.config, name));
  const SnapshotDescriber describer(view);
  Json snapshots = Json::array();
  for (const uint64_t id : list_volume_snapshot_ids(*view.records, volume->id())) {
    ASSIGN_OR_RETURN(const wire::Snapshot snapshot, load_snapshot(*view.records, id));
    snapshots.push_back(describer.describe_snapshot(snapshot, volume->id()));
  }
  return Json{{"snapshots", std::move(snapshots)}, {"next_id", nullptr}};
}

StatusOr<Json> handle_get_snapshot(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const StatusOr<wire::Snapshot> snapshot = find_snapshot(*view.records, name);
  return snapshot.ok() ? SnapshotDescriber(view).describe_snapshot(*snapshot)
                       : context.describe_missing_object(name, snapshot.status());
}

StatusOr<Json> handle_create_snapshot(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"name", "volumes", "retention_seconds", "locked"}));
  SnapshotSpec spec{.unix_time_ms = get_unix_time_ms()};
  ASSIGN_OR_RETURN(spec.name, fields.get_value<std::string>("name"));
  ASSIGN_OR_RETURN(VolumeNames volume_names, fields.get_value<VolumeNames>("volumes"));
  ASSIGN_OR_RETURN(spec.is_locked, fields.get_value<bool>("locked", false));
  ASSIGN_OR_RETURN(spec.retention_s, fields.get_optional_value<uint64_t>("retention_seconds"));
  RETURN_IF_ERROR(context.update_versions(
      make_version_update(make_snapshot_command(spec, std::move(volume_names)))));
  return handle_get_snapshot(context, spec.name);
}

StatusOr<Json> handle_delete_snapshot(RequestContext& context, const std::string& name) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(context.update_array(
      [name](const ArrayView&, wire::ArrayConfig& config, RecordEditor& records) {
        return delete_snapshot(config, records, name);
      }));
  return Json{{"name", name}, {"deleted", true}};
}

StatusOr<Json> handle_restore_snapshot(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"volumes", "force"}));
  ASSIGN_OR_RETURN(const VolumeNames volume_names,
                   fields.get_value<VolumeNames>("volumes", VolumeNames()));
  ASSIGN_OR_RETURN(const bool force, fields.get_value<bool>("force", false));
  RETURN_IF_ERROR(context.update_versions(make_version_update(make_restore_command(
      name, volume_names, force ? VolumeCheck() : VolumeCheck(check_no_host_connected)))));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  return describe_last_restore(view, name, volume_names);
}

StatusOr<Json> handle_clone_volume(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"name", "snapshot", "read_only", "force"}));
  CloneSpec spec{.source_name = name};
  ASSIGN_OR_RETURN(spec.name, fields.get_value<std::string>("name"));
  ASSIGN_OR_RETURN(spec.snapshot_name, fields.get_value<std::string>("snapshot", ""));
  ASSIGN_OR_RETURN(spec.is_read_only, fields.get_value<bool>("read_only", false));
  ASSIGN_OR_RETURN(const bool force, fields.get_value<bool>("force", false));
  RETURN_IF_ERROR(context.update_versions(
      make_version_update([force, clone = make_clone_command(spec, fill_secure_random)](
                              const ArrayView& view, wire::ArrayConfig& config,
                              RecordEditor& records, VersionSource& versions) mutable -> Status {
        RETURN_IF_ERROR(clone(view, config, records, versions));
        return force ? Status() : check_no_address_reuse(*view.config, config);
      })));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const StatusOr<const wire::VolumeConfig*> volume = find_volume(*view.config, spec.name);
  return volume.ok() ? describe_volume(view, **volume)
                     : context.describe_missing_object(spec.name, volume.status());
}

StatusOr<Json> handle_list_schedules(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  Json schedules = Json::array();
  for (const wire::ScheduleConfig& schedule : view.config->store().schedules()) {
    schedules.push_back(describe_schedule(view, schedule));
  }
  return Json{{"schedules", std::move(schedules)}};
}

StatusOr<Json> handle_create_schedule(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(
      const RequestFields fields,
      context.read_fields({"name", "volumes", "interval_seconds", "retention_seconds", "locked"}));
  ScheduleSpec spec;
  ASSIGN_OR_RETURN(spec.name, fields.get_value<std::string>("name"));
  ASSIGN_OR_RETURN(spec.volume_names, fields.get_value<VolumeNames>("volumes"));
  ASSIGN_OR_RETURN(spec.interval_s, fields.get_value<uint64_t>("interval_seconds"));
  ASSIGN_OR_RETURN(spec.retention_s, fields.get_value<uint64_t>("retention_seconds"));
  ASSIGN_OR_RETURN(spec.is_locked, fields.get_value<bool>("locked", false));
  RETURN_IF_ERROR(context.update_config([spec](const ArrayView&, wire::ArrayConfig& config) {
    return create_schedule(config, spec);
  }));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const StatusOr<const wire::ScheduleConfig*> schedule = find_schedule(*view.config, spec.name);
  return schedule.ok() ? describe_schedule(view, **schedule)
                       : context.describe_missing_object(spec.name, schedule.status());
}

StatusOr<Json> handle_delete_schedule(RequestContext& context, const std::string& name) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(context.update_config([name](const ArrayView&, wire::ArrayConfig& config) {
    return delete_schedule(config, name);
  }));
  return Json{{"name", name}, {"deleted", true}};
}

constexpr auto snapshot_routes = std::to_array<Route>({
    {"GET", "/v1/snapshots", handle_list_snapshots},
    {"POST", "/v1/snapshots", handle_create_snapshot},
    {"GET", "/v1/snapshots/*", handle_get_snapshot},
    {"DELETE", "/v1/snapshots/*", handle_delete_snapshot},
    {"POST", "/v1/snapshots/*/restore", handle_restore_snapshot},
    {"GET", "/v1/volumes/*/snapshots", handle_list_volume_snapshots},
    {"POST", "/v1/volumes/*/clone", handle_clone_volume},
    {"GET", "/v1/schedules", handle_list_schedules},
    {"POST", "/v1/schedules", handle_create_schedule},
    {"DELETE", "/v1/schedules/*", handle_delete_schedule},
});

}  // namespace

std::span<const Route> get_snapshot_routes() { return snapshot_routes; }

}  // namespace dyad::api
