#include "controller/control_plane/shutdown.h"

#include <algorithm>

namespace dyad {
namespace {

constexpr Duration poll_interval = 200ms;
// The last controller stays this long after the confirmation, to deliver its reply.
constexpr Duration reply_duration = 1s;

bool is_local_boot_listed(const ArrayView& view) {
  return is_shutting_down(*view.config,
                          view.controllers[to_index(view.local_slot)].report.boot_id());
}

bool is_partner_online(const ArrayView& view) {
  return view.controllers[to_index(get_partner(view.local_slot))].online;
}

bool are_caches_clean(const ArrayView& view) {
  return view.enclosure_reachable && view.state != RedundancyState::offline &&
         sum_online_reports(view, &wire::ControllerReport::dirty_bytes) == 0;
}

}  // namespace

std::string_view to_string(ShutdownPhase phase) {
  constexpr std::array names{"none", "destaging", "destaged"};
  return names.at(static_cast<size_t>(phase));
}

ShutdownPhase get_shutdown_phase(const ArrayView& view) {
  if (!is_local_boot_listed(view)) {
    return ShutdownPhase::none;
  }
  const bool is_complete_on_drives = std::ranges::all_of(
      view.volumes, [](const auto& entry) { return entry.second.required_record_count == 0U; });
  return is_complete_on_drives && are_caches_clean(view) && !is_partner_online(view)
             ? ShutdownPhase::destaged
             : ShutdownPhase::destaging;
}

bool is_shutting_down(const wire::ArrayConfig& config, BootId boot_id) {
  return std::ranges::count(config.shutdown().boot_ids(), boot_id) > 0;
}

wire::ShutdownState make_shutdown_state(const ArrayView& view) {
  wire::ShutdownState state;
  for (const ControllerView& controller : view.controllers) {
    if (controller.online) {
      state.add_boot_ids(controller.report.boot_id());
    }
  }
  return state;
}

ShutdownSequencer::ShutdownSequencer(Reactor& reactor, ControlPlane& control_plane,
                                     Callback<void()> on_stop)
    : control_plane_(control_plane),
      on_stop_(std::move(on_stop)),
      poll_timer_(reactor.create_timer([this] { take_next_step(); })) {
  control_plane.add_observer([this] {
    if (!poll_timer_->is_pending()) {
      poll_timer_->start(poll_interval);
    }
  });
}

void ShutdownSequencer::take_next_step() {
  const ArrayView view = control_plane_.get_view();
  const ShutdownPhase phase = get_shutdown_phase(view);
  const bool is_confirmed = phase == ShutdownPhase::destaged && view.config->shutdown().confirmed();
  confirmed_duration_ = is_confirmed ? confirmed_duration_ + poll_interval : Duration();
  if (!view.config->has_shutdown()) {
    return;
  }
  poll_timer_->start(poll_interval);
  const bool should_exit_first =
      view.local_slot == Slot::b && is_partner_online(view) && are_caches_clean(view);
  if (phase == ShutdownPhase::none) {
    cancel_earlier_shutdown();
  } else if (should_exit_first || confirmed_duration_ >= reply_duration) {
    on_stop_();
  }
}

void ShutdownSequencer::cancel_earlier_shutdown() {
  const auto clear_shutdown = [](const ArrayView& view, wire::ArrayConfig& config) {
    if (!config.has_shutdown() || is_local_boot_listed(view)) {
      return absl::CancelledError("the earlier shutdown has ended");
    }
    config.clear_shutdown();
    return Status();
  };
  // The next poll repeats a change that failed.
  control_plane_.update_config(clear_shutdown, [](const Status&) {});
}

}  // namespace dyad
