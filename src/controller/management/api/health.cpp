#include "controller/management/api/health.h"

#include <algorithm>

#include <set>
#include "common/base/limits.h"
#include "common/config/array_config.h"
#include "common/config/port_edits.h"
#include "common/config/volume_edits.h"
#include "common/format/features.h"
#include "controller/control_plane/shutdown.h"
#include "controller/frontend/common/front_end.h"

namespace dyad::api {
namespace {

size_t count_volumes(const ArrayView& view, absl::FunctionRef<bool(const VolumeView&)> predicate) {
  return std::ranges::count_if(view.config->volumes(), [&](const wire::VolumeConfig& volume) {
    return predicate(get_volume_view(view, volume.id()));
  });
}

bool is_offline(const VolumeView& volume) { return volume.state == RedundancyState::offline; }

bool is_serving(const ArrayView& view, Slot slot) {
  const ControllerView& controller = view.controllers[to_index(slot)];
  return controller.online && controller.report.serving();
}

bool has_applied_generation(const ArrayView& view, Slot slot) {
  return is_serving(view, slot) &&
         view.controllers[to_index(slot)].report.applied_generation() >= view.generation;
}

Diagnosis diagnose_offline_volumes(const ArrayView& view) {
  const std::string_view partner = to_string(get_partner(view.local_slot));
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    if (const Lsn lsn = get_volume_view(view, volume.id()).damaged_journal_lsn; lsn != 0) {
      return {fmt::format("The journal of volume '{}' is damaged at lsn={}, and controller {} has "
                          "no copy of that record.",
                          volume.name(), lsn, to_string(view.local_slot)),
              fmt::format("Start controller {} with its original cache file. If that file is "
                          "destroyed, run 'dyad volume recover {}'.",
                          partner, volume.name())};
    }
  }
  const size_t blocked_count = count_volumes_without_cache(view);
  if (blocked_count > 0) {
    return {fmt::format("{} volume(s) have acknowledged writes that are only in a cache file that "
                        "controller {} does not have.",
                        blocked_count, to_string(view.local_slot)),
            fmt::format("Start controller {}, or a controller that was removed, with its original "
                        "cache file. Do not delete that file: 'dyad node restore-cache' installs "
                        "it on a replacement.",
                        partner)};
  }
  return {fmt::format("{} volume(s) have no owner.", count_volumes(view, is_offline)),
          "Wait for the boot or takeover to finish. If it does not, read the controllers' logs."};
}

std::optional<Diagnosis> diagnose_controller(const ArrayView& view, Slot slot) {
  const std::string_view name = to_string(slot);
  const wire::UpgradeState& upgrade = view.config->upgrade();
  if (is_safe_to_remove(view, slot)) {
    return Diagnosis{fmt::format("Controller {} is drained and safe to remove.", name),
                     fmt::format("After the maintenance, run 'dyad controller rejoin {}'.", name)};
  }
  if (get_slot_config(*view.config, slot).drained()) {
    return Diagnosis{fmt::format("Controller {} is draining.", name),
                     fmt::format("Do not remove it before 'dyad controller drain {0}' returns. To "
                                 "cancel the drain, run 'dyad controller rejoin {0}'.",
                                 name)};
  }
  const bool is_online = view.controllers[to_index(slot)].online;
  const bool is_restarting = upgrade.step() == wire::UpgradeState::RESTART && !upgrade.paused();
  if (upgrade.has_evacuated_slot() && upgrade.evacuated_slot() == to_index(slot) &&
      (is_online || is_restarting)) {
    return Diagnosis{fmt::format("Controller {} is changing its firmware.", name),
                     "Follow the progress with 'dyad upgrade status'."};
  }
  if (!is_online) {
    return Diagnosis{
        fmt::format("Controller {} is offline. New writes go to the journal on the drives.", name),
        fmt::format(
            "Restart or replace controller {}, or repair its enclosure link. It rejoins by itself.",
            name)};
  }
  return std::nullopt;
}

}  // namespace

bool can_serve_io(const ArrayView& view) {
  return view.enclosure_reachable &&
         !is_shutting_down(*view.config, get_live_report(view, view.local_slot).boot_id());
}

