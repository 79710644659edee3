// The drives, and at format level 4 their failure, replacement and scrub.
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "common/base/polling.h"
#include "common/config/drive_edits.h"
#include "common/config/pool_growth.h"
#include "common/config/store_config.h"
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

StatusOr<Json> handle_abandon_drives(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"drives", "accept_data_loss"}));
  ASSIGN_OR_RETURN(const auto names, fields.get_value<std::vector<std::string>>("drives"));
  ASSIGN_OR_RETURN(const bool accepts_loss, fields.get_value<bool>("accept_data_loss", false));
  DriveMask drives;
  for (const std::string& name : names) {
    uint32_t drive_index = 0;
    if (!absl::SimpleAtoi(name, &drive_index) || drive_index >= drive_count) {
      return make_input_error("expected a drive from 0 to {}, not '{}'", drive_count - 1, name);
    }
    drives.set(drive_index);
  }
  RETURN_IF_ERROR(context.update_config([=](const ArrayView& view, wire::ArrayConfig& config) {
    const Status status = abandon_drives(config, drives, find_dead_drives(view));
    return !status.ok() || accepts_loss
               ? status
               : absl::FailedPreconditionError(
                     "every block that needs these drives would give media errors until it is "
                     "written, even if they return. A volume whose journal needs them, and whose "
                     "caches are lost, would stay offline until 'dyad volume recover'. Nothing is "
                     "lost once at most two drives are faulty. If they cannot be restored, repeat "
                     "the command with --accept-data-loss");
  }));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  return describe_pool(view);
}

StatusOr<Json> handle_list_lost_blocks(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"offset_bytes"}));
  ASSIGN_OR_RETURN(const auto offset_text, fields.get_value<std::string>("offset_bytes", "0"));
  uint64_t offset_bytes = 0;
  if (!absl::SimpleAtoi(offset_text, &offset_bytes) || offset_bytes % page_bytes != 0) {
    return make_input_error("offset_bytes: expected a multiple of {}, not '{}'", page_bytes,
                            offset_text);
  }
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  ASSIGN_OR_RETURN(const wire::VolumeConfig* volume, find_volume(*view.config, name));
  if (!is_in_store(*volume) || !get_volume_view(view, volume->id()).owner) {
    return make_error(StatusCode::kFailedPrecondition, "volume '{}' {}", name,
                      is_in_store(*volume) ? "is offline: see 'dyad status'"
                                           : "is not in the store of format level 4, so only the "
                                             "controllers' logs list its lost blocks");
  }
  using Result = StatusOr<LostRanges>;
  ASSIGN_OR_RETURN(const LostRanges lost,
                   context.call_control_plane<Result>(
                       [id = volume->id(), offset_bytes](ControlPlane& control_plane,
                                                         Callback<void(Result)> on_done) {
                         control_plane.find_lost_ranges({id, offset_bytes, std::move(on_done)});
                       }));
  Json ranges = Json::array();
  for (const LostRanges::Range& range : lost.ranges) {
    ranges.push_back({{"offset_bytes", range.offset_bytes}, {"length_bytes", range.length_bytes}});
  }
  const wire::StoreConfig& store = view.config->store();
  const auto loss_time =
      absl::FromUnixSeconds(static_cast<int64_t>(volume->unlisted_loss_unix_time_s()));
  return Json{
      {"name", name},
      {"final",
       !is_rebuilding(store) && count_tolerated_failures(store, find_dead_drives(view)) >= 0},
      {"unlisted_loss_time",
       loss_time == absl::UnixEpoch()
           ? Json()
           : Json(absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", loss_time, absl::UTCTimeZone()))},
      {"ranges", std::move(ranges)},
      {"next_offset_bytes", lost.next_offset_bytes ? Json(*lost.next_offset_bytes) : Json()}};
}

Status fail_drive_by_command(wire::ArrayConfig& config, uint32_t drive_index,
                             DriveMask unavailable) {
  const DriveMask faulty_drives =
      unavailable | (config.has_store() ? select_failed_drives(config.store()) : DriveMask());
  RETURN_IF_ERROR(fail_drive(config, drive_index, unavailable));
  if (!faulty_drives[drive_index]) {
    config.mutable_store()
        ->mutable_drives(static_cast<int>(drive_index))
        ->set_failure_cause(wire::DriveConfig::OPERATOR);
  }
  return {};
}

// The enclosure judges what the bay contains when it commits the change.
Status replace_drive_in_bay(wire::ArrayConfig& config, uint32_t drive_index,
                            DriveMask unavailable) {
  return replace_drive(config, drive_index,
                       drive_index < drive_count ? unavailable.reset(drive_index) : unavailable);
}

Status grow_into_drives(const ArrayView& view, wire::ArrayConfig& config) {
  const auto& drives = get_drive_inventory(view).drives();
  uint64_t drive_bytes = UINT64_MAX;
  int smallest_index = 0;
  for (int index = 0; index < config.store().drives_size(); ++index) {
    if (config.store().drives(index).failed()) {
      continue;
    }
    if (index >= drives.size() || drives[index].max_size_bytes() == 0) {
      return make_error(StatusCode::kFailedPrecondition,
                        "the size of drive {} is unknown: see 'dyad drive list'", index);
    }
    if (drives[index].max_size_bytes() < drive_bytes) {
      drive_bytes = drives[index].max_size_bytes();
      smallest_index = index;
    }
  }
  const Status status = grow_pool(config, drive_bytes);
  return status.ok() || !config.has_store()
             ? status
             : make_error(status.code(), "{}. The smallest is drive {}", get_message(status),
                          smallest_index);
}

// The enclosure's report of the sizes lags by up to a poll and a heartbeat. So this waits until
// they have been the same for longer than that.
Status wait_for_drive_sizes(RequestContext& context) {
  constexpr Duration report_delay = 300ms;
  std::optional<uint64_t> previous_bytes;
  return wait_until(
      "the drives to stop growing", 10 * report_delay,
      [&]() -> StatusOr<bool> {
        ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
        uint64_t total_bytes = 0;
        for (const wire::DriveInventory::Drive& drive : get_drive_inventory(view).drives()) {
          total_bytes += drive.max_size_bytes();
        }
        return std::exchange(previous_bytes, total_bytes) == total_bytes;
      },
      report_delay);
}

StatusOr<Json> handle_grow_pool(RequestContext& context, const std::string&) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(wait_for_drive_sizes(context));
  RETURN_IF_ERROR(context.update_config(grow_into_drives));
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
    {"POST", "/v1/drives/*/fail", handle_edit_drive<fail_drive_by_command>},
    {"POST", "/v1/drives/*/replace", handle_edit_drive<replace_drive_in_bay>},
    {"POST", "/v1/pool/abandon-drives", handle_abandon_drives},
    {"GET", "/v1/volumes/*/lost-blocks", handle_list_lost_blocks},
    {"POST", "/v1/pool/grow", handle_grow_pool},
    {"POST", "/v1/pool/scrub", handle_start_scrub},
});

}  // namespace

std::span<const Route> get_drive_routes() { return drive_routes; }

}  // namespace dyad::api
