// `dyad snapshot import`. Its state is in the configuration, so any request can go to either
// controller. See common/backup_stream/import_edits.h.
#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "common/backup_stream/import_edits.h"
#include "common/backup_stream/stream_reader.h"
#include "common/config/credentials.h"
#include "common/config/luns.h"
#include "common/config/volume_deletion.h"
#include "controller/control_plane/early_expiry.h"
#include "controller/control_plane/partition_loads.h"
#include "controller/control_plane/snapshot_commands.h"
#include "controller/management/api/host_guard.h"
#include "controller/management/api/routes.h"
#include "controller/management/api/volume_access.h"

namespace dyad::api {
namespace {

constexpr Duration lease_renewal_age = 15s;

StatusOr<backup::StreamHeader> get_stream_header(const RequestFields& fields) {
  ASSIGN_OR_RETURN(const std::string text, fields.get_value<std::string>("header"));
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) {
    return make_input_error("field 'header' is not base64");
  }
  return backup::decode_stream_header(view_bytes(bytes));
}

// `target` is null for a new volume.
Status check_import_allowed(const ArrayView& view, const wire::VolumeConfig* target, bool force) {
  RETURN_IF_ERROR(check_space_for_snapshot(view));
  return target != nullptr && !force ? check_no_host_connected(view, *target) : Status();
}

VersionMutation make_import_start(backup::ImportSpec spec, bool force) {
  return [spec = std::move(spec), force](const ArrayView& view, wire::ArrayConfig& config,
                                         RecordEditor&, VersionSource& versions) -> Status {
    ASSIGN_OR_RETURN(const wire::VolumeConfig* target, check_import(config, *view.records, spec));
    RETURN_IF_ERROR(check_import_allowed(view, target, force));
    SnapshotMembers origins;
    if (spec.header.is_incremental()) {
      origins = {backup::find_snapshot_contents(*view.records, *target, spec.header.base_content_id)
                     .value()
                     .member};
    } else if (target != nullptr) {
      ASSIGN_OR_RETURN(origins, versions.freeze_volumes(view, config, {target}));
    }
    RETURN_IF_ERROR(versions.require_stored_versions(origins));
    return begin_import(config, spec, origins.empty() ? std::nullopt : std::optional(origins[0]),
                        measure_partition_loads(view), fill_secure_random);
  };
}

VersionMutation make_import_completion(std::string name, bool force) {
  return [name = std::move(name), force](const ArrayView& view, wire::ArrayConfig& config,
                                         RecordEditor& records, VersionSource& versions) -> Status {
    ASSIGN_OR_RETURN(const wire::VolumeConfig* hidden, backup::find_import(config, name));
    ASSIGN_OR_RETURN(const wire::VolumeConfig* target,
                     backup::check_import_target(config, *view.records, *hidden));
    RETURN_IF_ERROR(check_import_allowed(view, target, force));
    if (!view.volumes.contains(hidden->id())) {
      return absl::UnavailableError("no controller serves the import's volume");
    }
    ASSIGN_OR_RETURN(const SnapshotMembers members,
                     versions.freeze_volumes(view, config, {hidden}));
    RETURN_IF_ERROR(versions.require_stored_versions(members));
    RETURN_IF_ERROR(backup::finish_import(config, records, name, members.front().version_id()));
    return force ? Status() : check_no_address_reuse(*view.config, config);
  };
}

StatusOr<Json> handle_begin_import(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"name", "volume", "header", "force"}));
  backup::ImportSpec spec;
  ASSIGN_OR_RETURN(spec.name, fields.get_value<std::string>("name"));
  ASSIGN_OR_RETURN(spec.volume_name, fields.get_value<std::string>("volume"));
  ASSIGN_OR_RETURN(spec.header, get_stream_header(fields));
  ASSIGN_OR_RETURN(const bool force, fields.get_value<bool>("force", false));
  context.set_audit_fields(
      fmt::format(" name={} volume={} source={}@{} force={}", spec.name, spec.volume_name,
                  backup::decode_stream_name(spec.header.volume_name),
                  backup::decode_stream_name(spec.header.snapshot_name), force));
  RETURN_IF_ERROR(context.update_versions(make_version_update(make_import_start(spec, force))));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  ASSIGN_OR_RETURN(const wire::VolumeConfig* hidden, backup::find_import(*view.config, spec.name));
  const auto served = view.volumes.find(hidden->id());
  return Json{{"name", spec.name},
              {"size_bytes", hidden->size_bytes()},
              {"is_new_volume", hidden->import_state().target_volume_id() == 0},
              {"owner", to_string(served != view.volumes.end() ? *served->second.owner : Slot::a)}};
}

// It is no change by the client, so it has no audit entry.
Status renew_lease_if_due(RequestContext& context, const ArrayView& view,
                          const wire::VolumeConfig& hidden) {
  const Duration remaining =
      1us * subtract_saturating(hidden.deletion().expiry_time_us(), view.retention_time_us);
  if (remaining > backup::import_lease_duration - lease_renewal_age) {
    return {};
  }
  return context.call_control_plane<Status>(
      [name = hidden.name()](ControlPlane& control_plane, Callback<void(Status)> on_done) {
        control_plane.update_config(
            [name](const ArrayView&, wire::ArrayConfig& config) {
              return backup::renew_import(config, name);
            },
            std::move(on_done));
      });
}

