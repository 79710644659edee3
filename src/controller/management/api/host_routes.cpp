#include <nlohmann/json.hpp>

#include "common/config/host_edits.h"
#include "common/config/luns.h"
#include "controller/management/api/documents.h"
#include "controller/management/api/routes.h"

namespace dyad::api {
namespace {

StatusOr<Json> handle_list_hosts(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"brief"}));
  ASSIGN_OR_RETURN(const bool is_brief, fields.get_value<bool>("brief", false));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  Json hosts = Json::array();
  for (const wire::HostConfig& host : view.config->hosts()) {
    hosts.push_back(describe_host(view, host, is_brief));
  }
  return Json{{"hosts", std::move(hosts)}};
}

StatusOr<Json> handle_get_host(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const StatusOr<const wire::HostConfig*> host = find_host(*view.config, name);
  if (!host.ok()) {
    return context.describe_missing_object(name, host.status());
  }
  return describe_host(view, **host);
}

StatusOr<VolumeSelection> get_volume_selection(const RequestFields& fields) {
  using Names = std::vector<std::string>;
  VolumeSelection selection;
  ASSIGN_OR_RETURN(selection.names, fields.get_value<Names>("volumes", Names()));
  ASSIGN_OR_RETURN(selection.all, fields.get_value<bool>("all_volumes", false));
  ASSIGN_OR_RETURN(selection.is_read_only, fields.get_value<bool>("read_only", false));
  return selection;
}

StatusOr<Json> handle_add_host(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"name", "nqn", "iqn", "volumes", "all_volumes", "force"}));
  HostSpec spec;
  ASSIGN_OR_RETURN(spec.name, fields.get_value<std::string>("name"));
  ASSIGN_OR_RETURN(spec.nqn, fields.get_value<std::string>("nqn", ""));
  ASSIGN_OR_RETURN(spec.iqn, fields.get_value<std::string>("iqn", ""));
  ASSIGN_OR_RETURN(spec.volumes, get_volume_selection(fields));
  RETURN_IF_ERROR(context.update_host_access(
      fields,
      [spec](const ArrayView&, wire::ArrayConfig& config) { return add_host(config, spec); }));
  return handle_get_host(context, spec.name);
}

StatusOr<VolumeSelection> get_required_selection(const RequestFields& fields) {
  ASSIGN_OR_RETURN(VolumeSelection selection, get_volume_selection(fields));
  if (selection.names.empty() != selection.all) {
    return make_input_error("expected either volume names or --all");
  }
  return selection;
}

StatusOr<Json> handle_map_volumes(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"volumes", "all_volumes", "lun", "read_only", "force"}));
  ASSIGN_OR_RETURN(const VolumeSelection selection, get_required_selection(fields));
  ASSIGN_OR_RETURN(const uint64_t lun, fields.get_value<uint64_t>("lun", 0));
  const bool has_lun = fields.contains("lun");
  if (has_lun && selection.names.size() != 1) {
    return make_input_error("--lun needs exactly one volume");
  }
  RETURN_IF_ERROR(context.update_host_access(fields, [=](const ArrayView&,
                                                         wire::ArrayConfig& config) {
    return has_lun
               ? map_volume_at_lun(config, name, selection.names[0], lun, selection.is_read_only)
               : map_volumes(config, name, selection);
  }));
  return handle_get_host(context, name);
}

StatusOr<Json> handle_unmap_volumes(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"volumes", "all_volumes", "force"}));
  ASSIGN_OR_RETURN(const VolumeSelection selection, get_required_selection(fields));
  RETURN_IF_ERROR(
      context.update_host_access(fields, [=](const ArrayView&, wire::ArrayConfig& config) {
        return unmap_volumes(config, name, selection);
      }));
  return handle_get_host(context, name);
}

StatusOr<Json> handle_set_iqn(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"iqn", "force"}));
  ASSIGN_OR_RETURN(const std::string iqn, fields.get_value<std::string>("iqn"));
  RETURN_IF_ERROR(context.update_host_access(
      fields, [=](const ArrayView& view, wire::ArrayConfig& config) -> Status {
        RETURN_IF_ERROR(set_host_iqn(config, name, iqn));
        // Here, "force" concerns only the sessions of the old IQN.
        const Status status = check_no_address_reuse(*view.config, config);
        return status.ok()
                   ? status
                   : make_error(status.code(), "unmap the volume, and map it after the change: {}",
                                get_message(status));
      }));
  return handle_get_host(context, name);
}

StatusOr<Json> handle_set_relogin_delay(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"skip"}));
  ASSIGN_OR_RETURN(const bool is_skipped, fields.get_value<bool>("skip"));
  RETURN_IF_ERROR(context.update_config([=](const ArrayView&, wire::ArrayConfig& config) {
    return set_host_relogin_delay(config, name, is_skipped);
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
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"force"}));
  RETURN_IF_ERROR(context.update_host_access(
      fields,
      [name](const ArrayView&, wire::ArrayConfig& config) { return remove_host(config, name); }));
  return Json{{"name", name}, {"deleted", true}};
}

constexpr auto host_routes = std::to_array<Route>({
    {"GET", "/v1/hosts", handle_list_hosts},
    {"POST", "/v1/hosts", handle_add_host},
    {"GET", "/v1/hosts/*", handle_get_host},
    {"DELETE", "/v1/hosts/*", handle_remove_host},
    {"POST", "/v1/hosts/*/iqn", handle_set_iqn},
    {"POST", "/v1/hosts/*/relogin-delay", handle_set_relogin_delay},
    {"POST", "/v1/hosts/*/chap", handle_set_chap},
    {"POST", "/v1/hosts/*/dhchap", handle_set_dhchap},
    {"POST", "/v1/hosts/*/map", handle_map_volumes},
    {"POST", "/v1/hosts/*/unmap", handle_unmap_volumes},
});

}  // namespace

std::span<const Route> get_host_routes() { return host_routes; }

}  // namespace dyad::api
