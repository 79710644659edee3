#include <nlohmann/json.hpp>

#include "common/base/limits.h"
#include "common/base/units.h"
#include "common/config/volume_edits.h"
#include "controller/control_plane/shutdown.h"
#include "controller/management/api/health.h"
#include "controller/management/api/routes.h"
#include "controller/management/upgrade/upgrade_status.h"

namespace dyad::api {
namespace {

Status check_controllers_ready(const ArrayView& view) {
  for (const Slot slot : all_slots) {
    const ControllerView& controller = view.controllers[to_index(slot)];
    if (controller.online && !controller.report.serving()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "controller {} is booting: wait until it serves", to_string(slot));
    }
  }
  return {};
}

Status check_shutdown(const ArrayView& view, bool force) {
  RETURN_IF_ERROR(check_controllers_ready(view));
  const uint32_t path_count = sum_online_reports(view, &wire::ControllerReport::host_path_count);
  std::string cause;
  if (view.state == RedundancyState::offline) {
    cause = "a volume is offline, so it cannot be destaged: see 'dyad status'";
  } else if (upgrade::get_upgrade_status(view).in_progress) {
    cause = "a firmware change is in progress: see 'dyad upgrade status'";
  } else if (path_count > 0 && !force) {
    cause = fmt::format(
        "hosts have {} live path(s): disconnect them, or use --force to make their I/O wait",
        path_count);
  }
  return cause.empty() ? Status()
                       : make_error(StatusCode::kFailedPrecondition, "cannot shut down: {}", cause);
}

StatusOr<Json> handle_get_shutdown(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  return Json{{"phase", to_string(get_shutdown_phase(view))},
              {"dirty_bytes", sum_online_reports(view, &wire::ControllerReport::dirty_bytes)}};
}

StatusOr<Json> handle_start_shutdown(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"force"}));
  ASSIGN_OR_RETURN(const bool force, fields.get_value<bool>("force", false));
  const auto start_shutdown = [force](const ArrayView& view, wire::ArrayConfig& config) -> Status {
    if (get_shutdown_phase(view) == ShutdownPhase::none) {
      RETURN_IF_ERROR(check_shutdown(view, force));
      *config.mutable_shutdown() = make_shutdown_state(view);
    }
    return {};
  };
  RETURN_IF_ERROR(context.update_config(start_shutdown));
  return handle_get_shutdown(context, "");
}

Status confirm_shutdown(const ArrayView& view, wire::ArrayConfig& config) {
  if (const ShutdownPhase phase = get_shutdown_phase(view); phase != ShutdownPhase::destaged) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the shutdown's phase is '{}', expected 'destaged'", to_string(phase));
  }
  config.mutable_shutdown()->set_confirmed(true);
  return {};
}

Status cancel_shutdown(const ArrayView&, wire::ArrayConfig& config) {
  config.clear_shutdown();
  return {};
}

template <auto mutation>
StatusOr<Json> handle_shutdown_change(RequestContext& context, const std::string&) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(context.update_config(mutation));
  return handle_get_shutdown(context, "");
}

std::string describe_lost_writes(const ArrayView& view, const wire::VolumeConfig& volume) {
  if (const Lsn lsn = get_volume_view(view, volume.id()).damaged_journal_lsn; lsn != 0) {
    return fmt::format(
        "Volume '{}' may lose the acknowledged writes in its journal's damaged records, the first "
        "at lsn={}. It keeps all other records. The affected blocks return older data or a media "
        "error, and the result need not be crash-consistent.",
        volume.name(), lsn);
  }
  const std::optional<uint64_t> record_count =
      get_volume_view(view, volume.id()).required_record_count;
  uint64_t max_lost_bytes = std::min(volume.size_bytes(), view.config->cache_bytes());
  if (record_count && *record_count < max_lost_bytes / page_bytes) {
    max_lost_bytes = *record_count * page_bytes;
  }
  return fmt::format(
      "Volume '{}' may lose the acknowledged writes that were not yet destaged when {}: up to "
      "about {} at unknown offsets, plus any zeroed or deallocated ranges. Those blocks return "
      "older data, and the result need not be crash-consistent.",
      volume.name(),
      record_count ? "its mirror session ended (the journal has all later writes)"
                   : "its caches were lost",
      format_size(max_lost_bytes));
}

