#include "lab/scenario/observer.h"

#include <algorithm>

#include "common/base/polling.h"

namespace dyad::scenario {
namespace {

using lab::ArrayStatus;
using lab::ControllerStatus;

bool has_controller_with(const ArrayStatus& status, uint32_t owned_volume_count) {
  return std::ranges::count(status.controllers, owned_volume_count,
                            &ControllerStatus::owned_volume_count) > 0;
}

}  // namespace

const StatusOr<ArrayStatus>& Observer::take_sample() {
  const TimePoint request_time = get_time();
  last_sample_ = read_status();
  if (last_sample_.ok()) {
    if (last_sample_->state == "redundant") {
      model_.record_redundancy();
      update_outages(request_time);
    }
    detect_failback(*last_sample_);
    for (ControllerStatus& controller : last_sample_->controllers) {
      charge_drive_traffic(controller);
    }
    timeline_.samples.push_back({request_time, *last_sample_});
  }
  return last_sample_;
}

// Stays with one controller for as long as it answers, because a survivor has the best view.
StatusOr<ArrayStatus> Observer::read_status() {
  StatusOr<ArrayStatus> status = absl::UnavailableError("no controller is running");
  for (const Slot slot : {preferred_slot_, get_partner(preferred_slot_)}) {
    if (!status.ok() && model_.is_responsive(lab::to_node(slot)) &&
        (model_.reaches_enclosure(slot) || !model_.reaches_enclosure(get_partner(slot)))) {
      status = reader_.read_status(slot);
      preferred_slot_ = slot;
    }
  }
  RETURN_IF_ERROR(status.status());
  for (const ControllerStatus& controller : status->controllers) {
    if (controller.is_online && killed_boot_ids_.contains(controller.boot_id)) {
      return absl::UnavailableError("the status still shows a killed controller as online");
    }
  }
  return status;
}

void Observer::detect_failback(const ArrayStatus& status) {
  if (!is_failback_expected_ || timeline_.samples.empty()) {
    return;
  }
  const Sample& previous = timeline_.samples.back();
  if (has_controller_with(previous.status, previous.status.volume_count) &&
      !has_controller_with(status, 0) && previous.time > get_current_event().begin_time) {
    begin_event("failback");
    get_current_event().begin_time = previous.time;
  }
}

// Moves the increase of the controller's counters to the current event.
void Observer::charge_drive_traffic(ControllerStatus& controller) {
  for (const auto& [cause, totals] : std::exchange(controller.drive_traffic, {})) {
    lab::IoTotals& charged = charged_traffic_[controller.boot_id][cause];
    const lab::IoTotals increase = totals.subtract(charged);
    charged += increase;
    if (!timeline_.events.empty() && !timeline_.has_ended()) {
      get_current_event().drive_traffic[cause] += increase;
    }
  }
}

void Observer::update_outages(TimePoint time) {
  std::vector<history::TimeWindow>& outages = timeline_.outages;
  const bool is_in_outage = !outages.empty() && outages.back().end == TimePoint::max();
  if (is_in_outage && model_.is_service_required()) {
    outages.back().end = time;
  } else if (!is_in_outage && !model_.is_service_required()) {
    outages.push_back({time, TimePoint::max()});
  }
}

void Observer::begin_event(const std::string& name) {
  timeline_.events.push_back({.name = name, .begin_time = get_time()});
  if (last_sample_.ok() && last_sample_->state != "offline") {
    get_current_event().dirty_bytes = last_sample_->dirty_bytes;
  }
  is_failback_expected_ = false;
}

void Observer::record_fault(const lab::Fault& fault) {
  const bool was_service_required = model_.is_service_required();
  const bool is_failure = model_.apply_fault(fault);
  Event& event = get_current_event();
  if (is_failure || !was_service_required) {
    event.pause_limit = failure_pause_limit;
  }
  update_outages(event.begin_time);

  for (const Slot slot : all_slots) {
    if (fault.ends_boot() && !timeline_.samples.empty() &&
        std::ranges::count(fault.nodes, lab::to_node(slot)) > 0) {
      killed_boot_ids_.insert(timeline_.samples.back().status.controllers[to_index(slot)].boot_id);
    }
  }
  expect_failback();
}

}  // namespace dyad::scenario
