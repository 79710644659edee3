#include <nlohmann/json.hpp>

#include "api/access_control.h"
#include "api/documents.h"
#include "api/health.h"
#include "api/routes.h"
#include "config/host_authentication.h"
#include "config/host_edits.h"
#include "config/node_config.h"
#include "config/volume_edits.h"
#include "host_reservations/state.h"
#include "provision/credentials.h"

namespace dyad::api {
namespace {

StatusOr<Json> handle_ping(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  return Json{{"reported_by", to_string(view.local_slot)},
              {"state", to_string(get_array_state(view))},
              {"token", context.get_token().name()},
              {"role", get_role_name(context.get_token())}};
}

StatusOr<Json> handle_get_status(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  return describe_array(view);
}

StatusOr<Json> handle_list_volumes(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  return Json{{"volumes", describe_volumes(view)}};
}

StatusOr<Json> handle_get_volume(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  ASSIGN_OR_RETURN(const wire::VolumeConfig* volume, find_volume(*view.config, name));
  return describe_volume(view, *volume);
}

StatusOr<Json> handle_create_volume(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"name", "size_bytes", "block_bytes", "owner"}));
  VolumeSpec spec;
  ASSIGN_OR_RETURN(spec.name, fields.get_value<std::string>("name"));
  ASSIGN_OR_RETURN(spec.size_bytes, fields.get_value<uint64_t>("size_bytes"));
  ASSIGN_OR_RETURN(spec.preferred_slot, fields.get_optional_slot("owner"));
  ASSIGN_OR_RETURN(const uint64_t block_bytes,
                   fields.get_value<uint64_t>("block_bytes", spec.block_bytes));
  RETURN_IF_ERROR(validate_volume_size(spec.size_bytes, block_bytes));
  spec.block_bytes = static_cast<uint32_t>(block_bytes);
  RETURN_IF_ERROR(context.update_config([spec](const ArrayView& view, wire::ArrayConfig& config) {
    return create_volume(config, view.drive_bytes, spec, fill_secure_random);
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

StatusOr<Json> handle_move_volume(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"owner"}));
  ASSIGN_OR_RETURN(const std::string owner, fields.get_value<std::string>("owner"));
  ASSIGN_OR_RETURN(const Slot slot, parse_slot(owner));
  RETURN_IF_ERROR(context.update_config([=](const ArrayView& view, wire::ArrayConfig& config) {
    RETURN_IF_ERROR(move_volume(config, name, slot));
    return check_move_target(view, slot);
  }));
  return handle_get_volume(context, name);
}

StatusOr<std::optional<uint64_t>> get_limit(const RequestFields& fields, const std::string& name) {
  // The two defaults agree only if the field is present.
  ASSIGN_OR_RETURN(const uint64_t value, fields.get_value<uint64_t>(name, 0));
  return value == *fields.get_value<uint64_t>(name, 1) ? std::optional(value) : std::nullopt;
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
  ASSIGN_OR_RETURN(const wire::VolumeConfig* volume, find_volume(*view.config, name));
  const HostReservations state = get_host_reservations(*volume);
  Json registrations = Json::array();
  for (const Registration& registration : state.registrations) {
    registrations.push_back(describe_registration(*view.config, registration));
  }
  return Json{{"type", type_names.at(static_cast<size_t>(state.type))},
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

StatusOr<Json> handle_set_resync_priority(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"priority"}));
  ASSIGN_OR_RETURN(const std::string priority, fields.get_value<std::string>("priority"));
  RETURN_IF_ERROR(context.update_config([priority](const ArrayView&, wire::ArrayConfig& config) {
    return set_resync_priority(config, priority);
  }));
  return Json{{"priority", priority}};
}

// delete_volume itself refuses a volume that a host maps by name.
Status check_no_host_uses_all_volumes(const ArrayView& view, const std::string& volume_name) {
  for (const wire::HostConfig& host : view.config->hosts()) {
    const auto has_path = [&](const ControllerView& controller) {
      return controller.online && std::ranges::count(controller.report.host_paths(), host.id(),
                                                     &wire::HostPath::host_id) > 0;
    };
    if (host.maps_all_volumes() && std::ranges::any_of(view.controllers, has_path)) {
      return make_error(StatusCode::kFailedPrecondition,
                        "host '{}' is connected to volume '{}': unmap it first, or use --force",
                        host.name(), volume_name);
    }
  }
  return {};
}