StatusOr<std::vector<VolumeOperation>> decode_writes(std::string& records,
                                                     const wire::VolumeConfig& hidden) {
  backup::RecordSequence sequence(
      {.block_bytes = hidden.block_bytes(), .size_bytes = hidden.size_bytes()});
  std::vector<VolumeOperation> writes;
  for (Bytes input = view_bytes(records); !input.empty();) {
    ASSIGN_OR_RETURN(const backup::Record record, backup::take_record(input));
    RETURN_IF_ERROR(sequence.add_record(record.header));
    if (const bool has_data = !record.payload.empty(); record.header.has_range()) {
      writes.push_back({has_data ? IoOperation::write : IoOperation::zero,
                        record.header.offset_bytes, record.header.length_bytes,
                        has_data ? const_cast<std::byte*>(record.payload.data()) : nullptr});
    }
  }
  return writes;
}

// Each range of the volume gets the same contents from every attempt, so no order matters.
StatusOr<Json> handle_import_data(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  ASSIGN_OR_RETURN(const wire::VolumeConfig* hidden, backup::find_import(*view.config, name));
  if (const wire::VolumeImport& state = hidden->import_state();
      state.target_volume_id() != 0 &&
      find_volume_by_id(*view.config, state.target_volume_id()) == nullptr) {
    return make_error(StatusCode::kFailedPrecondition, "volume '{}' was deleted during the import",
                      state.volume_name());
  }
  RETURN_IF_ERROR(renew_lease_if_due(context, view, *hidden));
  ASSIGN_OR_RETURN(VolumeAccess access, VolumeAccess::open(context, view, hidden->id()));
  const auto records = std::make_shared<std::string>();
  ASSIGN_OR_RETURN(*records, context.get_request().read_body(backup::max_chunk_bytes));
  ASSIGN_OR_RETURN(std::vector<VolumeOperation> writes, decode_writes(*records, *hidden));
  const size_t record_count = writes.size();
  RETURN_IF_ERROR(access.run_operations(std::move(writes), {}, records));
  return Json{{"record_count", record_count}};
}

// The fields identify the result for a retry, which finds no import.
StatusOr<Json> handle_finish_import(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"volume", "header", "force"}));
  ASSIGN_OR_RETURN(const std::string volume_name, fields.get_value<std::string>("volume"));
  ASSIGN_OR_RETURN(const backup::StreamHeader header, get_stream_header(fields));
  ASSIGN_OR_RETURN(const bool force, fields.get_value<bool>("force", false));
  context.set_audit_fields(fmt::format(" volume={} force={}", volume_name, force));
  RETURN_IF_ERROR(
      context.update_versions(make_version_update(make_import_completion(name, force))));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const wire::VolumeConfig* volume = find_volume(*view.config, volume_name).value_or(nullptr);
  const auto imported =
      volume != nullptr ? backup::find_snapshot_contents(*view.records, *volume, header.content_id)
                        : std::nullopt;
  if (!imported) {
    return Json{{"name", volume_name}, {"deleted", true}};
  }
  const wire::VolumeRestore& restore = volume->last_restore();
  const bool was_restored = restore.snapshot_name() == imported->snapshot.name();
  const auto base = backup::find_snapshot_contents(*view.records, *volume, header.base_content_id);
  return Json{{"volume", volume_name},
              {"snapshot", imported->snapshot.name()},
              {"base_snapshot", base ? Json(base->snapshot.name()) : Json()},
              {"undo_snapshot", was_restored ? Json(restore.undo_name()) : Json()}};
}

StatusOr<Json> handle_cancel_import(RequestContext& context, const std::string& name) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(
      context.update_config([name](const ArrayView&, wire::ArrayConfig& config) -> Status {
        ASSIGN_OR_RETURN(const wire::VolumeConfig* hidden, backup::find_import(config, name));
        erase_volume(config, hidden->id());
        return {};
      }));
  return Json{{"name", name}, {"deleted", true}};
}

StatusOr<Json> handle_list_imports(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  Json imports = Json::array();
  for (const wire::VolumeConfig& hidden : view.config->store().deleted_volumes()) {
    if (hidden.has_import_state()) {
      imports.push_back({{"name", hidden.name()}, {"volume", hidden.import_state().volume_name()}});
    }
  }
  return Json{{"imports", std::move(imports)}};
}

constexpr auto import_routes = std::to_array<Route>({
    {"GET", "/v1/imports", handle_list_imports},
    {"POST", "/v1/imports", handle_begin_import},
    {.method = "POST",
     .path_pattern = "/v1/imports/*/data",
     .handle = handle_import_data,
     .is_logged = false},
    {"POST", "/v1/imports/*/finish", handle_finish_import},
    {"DELETE", "/v1/imports/*", handle_cancel_import},
});

}  // namespace

std::span<const Route> get_import_routes() { return import_routes; }

}  // namespace dyad::api