std::string describe_possible_loss(const ArrayView& view, const wire::VolumeConfig& volume) {
  return describe_lost_writes(view, volume) +
         (is_in_store(volume) ? " Any block of the volume can be among them, and 'dyad volume "
                                "lost-blocks' cannot list them."
                              : "") +
         (volume.snapshot_count() > 0
              ? " Its latest snapshots may lack the same writes, and nothing marks them."
              : "");
}

// A listed cache that is only damaged loses less than a blank one.
CacheId choose_recovery_cache(const ArrayView& view, const VolumeView& volume) {
  for (const ControllerView& controller : view.controllers) {
    if (controller.online &&
        std::ranges::count(volume.required_cache_ids, controller.report.cache_id()) > 0) {
      return controller.report.cache_id();
    }
  }
  return view.controllers[to_index(view.local_slot)].report.cache_id();
}

Status store_consent(const ArrayView& view, wire::VolumeConfig& volume, bool accepts_loss) {
  const VolumeView& volume_view = get_volume_view(view, volume.id());
  if (volume_view.required_cache_ids.empty() && volume_view.damaged_journal_lsn == 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      "volume '{}' does not wait for a cache file: its state is {}", volume.name(),
                      to_string(volume_view.state));
  }
  RETURN_IF_ERROR(check_controllers_ready(view));
  if (!accepts_loss) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} Nothing is lost if a controller starts with the original cache file. If "
                      "that file is destroyed, repeat the command with --accept-data-loss",
                      describe_possible_loss(view, volume));
  }
  volume.mutable_data_loss_consent()->set_epoch(volume_view.epoch);
  volume.mutable_data_loss_consent()->set_cache_id(choose_recovery_cache(view, volume_view));
  if (is_in_store(volume)) {
    volume.set_unlisted_loss_unix_time_s(std::chrono::system_clock::now().time_since_epoch() / 1s);
  }
  return {};
}

StatusOr<Json> handle_recover_volume(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"accept_data_loss"}));
  ASSIGN_OR_RETURN(const bool accepts_loss, fields.get_value<bool>("accept_data_loss", false));
  ASSIGN_OR_RETURN(const ArrayView offline_view, context.get_view());
  RETURN_IF_ERROR(context.update_config([=](const ArrayView& view, wire::ArrayConfig& config) {
    for (wire::VolumeConfig& candidate : *config.mutable_volumes()) {
      if (candidate.name() == name) {
        return store_consent(view, candidate, accepts_loss);
      }
    }
    return find_volume(config, name).status();
  }));
  const StatusOr<const wire::VolumeConfig*> volume = find_volume(*offline_view.config, name);
  if (!volume.ok()) {
    return context.describe_missing_object(name, volume.status());
  }
  return Json{{"name", name}, {"possible_loss", describe_possible_loss(offline_view, **volume)}};
}

constexpr auto maintenance_routes = std::to_array<Route>({
    {"GET", "/v1/shutdown", handle_get_shutdown},
    {"POST", "/v1/shutdown/start", handle_start_shutdown},
    {"POST", "/v1/shutdown/confirm", handle_shutdown_change<confirm_shutdown>},
    {"POST", "/v1/shutdown/cancel", handle_shutdown_change<cancel_shutdown>},
    {"POST", "/v1/volumes/*/recover", handle_recover_volume},
});

}  // namespace

std::span<const Route> get_maintenance_routes() { return maintenance_routes; }

}  // namespace dyad::api