RedundancyState get_array_state(const ArrayView& view) {
  return can_serve_io(view) ? view.state : RedundancyState::offline;
}

Diagnosis diagnose_array(const ArrayView& view) {
  if (!view.enclosure_reachable && !view.enclosure.refusal.empty()) {
    return {fmt::format("Controller {} refuses the enclosure: {}.", to_string(view.local_slot),
                        view.enclosure.refusal),
            "Restart the enclosure on this array's current drives. Keep the controllers running: "
            "I/O resumes by itself."};
  }
  if (!view.enclosure_reachable) {
    return {fmt::format("Controller {} cannot reach the enclosure, so this report may be outdated.",
                        to_string(view.local_slot)),
            "Check the enclosure and its network links. I/O resumes by itself."};
  }
  if (get_shutdown_phase(view) != ShutdownPhase::none) {
    return {"The array is shutting down, so all host I/O waits.",
            "Run 'dyad shutdown' to finish, or 'dyad shutdown --cancel' to resume I/O."};
  }
  if (view.state == RedundancyState::redundant) {
    return {};
  }
  if (view.state == RedundancyState::offline) {
    return diagnose_offline_volumes(view);
  }
  for (const Slot slot : {get_partner(view.local_slot), view.local_slot}) {
    if (std::optional<Diagnosis> diagnosis = diagnose_controller(view, slot)) {
      return *std::move(diagnosis);
    }
  }
  if (!view.mirror_connected) {
    return {"Both controllers are online, but they have no mirror session.",
            "If this lasts, check the mirror link and read the controllers' logs."};
  }
  return {"A controller is rejoining and copying its partner's cache.",
          "Keep both controllers running until the array is redundant."};
}

std::string_view get_power_loss_protection(const ArrayView& view) {
  const auto lacks_battery = [&](Slot slot) { return get_live_report(view, slot).lacks_battery(); };
  if (std::ranges::none_of(all_slots, lacks_battery)) {
    return "battery";
  }
  const bool is_journaled = has_feature(view.config->format_level(), Feature::journaled_mode);
  const auto needs_cache = [](const VolumeView& volume) {
    return volume.required_record_count != 0U;
  };
  return is_journaled && count_volumes(view, needs_cache) == 0 ? "journal" : "none";
}

const wire::ControllerReport& get_live_report(const ArrayView& view, Slot slot) {
  const ControllerView& controller = view.controllers[to_index(slot)];
  return controller.online ? controller.report : wire::ControllerReport::default_instance();
}

const wire::PortConfig* find_port(const wire::ArrayConfig& config, Slot serving_slot,
                                  const wire::HostPath& path) {
  const bool is_adopted = path.port_index() >= first_adopted_port_index;
  const wire::SlotConfig& slot =
      get_slot_config(config, is_adopted ? get_partner(serving_slot) : serving_slot);
  const uint32_t index = path.port_index() - (is_adopted ? first_adopted_port_index : 0);
  if (path.is_iscsi()) {
    return find_iscsi_port(slot, index);
  }
  return std::cmp_less(index, slot.nvme_ports_size()) ? &slot.nvme_ports(static_cast<int>(index))
                                                      : nullptr;
}

size_t count_host_paths(const ArrayView& view, Slot slot, HostId host_id) {
  const auto& paths = get_live_report(view, slot).host_paths();
  return std::count_if(paths.begin(), paths.end(),
                       [&](const wire::HostPath& path) { return path.host_id() == host_id; });
}

bool is_host_connected(const ArrayView& view, HostId host_id) {
  return count_host_paths(view, Slot::a, host_id) + count_host_paths(view, Slot::b, host_id) > 0;
}

bool is_usable_path(const ArrayView& view, const wire::HostPath& path) {
  const auto is_responsive = [&](const wire::HostPath& other) {
    return other.host_id() == path.host_id() && other.is_iscsi() && !other.is_silent();
  };
  return !path.is_silent() || std::ranges::none_of(all_slots, [&](Slot slot) {
    return std::ranges::any_of(get_live_report(view, slot).host_paths(), is_responsive);
  });
}

