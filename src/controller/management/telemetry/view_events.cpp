#include "controller/management/telemetry/view_events.h"

#include "controller/management/telemetry/drive_events.h"
#include "controller/management/telemetry/snapshot_events.h"
#include "controller/management/upgrade/upgrade_status.h"

namespace dyad::telemetry {
namespace {

uint64_t get_stalled_volume_count(const ArrayView& view) {
  return view.controllers[to_index(view.local_slot)].report.stalled_volume_count();
}

bool is_drained(const ArrayView& view) {
  return view.config->slots(static_cast<int>(view.local_slot)).drained();
}

// Both controllers see a step and derive the same event ID from it, so the log has it once.
uint64_t get_upgrade_step_id(const ArrayView& view) {
  const wire::UpgradeState& state = view.config->upgrade();
  return state.attempt() << 24 | static_cast<uint64_t>(state.operation()) << 16 |
         static_cast<uint64_t>(state.step()) << 8 | state.current_slot() << 1 |
         (state.paused() ? 1U : 0U);
}

wire::Event make_upgrade_event(const ArrayView& view, EventLog& events) {
  const upgrade::UpgradeStatus status = upgrade::get_upgrade_status(view);
  std::string message = fmt::format("Firmware {}{}{}: {}", status.source.version(),
                                    status.source.version().empty() ? "" : " to ",
                                    status.target.version(), to_string(status.phase));
  if (status.step != upgrade::State::IDLE) {
    message += fmt::format(", {}step {}", status.paused ? "paused at " : "",
                           upgrade::get_step_name(status.step));
  }
  if (status.current_slot) {
    message += fmt::format(" of controller {}", to_string(*status.current_slot));
  }
  if (!status.failure.empty()) {
    message += fmt::format(" ({})", status.failure);
  }
  wire::Event event = events.make_event("upgrade", std::move(message), !status.failure.empty());
  event.set_id(get_upgrade_step_id(view));
  return event;
}

}  // namespace

void record_view_changes(const ArrayView& previous, const ArrayView& view, EventLog& events) {
  if (const bool is_lost = !view.enclosure_reachable; is_lost == previous.enclosure_reachable) {
    events.record_event(events.make_event(
        "enclosure", is_lost ? "The enclosure is unreachable" : "The enclosure is reachable again",
        is_lost));
  }
  if (const bool is_stalled = get_stalled_volume_count(view) > 0;
      is_stalled != (get_stalled_volume_count(previous) > 0)) {
    events.record_event(events.make_event(
        "destage", is_stalled ? "Destage is failing" : "Destage works again", is_stalled));
  }
  if (is_drained(view) != is_drained(previous)) {
    events.record_event(
        events.make_event("drain", is_drained(view) ? "The drain began" : "The drain ended"));
  }
  record_drive_events(previous.config->store(), view.config->store(), events);
  record_snapshot_events(*previous.config, *view.config, events);
  if (get_upgrade_step_id(view) != get_upgrade_step_id(previous)) {
    events.merge_event(make_upgrade_event(view, events));
  }
}

}  // namespace dyad::telemetry
