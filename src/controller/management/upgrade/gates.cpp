#include "controller/management/upgrade/gates.h"

#include <algorithm>
#include <set>

#include "common/config/drive_edits.h"
#include "common/image/image.h"
#include "controller/control_plane/drive_health.h"
#include "controller/management/upgrade/assignment.h"
#include "controller/management/upgrade/services.h"
#include "controller/management/upgrade/store_obstacles.h"

namespace dyad::upgrade {
namespace {

std::string get_host_name(const ArrayView& view, HostId host_id) {
  for (const wire::HostConfig& host : view.config->hosts()) {
    if (host.id() == host_id) {
      return host.name();
    }
  }
  return fmt::format("#{}", host_id);
}

void add_pending_work(const ArrayView& view, Slot slot, const Obstacle& obstacle,
                      Obstacles& obstacles) {
  obstacles.push_back(describe_pending_work(
      obstacle.code, fmt::format("controller {} {}", to_string(slot), obstacle.cause),
      get_firmware(view, slot).error()));
}

void check_staged(const ArrayView& view, Slot slot, const wire::FirmwareImage& image,
                  Obstacles& obstacles) {
  if (stores_image(view, slot, image)) {
    return;
  }
  if (!get_controller(view, slot).online) {
    check_online(view, slot, obstacles);
    return;
  }
  add_pending_work(
      view, slot, {"image_not_staged", fmt::format("has not fetched firmware {}", image.version())},
      obstacles);
  check_online(view, get_partner(slot), obstacles);
}

void check_evacuated(const ArrayView& view, Slot slot, Obstacles& obstacles) {
  if (count_owned_volumes(view, slot) > 0 || !is_ownership_settled(view)) {
    obstacles.push_back({"handover_pending",
                         fmt::format("controller {} is handing over its volumes ({} remain)",
                                     to_string(slot), count_owned_volumes(view, slot)),
                         no_remedy});
  }
}

void check_restarted(const ArrayView& view, const State& state, Obstacles& obstacles) {
  const Slot slot = get_current_slot(state);
  const ControllerView& controller = get_controller(view, slot);
  const BootId boot_id = controller.report.boot_id();
  check_online(view, slot, obstacles);
  if (controller.online && (boot_id == 0 || boot_id == state.restart_boot_id())) {
    add_pending_work(view, slot, {"restart_pending", "has not restarted"}, obstacles);
  }
}

// A host that has left both controllers is not active, and is not waited for.
void check_paths_restored(const ArrayView& view, const State& state, Obstacles& obstacles) {
  const Slot slot = get_current_slot(state);
  const std::vector<HostId> restored_hosts = get_connected_hosts(view, slot);
  const std::vector<HostId> active_hosts = get_connected_hosts(view, get_partner(slot));
  for (const HostId host_id : state.restart_host_ids()) {
    if (std::ranges::binary_search(active_hosts, host_id) &&
        !std::ranges::binary_search(restored_hosts, host_id)) {
      obstacles.push_back({"host_not_reconnected",
                           fmt::format("host {} has not reconnected to controller {}",
                                       get_host_name(view, host_id), to_string(slot)),
                           "wait for its reconnect delay, or run `nvme connect-all` on it"});
    }
  }
}

void add_pending_conversion(const ArrayView& view, const State& state, Slot slot,
                            Obstacles& obstacles) {
  add_pending_work(
      view, slot,
      {"format_conversion_pending",
       fmt::format("is not ready for format level {}", get_required_format_level(view, state))},
      obstacles);
}

void check_format_ready(const ArrayView& view, const State& state, Obstacles& obstacles) {
  check_lowering(view, state, obstacles);
  if (!obstacles.empty()) {
    return;
  }
  if (state.pending_format_level() != 0 && state.step() == State::LOWER_FORMAT) {
    obstacles = check_volumes_converted_back(view);
    if (!obstacles.empty()) {
      return;
    }
  }
  for (const Slot slot : all_slots) {
    if (state.pending_format_level() == 0 ||
        get_firmware(view, slot).format_ready_attempt() != state.attempt()) {
      add_pending_conversion(view, state, slot, obstacles);
    }
  }
}

Obstacles find_precheck_obstacles(const ArrayView& view, const State& state) {
  const std::optional<Slot> slot = select_next_slot(view, state);
  if (!slot) {
    return {};
  }
  Obstacles obstacles = find_restart_obstacles(view, state, *slot);
  // An upgrade that could not finish does not begin.
  if (state.operation() == State::UPGRADE && needs_restart(view, state, get_partner(*slot))) {
    check_host_paths(view, get_partner(*slot), obstacles);
  }
  return obstacles;
}

// For the steps that first wait for redundancy.
void check_redundant_step(const ArrayView& view, const State& state, Obstacles& obstacles) {
  check_redundancy(view, obstacles);
  if (!obstacles.empty()) {
    return;
  }
  if (state.step() == State::RESTORE_PATHS) {
    check_paths_restored(view, state, obstacles);
  } else if (state.step() == State::REBALANCE && !view.balanced) {
    obstacles.push_back(
        {"handover_pending", "volumes are returning to their preferred owners", no_remedy});
  } else if (changes_format_level(state.step())) {
    check_format_ready(view, state, obstacles);
  } else if (restarts_service(state.step())) {
    check_services_restarted(view, state, obstacles);
  }
}

// A controller that cannot read the format level or mirror with its partner cannot go through the
// steps. Any volumes that it owns are taken over from the journal.
bool must_restart_unmirrored(const ArrayView& view, const State& state) {
  const Slot partner_slot = get_partner(view.local_slot);
  const wire::FirmwareImage running = get_running_image(view, view.local_slot);
  if (!image::can_read_level(running, view.config->format_level())) {
    return true;
  }
  if (!are_both_images_known(view) || !get_controller(view, partner_slot).report.serving() ||
      share_mirror_protocol(running, get_running_image(view, partner_slot))) {
    return false;
  }
  return count_owned_volumes(view, view.local_slot) == 0 ||
         (get_controller(view, view.local_slot).report.unjournaled_bytes() == 0 &&
          runs_image(view, partner_slot, get_required_image(view, state, partner_slot)));
}

}  // namespace

Obstacle describe_pending_work(std::string code, std::string_view cause, std::string_view error) {
  if (error.empty()) {
    return {std::move(code), std::string(cause), no_remedy};
  }
  return {std::move(code), fmt::format("{}: {}", cause, error),
          "correct the error and run `dyad upgrade resume`, or roll back"};
}

void check_online(const ArrayView& view, Slot slot, Obstacles& obstacles) {
  if (!get_controller(view, slot).online) {
    obstacles.push_back(
        {"controller_offline",
         fmt::format("controller {} is offline, so the array is not redundant", to_string(slot)),
         "unless it is restarting, start it or replace it"});
  }
}

void check_not_drained(const ArrayView& view, Obstacles& obstacles) {
  for (const Slot slot : all_slots) {
    if (get_slot_config(view, slot).drained()) {
      obstacles.push_back({"controller_drained",
                           fmt::format("controller {} is drained", to_string(slot)),
                           fmt::format("run `dyad controller rejoin {}`", to_string(slot))});
    }
  }
}

void check_redundancy(const ArrayView& view, Obstacles& obstacles) {
  const size_t initial_count = obstacles.size();
  bool both_serving = true;
  for (const Slot slot : all_slots) {
    check_online(view, slot, obstacles);
    both_serving = both_serving && get_controller(view, slot).report.serving();
  }
  check_not_drained(view, obstacles);
  if (!view.enclosure_reachable) {
    obstacles.push_back({"enclosure_unreachable", "the enclosure is unreachable",
                         "restore the enclosure or its link"});
  }
  if (obstacles.size() == initial_count &&
      (view.state != RedundancyState::redundant || !view.mirror_connected || !both_serving)) {
    obstacles.push_back({"not_redundant", "the array is not redundant",
                         view.mirror_connected ? "wait for the resync" : "check the mirror link"});
  }
}

void check_drives(const ArrayView& view, Obstacles& obstacles) {
  if (is_rebuilding(view.config->store())) {
    obstacles.push_back({"rebuild_running", "the rebuild has not yet restored the protection",
                         "wait for it: `dyad drive list` shows its ETA"});
  }
  // A drive that is out of use needs no replacement first.
  std::ranges::move(find_drive_faults(view, find_unused_drives(view)),
                    std::back_inserter(obstacles));
  for (const Slot slot : all_slots) {
    const wire::ControllerReport& report = get_controller(view, slot).report;
    if (const uint64_t count = report.stalled_volume_count()) {
      obstacles.push_back(
          {"destage_stalled",
           fmt::format("controller {} cannot destage {} volumes", to_string(slot), count),
           "repair the drive or record that its log names"});
    }
    if (const uint64_t count = report.recent_io().error_count()) {
      obstacles.push_back({"media_errors",
                           fmt::format("controller {} returned {} media errors in the last 10 s",
                                       to_string(slot), count),
                           "run `dyad status` for the drive or the lost blocks"});
    }
  }
}

void check_lowering(const ArrayView& view, const State& state, Obstacles& obstacles) {
  if (state.step() != State::LOWER_FORMAT) {
    return;
  }
  std::ranges::move(check_conversion_drives(view), std::back_inserter(obstacles));
  for (const Slot slot : all_slots) {
    if (!get_firmware(view, slot).error().empty()) {
      add_pending_conversion(view, state, slot, obstacles);
    }
  }
}

void check_host_paths(const ArrayView& view, Slot slot, Obstacles& obstacles) {
  // Only the mirror session carries the partner's host paths.
  if (!view.mirror_connected) {
    return;
  }
  // A host cannot fail over from one protocol to the other.
  std::set<std::pair<HostId, bool>> handled_hosts;
  for (const wire::HostPath& path : get_controller(view, get_partner(slot)).report.host_paths()) {
    if (!path.is_unconfirmed()) {
      handled_hosts.emplace(path.host_id(), path.is_iscsi());
    }
  }
  for (const wire::HostPath& path : get_controller(view, slot).report.host_paths()) {
    if (const HostId host_id = path.host_id();
        handled_hosts.emplace(host_id, path.is_iscsi()).second) {
      obstacles.push_back(
          {"last_host_path",
           fmt::format("host {} would lose its last path when controller {} restarts",
                       get_host_name(view, host_id), to_string(slot)),
           fmt::format("connect it to controller {}", to_string(get_partner(slot)))});
    }
  }
}

void check_mirror_protocol(const ArrayView& view, Slot slot, const wire::FirmwareImage& next_image,
                           Obstacles& obstacles) {
  const wire::FirmwareImage partner = get_running_image(view, get_partner(slot));
  if (!partner.id().empty() && !share_mirror_protocol(next_image, partner)) {
    const bool too_new = next_image.min_mirror_protocol() > partner.max_mirror_protocol();
    obstacles.push_back(
        {too_new ? "image_too_new" : "image_too_old",
         fmt::format("firmware {} is too {}: it speaks mirror protocols {} to {}, and controller "
                     "{} speaks {} to {}",
                     next_image.version(), too_new ? "new" : "old",
                     next_image.min_mirror_protocol(), next_image.max_mirror_protocol(),
                     to_string(get_partner(slot)), partner.min_mirror_protocol(),
                     partner.max_mirror_protocol()),
         "install the releases in between first"});
  }
}

std::vector<HostId> get_connected_hosts(const ArrayView& view, Slot slot) {
  std::set<HostId> host_ids;
  for (const wire::HostPath& path : get_controller(view, slot).report.host_paths()) {
    host_ids.insert(path.host_id());
  }
  return {host_ids.begin(), host_ids.end()};
}

std::optional<Slot> select_next_slot(const ArrayView& view, const State& state) {
  // The evacuated controller goes first, because its volumes have moved already.
  const Slot first = state.has_evacuated_slot() ? to_slot(state.evacuated_slot()) : Slot::a;
  std::optional<Slot> blocked_slot;
  for (const Slot slot : {first, get_partner(first)}) {
    if (needs_restart(view, state, slot)) {
      if (find_restart_obstacles(view, state, slot).empty()) {
        return slot;
      }
      blocked_slot = blocked_slot.value_or(slot);
    }
  }
  return blocked_slot;
}

Obstacles find_staging_obstacles(const ArrayView& view, const State& state) {
  Obstacles obstacles;
  for (const Slot slot : all_slots) {
    if (state.operation() == State::UPGRADE) {
      check_staged(view, slot, state.target(), obstacles);
    } else if (needs_restart(view, state, slot)) {
      check_staged(view, slot, get_required_image(view, state, slot), obstacles);
    }
  }
  // An upgrade that could not finish does not begin, but a rollback does.
  if (state.operation() == State::UPGRADE) {
    check_enclosure_staged(view, state, obstacles);
  }
  return obstacles;
}

Obstacles find_restart_obstacles(const ArrayView& view, const State& state, Slot slot) {
  Obstacles obstacles;
  // Redundancy may return only after a rollback, and a spare should not resync twice. So these
  // may restart a controller as soon as its partner serves every volume.
  const ControllerView& partner = get_controller(view, get_partner(slot));
  const bool partner_serves_all =
      partner.online && partner.report.serving() && view.enclosure_reachable &&
      view.state != RedundancyState::offline &&
      count_owned_volumes(view, get_partner(slot)) == view.volumes.size();
  if (state.operation() == State::UPGRADE || !partner_serves_all) {
    check_redundancy(view, obstacles);
  }
  const wire::FirmwareImage& image = get_required_image(view, state, slot);
  if (obstacles.empty()) {
    check_online(view, slot, obstacles);
  }
  if (obstacles.empty()) {
    check_staged(view, slot, image, obstacles);
  }
  if (state.operation() == State::UPGRADE) {
    check_drives(view, obstacles);
  }
  check_mirror_protocol(view, slot, image, obstacles);
  check_host_paths(view, slot, obstacles);
  return obstacles;
}

bool is_ownership_settled(const ArrayView& view) {
  return view.balanced || view.state != RedundancyState::redundant;
}

Obstacles find_step_obstacles(const ArrayView& view, const State& state) {
  Obstacles obstacles;
  switch (state.step()) {
    case State::IDLE:
      break;
    case State::STAGE:
      return find_staging_obstacles(view, state);
    case State::PRECHECK:
      return find_precheck_obstacles(view, state);
    case State::EVACUATE:
      obstacles = find_restart_obstacles(view, state, get_current_slot(state));
      check_evacuated(view, get_current_slot(state), obstacles);
      break;
    case State::RESTART:
      check_restarted(view, state, obstacles);
      break;
    case State::REJOIN:
    case State::RESTORE_PATHS:
    case State::RESTART_PORTALS:
    case State::RESTART_ENCLOSURE:
    case State::REBALANCE:
    case State::LOWER_FORMAT:
    case State::RAISE_FORMAT:
      check_redundant_step(view, state, obstacles);
      break;
    default:
      obstacles.push_back({"unknown_step", "the partner's newer firmware runs this step",
                           "ask the partner for the status"});
  }
  return obstacles;
}

bool should_restart_now(const ArrayView& view, const State& state) {
  const Slot slot = view.local_slot;
  if (!needs_restart(view, state, slot) ||
      !stores_image(view, slot, get_required_image(view, state, slot))) {
    return false;
  }
  return must_restart_unmirrored(view, state) ||
         (state.step() == State::RESTART && !state.paused() &&
          state.restart_boot_id() == get_controller(view, slot).report.boot_id() &&
          count_owned_volumes(view, slot) == 0 &&
          find_restart_obstacles(view, state, slot).empty());
}

}  // namespace dyad::upgrade
