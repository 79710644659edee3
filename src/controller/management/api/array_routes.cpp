#include <nlohmann/json.hpp>

#include "common/config/array_config.h"
#include "common/config/node_config.h"
#include "common/config/parity.h"
#include "controller/management/api/access_control.h"
#include "controller/management/api/documents.h"
#include "controller/management/api/health.h"
#include "controller/management/api/pool.h"
#include "controller/management/api/routes.h"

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

StatusOr<Json> handle_get_controller(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const Slot slot, parse_slot(name));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  return describe_controller(view, slot);
}

StatusOr<Json> handle_set_iscsi_portals(RequestContext& context, const std::string& name) {
  using Addresses = std::vector<std::string>;
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"listen", "advertised", "force"}));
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
  RETURN_IF_ERROR(
      context.update_host_access(fields, [=](const ArrayView&, wire::ArrayConfig& config) {
        return set_iscsi_ports(config, slot, ports);
      }));
  return handle_get_controller(context, name);
}

StatusOr<Json> handle_drain_controller(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"force"}));
  ASSIGN_OR_RETURN(const bool force, fields.get_value<bool>("force", false));
  ASSIGN_OR_RETURN(const Slot slot, parse_slot(name));
  RETURN_IF_ERROR(context.update_config([=](const ArrayView& view, wire::ArrayConfig& config) {
    RETURN_IF_ERROR(drain_controller(config, slot));
    RETURN_IF_ERROR(check_drain(view, slot));
    return force ? Status() : check_no_dependent_hosts(view, slot);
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

StatusOr<Json> handle_set_resync_priority(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"priority"}));
  ASSIGN_OR_RETURN(const std::string priority, fields.get_value<std::string>("priority"));
  RETURN_IF_ERROR(context.update_config([priority](const ArrayView&, wire::ArrayConfig& config) {
    return set_resync_priority(config, priority);
  }));
  return Json{{"priority", priority}};
}

StatusOr<Json> handle_get_pool(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  return describe_pool(view);
}

StatusOr<Json> handle_set_pool(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"overcommit", "parity"}));
  ASSIGN_OR_RETURN(const auto parity_count, fields.get_optional_value<uint64_t>("parity"));
  ASSIGN_OR_RETURN(const auto is_allowed, fields.get_optional_value<bool>("overcommit"));
  if (!parity_count && !is_allowed) {
    return make_input_error("expected the field 'overcommit' or 'parity'");
  }
  RETURN_IF_ERROR(context.update_config([=](const ArrayView&, wire::ArrayConfig& config) {
    RETURN_IF_ERROR(parity_count ? set_parity_count(config, *parity_count) : Status());
    return is_allowed ? set_overcommitment(config, *is_allowed) : Status();
  }));
  return handle_get_pool(context, name);
}

constexpr auto array_routes = std::to_array<Route>({
    {"GET", "/v1/ping", handle_ping},
    {"GET", "/v1/status", handle_get_status},
    {"GET", "/v1/pool", handle_get_pool},
    {"POST", "/v1/pool", handle_set_pool},
    {"POST", "/v1/resync-priority", handle_set_resync_priority},
    {"GET", "/v1/controllers/*", handle_get_controller},
    {"POST", "/v1/controllers/*/iscsi-portals", handle_set_iscsi_portals},
    {"POST", "/v1/controllers/*/drain", handle_drain_controller},
    {"POST", "/v1/controllers/*/rejoin", handle_rejoin_controller},
});

}  // namespace

std::span<const Route> get_array_routes() { return array_routes; }

}  // namespace dyad::api
