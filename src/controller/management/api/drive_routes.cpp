// The drives, and at format level 4 their failure, replacement and scrub.
#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "common/config/drive_edits.h"
#include "controller/control_plane/drive_health.h"
#include "controller/management/api/documents.h"
#include "controller/management/api/pool.h"
#include "controller/management/api/routes.h"

namespace dyad::api {
namespace {

using DriveEdit = Status (*)(wire::ArrayConfig&, uint32_t drive_index, DriveMask unavailable);

StatusOr<Json> handle_list_drives(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  Json drives = describe_drives(view);
  if (drives.empty()) {
    return absl::FailedPreconditionError(
        view.enclosure_reachable
            ? "the enclosure does not report its drives: it needs release 1.3.0 or later"
            : "the enclosure is unreachable: see 'dyad status'");
  }
  return Json{{"drives", std::move(drives)}, {"rebuild", describe_rebuild(view)}};
}

template <DriveEdit edit>
StatusOr<Json> handle_edit_drive(RequestContext& context, const std::string& name) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  uint32_t drive_index = 0;
  if (!absl::SimpleAtoi(name, &drive_index)) {
    return make_input_error("expected the index of a drive, not '{}'", name);
  }
  RETURN_IF_ERROR(
      context.update_config([drive_index](const ArrayView& view, wire::ArrayConfig& config) {
        return edit(config, drive_index, find_unavailable_drives(view));
      }));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  return describe_pool(view);
}

StatusOr<Json> handle_start_scrub(RequestContext& context, const std::string&) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(context.update_config(
      [](const ArrayView&, wire::ArrayConfig& config) { return start_scrub(config); }));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  return describe_pool(view);
}

constexpr auto drive_routes = std::to_array<Route>({
    {"GET", "/v1/drives", handle_list_drives},
    {"POST", "/v1/drives/*/fail", handle_edit_drive<fail_drive>},
    {"POST", "/v1/drives/*/replace", handle_edit_drive<replace_drive>},
    {"POST", "/v1/pool/scrub", handle_start_scrub},
});

}  // namespace

std::span<const Route> get_drive_routes() { return drive_routes; }

}  // namespace dyad::api
