// The deletion of volumes, and its reversal.
#include <nlohmann/json.hpp>

#include "common/base/units.h"
#include "common/config/volume_deletion.h"
#include "controller/management/api/documents.h"
#include "controller/management/api/routes.h"
#include "controller/management/api/snapshot_documents.h"

namespace dyad::api {
namespace {

StatusOr<Json> handle_delete_volume(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"force", "now"}));
  ASSIGN_OR_RETURN(const bool force, fields.get_value<bool>("force", false));
  ASSIGN_OR_RETURN(const bool should_erase, fields.get_value<bool>("now", false));
  RETURN_IF_ERROR(
      context.update_host_access(fields, [=](const ArrayView&, wire::ArrayConfig& config) {
        if (!should_erase) {
          return retain_volume(config, name, force, get_unix_time_ms());
        }
        const StatusOr<const wire::VolumeConfig*> deleted = find_deleted_volume(config, name);
        if (find_volume(config, name).ok() || !deleted.ok()) {
          return delete_volume(config, name, force);
        }
        erase_volume(config, (*deleted)->id());
        return Status();
      }));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const StatusOr<const wire::VolumeConfig*> deleted = find_deleted_volume(*view.config, name);
  Json document{{"name", name}, {"deleted", true}};
  if (!should_erase && deleted.ok()) {
    document["expiry_time"] = describe_deadline(view, (*deleted)->deletion().expiry_time_us());
  }
  return document;
}

StatusOr<Json> handle_list_deleted_volumes(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  Json volumes = Json::array();
  for (const wire::VolumeConfig& volume : view.config->store().deleted_volumes()) {
    if (!volume.has_import_state()) {
      volumes.push_back(describe_deleted_volume(view, volume));
    }
  }
  return Json{{"volumes", std::move(volumes)}};
}

StatusOr<Json> handle_undelete_volume(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"name"}));
  ASSIGN_OR_RETURN(const std::string new_name, fields.get_value<std::string>("name", ""));
  RETURN_IF_ERROR(context.update_config([=](const ArrayView&, wire::ArrayConfig& config) {
    return undelete_volume(config, name, new_name);
  }));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    if (volume.name() == (new_name.empty() ? name : new_name) ||
        format_uuid(volume.uuid()) == name) {
      return describe_volume(view, volume);
    }
  }
  return context.describe_missing_object(name, find_volume(*view.config, name).status());
}

constexpr auto deletion_routes = std::to_array<Route>({
    {"DELETE", "/v1/volumes/*", handle_delete_volume},
    {"GET", "/v1/deleted-volumes", handle_list_deleted_volumes},
    {"POST", "/v1/deleted-volumes/*/undelete", handle_undelete_volume},
});

}  // namespace

std::span<const Route> get_deletion_routes() { return deletion_routes; }

}  // namespace dyad::api
