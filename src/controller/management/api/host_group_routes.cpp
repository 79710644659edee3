#include <nlohmann/json.hpp>

#include "common/config/host_group_edits.h"
#include "common/config/luns.h"
#include "controller/management/api/routes.h"

namespace dyad::api {
namespace {

// A mapping's "lun" is null if the members with an IQN have different ones.
Json describe_host_group(const wire::ArrayConfig& config, const wire::HostGroupConfig& group) {
  std::vector<std::map<VolumeId, uint32_t>> member_luns;
  for (const wire::HostConfig& host : config.hosts()) {
    if (host.group() == group.name() && !host.iqn().empty()) {
      member_luns.push_back(list_luns(config, host));
    }
  }
  std::map<VolumeId, std::string_view> volume_names;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    volume_names[volume.id()] = volume.name();
  }
  Json mappings = Json::array();
  for (const wire::GroupMapping& mapping : group.mappings()) {
    const VolumeId volume_id = mapping.volume_id();
    const uint32_t lun = member_luns.empty() ? mapping.lun() : member_luns.front()[volume_id];
    const bool is_common =
        std::ranges::all_of(member_luns, [&](auto& luns) { return luns[volume_id] == lun; });
    mappings.push_back({{"volume", volume_names[volume_id]},
                        {"read_only", mapping.read_only()},
                        {"lun", is_common ? Json(get_host_visible_lun(lun)) : Json()}});
  }
  return {{"name", group.name()},
          {"hosts", list_group_members(config, group.name())},
          {"mappings", std::move(mappings)}};
}

StatusOr<Json> handle_list_host_groups(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  Json groups = Json::array();
  for (const wire::HostGroupConfig& group : view.config->host_groups()) {
    groups.push_back(describe_host_group(*view.config, group));
  }
  return Json{{"host_groups", std::move(groups)}};
}

StatusOr<Json> handle_get_host_group(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const StatusOr<const wire::HostGroupConfig*> group = find_host_group(*view.config, name);
  return group.ok() ? describe_host_group(*view.config, **group)
                    : context.describe_missing_object(name, group.status());
}

StatusOr<Json> handle_create_host_group(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"name", "hosts"}));
  ASSIGN_OR_RETURN(const std::string name, fields.get_value<std::string>("name"));
  ASSIGN_OR_RETURN(const NameList hosts, fields.get_value<NameList>("hosts", NameList()));
  RETURN_IF_ERROR(context.update_config([=](const ArrayView&, wire::ArrayConfig& config) {
    return create_host_group(config, name, hosts);
  }));
  return handle_get_host_group(context, name);
}

StatusOr<Json> handle_delete_host_group(RequestContext& context, const std::string& name) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(context.update_config([=](const ArrayView&, wire::ArrayConfig& config) {
    return delete_host_group(config, name);
  }));
  return Json{{"name", name}, {"deleted", true}};
}

using GroupEdit = std::function<Status(wire::ArrayConfig&, const std::string&, const NameList&)>;

// Passes the names in the field `list_name` to `edit_group`.
StatusOr<Json> change_host_group(RequestContext& context, const std::string& name,
                                 const RequestFields& fields, const std::string& list_name,
                                 const GroupEdit& edit_group) {
  ASSIGN_OR_RETURN(const NameList names, fields.get_value<NameList>(list_name));
  RETURN_IF_ERROR(
      context.update_host_access(fields, [=](const ArrayView&, wire::ArrayConfig& config) {
        return edit_group(config, name, names);
      }));
  return handle_get_host_group(context, name);
}

template <auto EditMembers>
StatusOr<Json> handle_change_members(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"hosts", "force"}));
  return change_host_group(context, name, fields, "hosts", EditMembers);
}

StatusOr<Json> handle_map_group_volumes(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"volumes", "read_only", "force"}));
  ASSIGN_OR_RETURN(const bool is_read_only, fields.get_value<bool>("read_only", false));
  return change_host_group(context, name, fields, "volumes",
                           [=](wire::ArrayConfig& config, const auto& group, const auto& volumes) {
                             return map_group_volumes(config, group, volumes, is_read_only);
                           });
}

StatusOr<Json> handle_unmap_group_volumes(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"volumes", "force"}));
  return change_host_group(context, name, fields, "volumes", unmap_group_volumes);
}

constexpr auto host_group_routes = std::to_array<Route>({
    {"GET", "/v1/host-groups", handle_list_host_groups},
    {"POST", "/v1/host-groups", handle_create_host_group},
    {"GET", "/v1/host-groups/*", handle_get_host_group},
    {"DELETE", "/v1/host-groups/*", handle_delete_host_group},
    {"POST", "/v1/host-groups/*/add", handle_change_members<add_group_members>},
    {"POST", "/v1/host-groups/*/remove", handle_change_members<remove_group_members>},
    {"POST", "/v1/host-groups/*/map", handle_map_group_volumes},
    {"POST", "/v1/host-groups/*/unmap", handle_unmap_group_volumes},
});

}  // namespace

std::span<const Route> get_host_group_routes() { return host_group_routes; }

}  // namespace dyad::api