std::vector<std::string> list_dependent_hosts(const ArrayView& view, Slot slot) {
  // Only the mirror session carries the partner's host paths.
  if (!view.mirror_connected) {
    return {};
  }
  std::set<std::pair<HostId, bool>> initiators;
  for (const wire::HostPath& path : get_live_report(view, slot).host_paths()) {
    initiators.emplace(path.host_id(), path.is_iscsi());
  }
  for (const wire::HostPath& path : get_live_report(view, get_partner(slot)).host_paths()) {
    if (is_usable_path(view, path)) {
      initiators.erase({path.host_id(), path.is_iscsi()});
    }
  }
  std::vector<std::string> names;
  for (const wire::HostConfig& host : view.config->hosts()) {
    if (initiators.contains({host.id(), false}) || initiators.contains({host.id(), true})) {
      names.push_back(host.name());
    }
  }
  return names;
}

uint64_t get_allocated_bytes(const wire::ArrayConfig& config) {
  uint64_t allocated_bytes = 0;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    allocated_bytes +=
        is_in_store(volume) ? volume.size_bytes() : get_extent_bytes(volume) * drive_count;
  }
  return allocated_bytes;
}

const VolumeView& get_volume_view(const ArrayView& view, VolumeId volume_id) {
  static const VolumeView unreserved_volume;
  const auto entry = view.volumes.find(volume_id);
  return entry != view.volumes.end() ? entry->second : unreserved_volume;
}

size_t count_volumes_without_cache(const ArrayView& view) {
  return count_volumes(view, [](const VolumeView& volume) {
    return is_offline(volume) && !volume.required_cache_ids.empty();
  });
}

bool is_volume_served(const ArrayView& view, VolumeId volume_id) {
  const VolumeView& volume = get_volume_view(view, volume_id);
  return can_serve_io(view) && volume.owner && !is_offline(volume) &&
         has_applied_generation(view, *volume.owner) &&
         (!view.mirror_connected || has_applied_generation(view, get_partner(*volume.owner)));
}

Status check_move_target(const ArrayView& view, Slot slot) {
  const bool is_drained = get_slot_config(*view.config, slot).drained();
  if (is_drained || !is_serving(view, slot)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot move a volume to controller {}: it is {}", to_string(slot),
                      is_drained ? "drained" : "offline or booting");
  }
  return {};
}

Status check_drain(const ArrayView& view, Slot slot) {
  if (get_slot_config(*view.config, slot).drained()) {
    return {};
  }
  const Slot partner = get_partner(slot);
  if (!is_serving(view, partner)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot drain controller {}: controller {} is offline or booting",
                      to_string(slot), to_string(partner));
  }
  const size_t dependent_count = count_volumes(view, [&](const VolumeView& volume) {
    return volume.owner != partner && volume.state != RedundancyState::redundant;
  });
  if (dependent_count > 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot drain controller {}: the cache of controller {} is not in sync for "
                      "{} volume(s); wait until the array is redundant",
                      to_string(slot), to_string(partner), dependent_count);
  }
  return {};
}

Status check_no_dependent_hosts(const ArrayView& view, Slot slot) {
  const std::vector<std::string> names = list_dependent_hosts(view, slot);
  if (names.empty() || get_slot_config(*view.config, slot).drained()) {
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "cannot drain controller {}: it has the last path of {} host(s), such as '{}'; "
                    "connect them to controller {}, or use --force",
                    to_string(slot), names.size(), names.front(), to_string(get_partner(slot)));
}

bool is_safe_to_remove(const ArrayView& view, Slot slot) {
  const Slot partner = get_partner(slot);
  const auto depends_on_slot = [&](const VolumeView& volume) {
    return volume.owner != partner || volume.state == RedundancyState::redundant;
  };
  return get_slot_config(*view.config, slot).drained() && view.enclosure_reachable &&
         has_applied_generation(view, partner) &&
         view.controllers[to_index(partner)].report.unjournaled_bytes() == 0 &&
         count_volumes(view, depends_on_slot) == 0;
}

}  // namespace dyad::api
