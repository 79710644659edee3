#include "controller/management/upgrade/commands.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/base/checksum.h"
#include "common/format/versions.h"
#include "controller/management/upgrade/assignment.h"
#include "controller/management/upgrade/gates.h"
#include "controller/management/upgrade/load_check.h"
#include "controller/management/upgrade/services.h"
#include "controller/management/upgrade/transitions.h"

namespace dyad::upgrade {
namespace {

std::vector<Slot> list_slots(std::optional<Slot> slot) {
  return slot ? std::vector{*slot} : std::vector{Slot::a, Slot::b};
}

bool is_assigned_to_all(const State& state, const std::vector<Slot>& slots,
                        const wire::FirmwareImage& image) {
  return std::ranges::all_of(slots, [&](Slot slot) { return is_assigned(state, slot, image); });
}

bool is_in_progress(const State& state, State::Operation operation) {
  return state.step() != State::IDLE && state.operation() == operation;
}

bool is_upgrading_to(const State& state, const wire::FirmwareImage& image) {
  return is_in_progress(state, State::UPGRADE) && state.target().id() == image.id();
}

// No controller restarts before the format level is lowered, so such a rollback can be withdrawn.
bool withdraws_rollback(const State& state, const wire::FirmwareImage& image) {
  return state.operation() == State::ROLLBACK && state.step() == State::LOWER_FORMAT &&
         state.paused() && state.target().id() == image.id();
}

void check_supervised(const ArrayView& view, Obstacles& obstacles) {
  for (const Slot slot : all_slots) {
    if (get_controller(view, slot).online && get_firmware(view, slot).image_id().empty()) {
      obstacles.push_back({"no_supervisor",
                           fmt::format("controller {} runs without a supervisor", to_string(slot)),
                           "start it with dyad-supervisor"});
    }
  }
}

// The partner needs the image port, and hosts and clients need the other addresses.
void check_listening(const ArrayView& view, Obstacles& obstacles) {
  for (const Slot slot : all_slots) {
    for (const std::string& error : get_controller(view, slot).report.listen_errors()) {
      obstacles.push_back({"listen_failed",
                           fmt::format("controller {}: {}", to_string(slot), error),
                           "configure the address on its machine, or free the port"});
    }
  }
}

// The local controller has just stored the image, but its partner fetches it only after a start.
void check_partner_storage(const ArrayView& view, Obstacles& obstacles) {
  const Slot slot = get_partner(view.local_slot);
  const std::string& error = get_firmware(view, slot).error();
  if (get_controller(view, slot).online && !error.empty()) {
    obstacles.push_back({"firmware_error", fmt::format("controller {}: {}", to_string(slot), error),
                         "correct the error on its machine"});
  }
}

template <typename Report>
void check_trust(std::string_view name, const Report& report, const wire::FirmwareImage& image,
                 Obstacles& obstacles) {
  if (!report.trusted_key_ids().empty() &&
      std::ranges::count(report.trusted_key_ids(), image.key_id()) == 0) {
    obstacles.push_back(
        {"key_not_trusted",
         fmt::format("{} does not trust the key of firmware {}", name, image.version()),
         "add the key to its trusted keys, and restart it"});
  }
}

// The local controller has verified the image. The other components get it only after a start.
void check_other_components(const ArrayView& view, const wire::FirmwareImage& image,
                            Obstacles& obstacles) {
  const Slot partner = get_partner(view.local_slot);
  check_trust(fmt::format("controller {}", to_string(partner)), get_firmware(view, partner), image,
              obstacles);
  for (const Service& service : list_services(view)) {
    if (!image.has_components() || service.runs_image(image)) {
      continue;
    }
    if (service.slot) {
      check_portal_addresses(view, service, obstacles);
    }
    if (service.stores_image(image)) {
      continue;
    }
    check_trust(service.get_name(), service.report, image, obstacles);
    if (!service.report.error().empty()) {
      obstacles.push_back({"firmware_error",
                           fmt::format("{}: {}", service.get_name(), service.report.error()),
                           "correct the error on its machine"});
    }
  }
}

void check_format_level(const ArrayView& view, const FormatConverter* converter,
                        const wire::FirmwareImage& image, Obstacles& obstacles) {
  const uint32_t level = view.config->format_level();
  const std::string levels = fmt::format("it reads format levels {} to {}, and the array is at {}",
                                         image.min_format_level(), image.max_format_level(), level);
  if (image.min_format_level() > level) {
    obstacles.push_back({"image_too_new",
                         fmt::format("firmware {} is too new: {}", image.version(), levels),
                         "install and activate the releases in between first"});
  } else if (image.max_format_level() < get_firmware(view, view.local_slot).min_format_level()) {
    obstacles.push_back({"image_too_old",
                         fmt::format("firmware {} is too old: {}", image.version(), levels),
                         "install the releases in between first"});
  } else if (image.max_format_level() < level) {
    std::ranges::move(
        list_conversion_obstacles(
            view, converter, image.max_format_level(),
            {.code = "feature_in_use",
             .remedy = fmt::format("stop using what firmware {} lacks", image.version())}),
        std::back_inserter(obstacles));
  }
}

void check_no_other_operation(const State& state, const wire::FirmwareImage& image,
                              Obstacles& obstacles) {
  if (state.step() != State::IDLE && state.operation() != State::CONVERGENCE &&
      !is_upgrading_to(state, image) && !withdraws_rollback(state, image)) {
    obstacles.push_back({"operation_in_progress",
                         "another upgrade, rollback or activation is in progress",
                         "wait for it, resume it or roll it back"});
  } else if (is_assignment_mixed(state) && !is_assigned_to_any(state, image)) {
    obstacles.push_back({"mixed_versions",
                         fmt::format("the controllers run firmware {} and {}",
                                     state.source().version(), state.target().version()),
                         "finish that upgrade or roll it back"});
  }
}

// Returns the obstacles that do not depend on the array's health.
Obstacles find_image_obstacles(const ArrayView& view, const FormatConverter* converter,
                               const wire::FirmwareImage& image, std::optional<Slot> slot) {
  Obstacles obstacles;
  check_mirror_protocol(view, slot.value_or(Slot::a), image, obstacles);
  if (obstacles.empty()) {
    check_format_level(view, converter, image, obstacles);
  }
  check_no_other_operation(view.config->upgrade(), image, obstacles);
  check_supervised(view, obstacles);
  return obstacles;
}

// The image that `image` replaces becomes the source.
void set_target(State& state, const wire::FirmwareImage& image) {
  const Slot slot = is_assigned(state, Slot::a, image) ? Slot::b : Slot::a;
  *state.mutable_source() = wire::FirmwareImage(get_assigned_image(state, slot));
  *state.mutable_target() = image;
  state.set_on_trial(true);
}

}  // namespace

Obstacles check_upgrade(const ArrayView& view, const FormatConverter* converter,
                        const wire::FirmwareImage& image, std::optional<Slot> slot) {
  Obstacles obstacles = find_image_obstacles(view, converter, image, slot);
  check_redundancy(view, obstacles);
  check_drives(view, obstacles);
  check_listening(view, obstacles);
  check_partner_storage(view, obstacles);
  check_other_components(view, image, obstacles);
  check_load(view, obstacles);
  for (const Slot restarted_slot : list_slots(slot)) {
    if (!runs_image(view, restarted_slot, image)) {
      check_host_paths(view, restarted_slot, obstacles);
    }
  }
  return obstacles;
}

Obstacles check_level_rise(const ArrayView& view, const FormatConverter* converter,
                           uint32_t level) {
  Obstacles obstacles = check_machines(view, level);
  if (obstacles.empty() && level > view.config->format_level() && format_levels.contains(level)) {
    return list_conversion_obstacles(
        view, converter, level, {.code = "conversion_refused", .remedy = "correct that first"});
  }
  return obstacles;
}

Obstacles check_activation(const ArrayView& view, const FormatConverter* converter) {
  const State& state = view.config->upgrade();
  Obstacles obstacles;
  if (is_in_progress(state, State::ACTIVATION)) {
    return obstacles;
  }
  check_supervised(view, obstacles);
  check_redundancy(view, obstacles);
  if (!obstacles.empty()) {
    return obstacles;
  }
  const wire::FirmwareImage& image = get_assigned_image(state, Slot::a);
  if (state.step() != State::IDLE || is_assignment_mixed(state) ||
      !runs_image(view, Slot::a, image) || !runs_image(view, Slot::b, image) ||
      !std::ranges::all_of(list_services(view), [&](const Service& service) {
        return !image.has_components() || service.runs_image(image);
      })) {
    return {{"mixed_versions",
             "activation needs both controllers on the same firmware as the other components, with "
             "no upgrade or rollback in progress",
             "finish the upgrade, or roll it back"}};
  }
  return check_level_rise(view, converter, image.max_format_level());
}

Obstacles check_rollback(const ArrayView& view, const FormatConverter* converter) {
  const State& state = view.config->upgrade();
  Obstacles obstacles;
  if (!state.has_source() || !is_assigned_to_any(state, state.target())) {
    return obstacles;
  }
  check_supervised(view, obstacles);
  check_format_level(view, converter, state.source(), obstacles);
  if (is_image_lost(view, state.source())) {
    obstacles.push_back(
        {"image_not_staged",
         fmt::format("neither controller stores firmware {}", state.source().version()),
         "install it with `dyad upgrade start`"});
  }
  return obstacles;
}

Status start_upgrade(const ArrayView& view, const FormatConverter* converter,
                     const wire::FirmwareImage& image, const RollOptions& options, State& state) {
  const bool repeated = is_upgrading_to(state, image);
  if (!repeated) {
    Obstacles obstacles = find_image_obstacles(view, converter, image, options.slot);
    check_online(view, get_partner(view.local_slot), obstacles);
    check_not_drained(view, obstacles);
    RETURN_IF_ERROR(make_refusal(obstacles));
  }
  if (!has_assignment(state)) {
    reset_assignment(state, get_running_image(view, view.local_slot));
  }
  state.clear_failure();
  const std::vector<Slot> slots = list_slots(options.slot);
  if (is_assigned_to_all(state, slots, image)) {
    return state.step() == State::IDLE ? resume_operation(state) : Status();
  }
  if (!withdraws_rollback(state, image)) {
    set_target(state, image);
  }
  for (const Slot slot : slots) {
    assign_image(state, slot, image);
  }
  state.set_staging_boot_id(get_controller(view, view.local_slot).report.boot_id());
  begin_operation(view, State::UPGRADE, options.pause_step, state);
  return {};
}

Status start_rollback(const ArrayView& view, const FormatConverter* converter,
                      const RollOptions& options, State& state) {
  if (!has_assignment(state) || !state.has_source()) {
    return make_error(StatusCode::kFailedPrecondition, "there is no upgrade to roll back");
  }
  const wire::FirmwareImage& source = state.source();
  state.clear_failure();
  if (is_assigned_to_all(state, list_slots(options.slot), source)) {
    return state.step() == State::IDLE ? resume_operation(state) : Status();
  }
  RETURN_IF_ERROR(make_refusal(check_rollback(view, converter)));
  for (const Slot slot : all_slots) {
    // The rollback of one controller also cancels its partner's upgrade, unless that has happened.
    if (options.slot.value_or(slot) == slot ||
        (is_in_progress(state, State::UPGRADE) && runs_image(view, slot, source))) {
      assign_image(state, slot, source);
    }
  }
  state.set_on_trial(state.on_trial() && is_assigned_to_any(state, state.target()));
  begin_operation(view, State::ROLLBACK, options.pause_step, state);
  return {};
}

Status start_activation(const ArrayView& view, const FormatConverter* converter, State& state) {
  if (is_in_progress(state, State::ACTIVATION)) {
    return {};
  }
  RETURN_IF_ERROR(make_refusal(check_activation(view, converter)));
  state.clear_failure();
  state.set_on_trial(false);
  if (get_assigned_image(state, Slot::a).max_format_level() > view.config->format_level()) {
    begin_operation(view, State::ACTIVATION, State::IDLE, state);
  }
  return {};
}

Status pause_operation(State& state) {
  if (state.step() == State::IDLE) {
    return make_error(StatusCode::kFailedPrecondition, "no upgrade or rollback is in progress");
  }
  state.set_paused(true);
  state.clear_pending_format_level();
  return {};
}

Status resume_operation(State& state) {
  state.set_paused(false);
  state.set_attempt(state.attempt() + 1);
  return {};
}

std::string get_revision(const State& state) {
  return fmt::format("{}-{:08x}", state.attempt(), compute_crc32c(view_bytes(state.note())));
}

Status apply_client_options(const ClientOptions& options, State& state) {
  if (!options.expected_revision.empty() && options.expected_revision != get_revision(state)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "if_revision does not match: the upgrade's revision is {}",
                      get_revision(state));
  }
  if (options.note.size() > max_note_bytes ||
      !std::ranges::all_of(options.note, absl::ascii_isprint)) {
    return make_input_error("note must be at most {} printable ASCII characters", max_note_bytes);
  }
  if (!options.note.empty()) {
    state.set_note(options.note);
  }
  return {};
}

}  // namespace dyad::upgrade
