#include "controller/management/upgrade/assignment.h"

#include <algorithm>

#include "common/image/image.h"
#include "controller/management/upgrade/services.h"

namespace dyad::upgrade {
namespace {

bool lacks_required_image(const ArrayView& view, const State& state, Slot slot) {
  return has_assignment(state) && !get_firmware(view, slot).image_id().empty() &&
         !runs_image(view, slot, get_required_image(view, state, slot));
}

}  // namespace

const wire::SlotConfig& get_slot_config(const ArrayView& view, Slot slot) {
  const int index = static_cast<int>(slot);
  return index < view.config->slots_size() ? view.config->slots(index)
                                           : wire::SlotConfig::default_instance();
}

wire::FirmwareImage get_running_image(const ArrayView& view, Slot slot) {
  const wire::FirmwareReport& report = get_firmware(view, slot);
  wire::FirmwareImage image;
  image.set_id(report.image_id());
  image.set_version(report.version());
  image.set_min_format_level(report.min_format_level());
  image.set_max_format_level(report.max_format_level());
  image.set_min_mirror_protocol(report.min_mirror_protocol());
  image.set_max_mirror_protocol(report.max_mirror_protocol());
  image.set_has_components(report.has_components());
  return image;
}

bool runs_image(const ArrayView& view, Slot slot, const wire::FirmwareImage& image) {
  return get_firmware(view, slot).image_id() == image.id();
}

bool stores_image(const ArrayView& view, Slot slot, const wire::FirmwareImage& image) {
  const auto& image_ids = get_firmware(view, slot).stored_image_ids();
  return std::find(image_ids.begin(), image_ids.end(), image.id()) != image_ids.end();
}

bool are_both_images_known(const ArrayView& view) {
  return std::ranges::all_of(view.controllers, [](const ControllerView& controller) {
    return controller.online && !controller.report.firmware().image_id().empty();
  });
}

bool is_image_lost(const ArrayView& view, const wire::FirmwareImage& image) {
  return are_both_images_known(view) && !stores_image(view, Slot::a, image) &&
         !stores_image(view, Slot::b, image);
}

bool share_mirror_protocol(const wire::FirmwareImage& first, const wire::FirmwareImage& second) {
  return first.min_mirror_protocol() <= second.max_mirror_protocol() &&
         second.min_mirror_protocol() <= first.max_mirror_protocol();
}

size_t count_owned_volumes(const ArrayView& view, Slot slot) {
  return std::ranges::count_if(view.volumes,
                               [slot](const auto& entry) { return entry.second.owner == slot; });
}

bool has_assignment(const State& state) { return state.assigned_image_ids_size() == 2; }

const wire::FirmwareImage& get_assigned_image(const State& state, Slot slot) {
  return is_assigned(state, slot, state.source()) ? state.source() : state.target();
}

bool is_assigned(const State& state, Slot slot, const wire::FirmwareImage& image) {
  return has_assignment(state) && state.assigned_image_ids(static_cast<int>(slot)) == image.id();
}

bool is_assigned_to_any(const State& state, const wire::FirmwareImage& image) {
  return is_assigned(state, Slot::a, image) || is_assigned(state, Slot::b, image);
}

bool is_assignment_mixed(const State& state) {
  return has_assignment(state) && state.assigned_image_ids(0) != state.assigned_image_ids(1);
}

void assign_image(State& state, Slot slot, const wire::FirmwareImage& image) {
  state.set_assigned_image_ids(static_cast<int>(slot), image.id());
}

void reset_assignment(State& state, const wire::FirmwareImage& image) {
  *state.mutable_target() = image;
  state.clear_assigned_image_ids();
  state.add_assigned_image_ids(image.id());
  state.add_assigned_image_ids(image.id());
  state.clear_source();
}

const wire::FirmwareImage& get_required_image(const ArrayView& view, const State& state,
                                              Slot slot) {
  const uint32_t level = view.config->format_level();
  const wire::FirmwareImage running = get_running_image(view, slot);
  if (state.on_trial() && !running.id().empty() && !image::can_read_level(running, level) &&
      image::can_read_level(state.source(), level) && !is_image_lost(view, state.source())) {
    return state.source();
  }
  const wire::FirmwareImage& assigned = get_assigned_image(state, slot);
  if (image::can_read_level(assigned, level) || !state.has_source()) {
    return assigned;
  }
  return is_assigned(state, slot, state.source()) ? state.target() : state.source();
}

uint32_t get_required_format_level(const ArrayView& view, const State& state) {
  const uint32_t max_level = std::min(get_assigned_image(state, Slot::a).max_format_level(),
                                      get_assigned_image(state, Slot::b).max_format_level());
  return state.operation() == State::ACTIVATION ? max_level
                                                : std::min(max_level, view.config->format_level());
}

uint32_t count_boot_failures(const State& state, const wire::BootFailure& failure,
                             const wire::FirmwareImage& image) {
  const bool matches = failure.attempt() == state.attempt() && failure.image_id() == image.id();
  return matches ? failure.failure_count() : 0;
}

wire::BootDirective make_base_directive(const ArrayView& view) {
  const State& state = view.config->upgrade();
  wire::BootDirective directive;
  directive.set_attempt(state.attempt());
  directive.set_format_level(std::max(view.config->format_level(), state.pending_format_level()));
  directive.set_configured(true);
  return directive;
}

bool has_exhausted_retries(const ArrayView& view, const State& state, Slot slot) {
  return lacks_required_image(view, state, slot) &&
         count_boot_failures(state, get_firmware(view, slot).boot_failure(),
                             get_required_image(view, state, slot)) >= max_boot_failure_count;
}

bool needs_restart(const ArrayView& view, const State& state, Slot slot) {
  return lacks_required_image(view, state, slot) && !has_exhausted_retries(view, state, slot);
}

bool needs_convergence(const ArrayView& view, const State& state) {
  return std::ranges::any_of(all_slots,
                             [&](Slot slot) {
                               return get_controller(view, slot).online &&
                                      needs_restart(view, state, slot);
                             }) ||
         find_service_step(view, state);
}

}  // namespace dyad::upgrade
