#include <nlohmann/json.hpp>

#include "common/config/credentials.h"
#include "common/config/node_config.h"
#include "common/config/volume_edits.h"
#include "common/reservations/state.h"
#include "controller/control_plane/partition_loads.h"
#include "controller/management/api/documents.h"
#include "controller/management/api/health.h"
#include "controller/management/api/pool.h"
#include "controller/management/api/routes.h"

namespace dyad::api {
namespace {

StatusOr<Json> handle_list_volumes(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  return Json{{"volumes", describe_volumes(view)}};
}

StatusOr<Json> handle_get_volume(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const StatusOr<const wire::VolumeConfig*> volume = find_volume(*view.config, name);
  if (!volume.ok()) {
    return context.describe_missing_object(name, volume.status());
  }
  return describe_volume(view, **volume);
}

StatusOr<Json> handle_create_volume(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"name", "size_bytes", "block_bytes", "owner", "force"}));
  VolumeSpec spec;
  ASSIGN_OR_RETURN(spec.name, fields.get_value<std::string>("name"));
  ASSIGN_OR_RETURN(spec.size_bytes, fields.get_value<uint64_t>("size_bytes"));
  ASSIGN_OR_RETURN(spec.preferred_slot, fields.get_optional_slot("owner"));
  ASSIGN_OR_RETURN(const uint64_t block_bytes,
                   fields.get_value<uint64_t>("block_bytes", spec.block_bytes));
  RETURN_IF_ERROR(validate_volume_size(spec.size_bytes, block_bytes));
  spec.block_bytes = static_cast<uint32_t>(block_bytes);
  RETURN_IF_ERROR(
      context.update_host_access(fields, [spec](const ArrayView& view, wire::ArrayConfig& config) {
        VolumeSpec measured_spec = spec;
        measured_spec.partition_loads = measure_partition_loads(view);
        return create_volume(config, view.drive_bytes, measured_spec, fill_secure_random);
      }));
  return handle_get_volume(context, spec.name);
}

StatusOr<Json> handle_resize_volume(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"size_bytes"}));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, fields.get_value<uint64_t>("size_bytes"));
  RETURN_IF_ERROR(context.update_config([=](const ArrayView& view, wire::ArrayConfig& config) {
    return resize_volume(config, view.drive_bytes, name, size_bytes);
  }));
  return handle_get_volume(context, name);
}

StatusOr<Json> handle_rename_volume(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"name"}));
  ASSIGN_OR_RETURN(const std::string new_name, fields.get_value<std::string>("name"));
  RETURN_IF_ERROR(context.update_config([=](const ArrayView&, wire::ArrayConfig& config) {
    return rename_volume(config, name, new_name);
  }));
  return handle_get_volume(context, new_name);
}

StatusOr<Json> handle_move_volume(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"owner"}));
  ASSIGN_OR_RETURN(const std::string owner, fields.get_value<std::string>("owner"));
  if (owner == "auto") {
    RETURN_IF_ERROR(context.update_config(
        [=](const ArrayView&, wire::ArrayConfig& config) { return unpin_volume(config, name); }));
    return handle_get_volume(context, name);
  }
  ASSIGN_OR_RETURN(const Slot slot, parse_slot(owner));
  RETURN_IF_ERROR(context.update_config([=](const ArrayView& view, wire::ArrayConfig& config) {
    RETURN_IF_ERROR(move_volume(config, name, slot));
    return check_move_target(view, slot);
  }));
  ASSIGN_OR_RETURN(Json document, handle_get_volume(context, name));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const StatusOr<const wire::VolumeConfig*> volume = find_volume(*view.config, name);
  if (volume.ok() && is_in_store(**volume)) {
    document["also_moved"] = list_volumes_moving_with(*view.config, **volume);
  }
  return document;
}

StatusOr<std::optional<uint64_t>> get_limit(const RequestFields& fields, const std::string& name) {
  std::optional<uint64_t> limit;
  if (fields.contains(name)) {
    ASSIGN_OR_RETURN(limit, fields.get_value<uint64_t>(name));
  }
  return limit;
}

StatusOr<Json> handle_limit_volume(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"max_iops", "max_bytes_per_second"}));
  VolumeLimitChange change;
  ASSIGN_OR_RETURN(change.operations_per_second, get_limit(fields, "max_iops"));
  ASSIGN_OR_RETURN(change.bytes_per_second, get_limit(fields, "max_bytes_per_second"));
  RETURN_IF_ERROR(context.update_config([=](const ArrayView&, wire::ArrayConfig& config) {
    return set_volume_limits(config, name, change);
  }));
  return handle_get_volume(context, name);
}

Json describe_registration(const wire::ArrayConfig& config, const Registration& registration) {
  Json host_name;  // It stays null if the host has been removed.
  for (const wire::HostConfig& host : config.hosts()) {
    if (host.id() == registration.initiator.host_id) {
      host_name = host.name();
    }
  }
  return {{"host", std::move(host_name)},
          {"protocol", registration.protocol == HostProtocol::nvme ? "nvme" : "iscsi"},
          {"key", fmt::format("{:#x}", registration.key)},
          {"holder", registration.is_holder}};
}

StatusOr<Json> handle_get_reservations(RequestContext& context, const std::string& name) {
  constexpr std::array type_names{"none",
                                  "write-exclusive",
                                  "exclusive-access",
                                  "write-exclusive-registrants-only",
                                  "exclusive-access-registrants-only",
                                  "write-exclusive-all-registrants",
                                  "exclusive-access-all-registrants"};
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const StatusOr<const wire::VolumeConfig*> volume = find_volume(*view.config, name);
  if (!volume.ok()) {
    return context.describe_missing_object(name, volume.status());
  }
  const HostReservations state = get_host_reservations(**volume);
  Json registrations = Json::array();
  for (const Registration& registration : state.registrations) {
    registrations.push_back(describe_registration(*view.config, registration));
  }
  Json reserving_host;
  for (const wire::HostConfig& host : view.config->hosts()) {
    if (state.unit_reservation && state.unit_reservation->host_id == host.id()) {
      reserving_host = host.name();
    }
  }
  return Json{{"type", type_names.at(static_cast<size_t>(state.type))},
              {"reserved_by", std::move(reserving_host)},
              {"generation", state.generation},
              {"registrations", std::move(registrations)}};
}

StatusOr<Json> handle_clear_reservations(RequestContext& context, const std::string& name) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(context.update_config([name](const ArrayView&, wire::ArrayConfig& config) {
    return clear_volume_reservations(config, name);
  }));
  return handle_get_reservations(context, name);
}

constexpr auto volume_routes = std::to_array<Route>({
    {"GET", "/v1/volumes", handle_list_volumes},
    {"POST", "/v1/volumes", handle_create_volume},
    {"GET", "/v1/volumes/*", handle_get_volume},
    {"POST", "/v1/volumes/*/resize", handle_resize_volume},
    {"POST", "/v1/volumes/*/rename", handle_rename_volume},
    {"POST", "/v1/volumes/*/move", handle_move_volume},
    {"POST", "/v1/volumes/*/limits", handle_limit_volume},
    {"GET", "/v1/volumes/*/reservations", handle_get_reservations},
    {"POST", "/v1/volumes/*/clear-reservations", handle_clear_reservations},
});

}  // namespace

std::span<const Route> get_volume_routes() { return volume_routes; }

}  // namespace dyad::api