StatusOr<Json> handle_delete_volume(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"force"}));
  ASSIGN_OR_RETURN(const bool force, fields.get_value<bool>("force", false));
  RETURN_IF_ERROR(context.update_config([=](const ArrayView& view, wire::ArrayConfig& config) {
    RETURN_IF_ERROR(delete_volume(config, name, force));
    return force ? Status() : check_no_host_uses_all_volumes(view, name);
  }));
  return Json{{"name", name}, {"deleted", true}};
}

StatusOr<Json> handle_list_hosts(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  Json hosts = Json::array();
  for (const wire::HostConfig& host : view.config->hosts()) {
    hosts.push_back(describe_host(view, host));
  }
  return Json{{"hosts", std::move(hosts)}};
}

StatusOr<Json> handle_get_host(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  ASSIGN_OR_RETURN(const wire::HostConfig* host, find_host(*view.config, name));
  return describe_host(view, *host);
}

StatusOr<VolumeSelection> get_volume_selection(const RequestFields& fields) {
  using Names = std::vector<std::string>;
  VolumeSelection selection;
  ASSIGN_OR_RETURN(selection.names, fields.get_value<Names>("volumes", Names()));
  ASSIGN_OR_RETURN(selection.all, fields.get_value<bool>("all_volumes", false));
  return selection;
}

StatusOr<Json> handle_add_host(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"name", "nqn", "iqn", "volumes", "all_volumes"}));
  HostSpec spec;
  ASSIGN_OR_RETURN(spec.name, fields.get_value<std::string>("name"));
  ASSIGN_OR_RETURN(spec.nqn, fields.get_value<std::string>("nqn", ""));
  ASSIGN_OR_RETURN(spec.iqn, fields.get_value<std::string>("iqn", ""));
  ASSIGN_OR_RETURN(spec.volumes, get_volume_selection(fields));
  RETURN_IF_ERROR(context.update_config(
      [spec](const ArrayView&, wire::ArrayConfig& config) { return add_host(config, spec); }));
  return handle_get_host(context, spec.name);
}

// `edit_mappings` is map_volumes or unmap_volumes.
template <auto edit_mappings>
StatusOr<Json> handle_mapping_change(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"volumes", "all_volumes"}));
  ASSIGN_OR_RETURN(const VolumeSelection selection, get_volume_selection(fields));
  if (selection.names.empty() != selection.all) {
    return make_input_error("expected either volume names or --all");
  }
  RETURN_IF_ERROR(context.update_config([=](const ArrayView&, wire::ArrayConfig& config) {
    return edit_mappings(config, name, selection);
  }));
  return handle_get_host(context, name);
}

StatusOr<Json> handle_set_iqn(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"iqn"}));
  ASSIGN_OR_RETURN(const std::string iqn, fields.get_value<std::string>("iqn"));
  RETURN_IF_ERROR(context.update_config([=](const ArrayView&, wire::ArrayConfig& config) {
    return set_host_iqn(config, name, iqn);
  }));
  return handle_get_host(context, name);
}

StatusOr<ChapSpec> get_chap_spec(const RequestFields& fields, const std::string& prefix) {
  ChapSpec spec;
  ASSIGN_OR_RETURN(spec.user, fields.get_value<std::string>(prefix + "user", ""));
  ASSIGN_OR_RETURN(spec.secret, fields.get_value<std::string>(prefix + "secret", ""));
  return spec;
}

StatusOr<Json> handle_set_chap(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"user", "secret", "mutual_user", "mutual_secret"}));
  ASSIGN_OR_RETURN(const ChapSpec chap, get_chap_spec(fields, ""));
  ASSIGN_OR_RETURN(const ChapSpec mutual_chap, get_chap_spec(fields, "mutual_"));
  RETURN_IF_ERROR(context.update_config([=](const ArrayView&, wire::ArrayConfig& config) {
    return set_host_chap(config, name, chap, mutual_chap);
  }));
  return handle_get_host(context, name);
}

StatusOr<Json> handle_set_dhchap(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"host_secret", "controller_secret"}));
  ASSIGN_OR_RETURN(const auto host_secret, fields.get_value<std::string>("host_secret", ""));
  ASSIGN_OR_RETURN(const auto controller_secret,
                   fields.get_value<std::string>("controller_secret", ""));
  RETURN_IF_ERROR(context.update_config([=](const ArrayView&, wire::ArrayConfig& config) {
    return set_host_dhchap(config, name, host_secret, controller_secret);
  }));
  return handle_get_host(context, name);
}

StatusOr<Json> handle_remove_host(RequestContext& context, const std::string& name) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(context.update_config(
      [name](const ArrayView&, wire::ArrayConfig& config) { return remove_host(config, name); }));
  return Json{{"name", name}, {"deleted", true}};
}

StatusOr<Json> handle_get_controller(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const Slot slot, parse_slot(name));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  return describe_controller(view, slot);
}

StatusOr<Json> handle_set_iscsi_portals(RequestContext& context, const std::string& name) {
  using Addresses = std::vector<std::string>;
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"listen", "advertised"}));
  ASSIGN_OR_RETURN(const Slot slot, parse_slot(name));
  ASSIGN_OR_RETURN(const Addresses listen, fields.get_value<Addresses>("listen"));
  ASSIGN_OR_RETURN(const Addresses advertised, fields.get_value<Addresses>("advertised", listen));
  if (advertised.size() != listen.size()) {
    return make_input_error("{} portals have {} advertised addresses", listen.size(),
                            advertised.size());
  }
  std::vector<PortSpec> ports(listen.size());
  for (size_t index = 0; index < ports.size(); ++index) {
    ASSIGN_OR_RETURN(ports[index].listen, parse_endpoint(listen[index]));
    ASSIGN_OR_RETURN(ports[index].advertised, parse_endpoint(advertised[index]));
  }
  RETURN_IF_ERROR(context.update_config([=](const ArrayView&, wire::ArrayConfig& config) {
    return set_iscsi_ports(config, slot, ports);
  }));
  return handle_get_controller(context, name);
}

StatusOr<Json> handle_drain_controller(RequestContext& context, const std::string& name) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  ASSIGN_OR_RETURN(const Slot slot, parse_slot(name));
  RETURN_IF_ERROR(context.update_config([slot](const ArrayView& view, wire::ArrayConfig& config) {
    RETURN_IF_ERROR(drain_controller(config, slot));
    return check_drain(view, slot);
  }));
  return handle_get_controller(context, name);
}

StatusOr<Json> handle_rejoin_controller(RequestContext& context, const std::string& name) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  ASSIGN_OR_RETURN(const Slot slot, parse_slot(name));
  RETURN_IF_ERROR(context.update_config([slot](const ArrayView&, wire::ArrayConfig& config) {
    rejoin_controller(config, slot);
    return Status();
  }));
  return handle_get_controller(context, name);
}

constexpr auto routes = std::to_array<Route>({
    {"GET", "/v1/ping", handle_ping},
    {"GET", "/v1/status", handle_get_status},
    {"GET", "/v1/volumes", handle_list_volumes},
    {"POST", "/v1/volumes", handle_create_volume},
    {"GET", "/v1/volumes/*", handle_get_volume},
    {"DELETE", "/v1/volumes/*", handle_delete_volume},
    {"POST", "/v1/volumes/*/resize", handle_resize_volume},
    {"POST", "/v1/volumes/*/move", handle_move_volume},
    {"POST", "/v1/volumes/*/limits", handle_limit_volume},
    {"GET", "/v1/volumes/*/reservations", handle_get_reservations},
    {"POST", "/v1/volumes/*/clear-reservations", handle_clear_reservations},
    {"POST", "/v1/resync-priority", handle_set_resync_priority},
    {"GET", "/v1/hosts", handle_list_hosts},
    {"POST", "/v1/hosts", handle_add_host},
    {"GET", "/v1/hosts/*", handle_get_host},
    {"DELETE", "/v1/hosts/*", handle_remove_host},
    {"POST", "/v1/hosts/*/iqn", handle_set_iqn},
    {"POST", "/v1/hosts/*/chap", handle_set_chap},
    {"POST", "/v1/hosts/*/dhchap", handle_set_dhchap},
    {"POST", "/v1/hosts/*/map", handle_mapping_change<map_volumes>},
    {"POST", "/v1/hosts/*/unmap", handle_mapping_change<unmap_volumes>},
    {"GET", "/v1/controllers/*", handle_get_controller},
    {"POST", "/v1/controllers/*/iscsi-portals", handle_set_iscsi_portals},
    {"POST", "/v1/controllers/*/drain", handle_drain_controller},
    {"POST", "/v1/controllers/*/rejoin", handle_rejoin_controller},
});

}  // namespace

std::span<const Route> get_array_routes() { return routes; }

}  // namespace dyad::api
