#pragma once

#include "lab/scenario/fault_model.h"
#include "lab/scenario/timeline.h"

namespace dyad::scenario {

// Samples an array's status and records the timeline.
class Observer {
 public:
  Observer(lab::StatusReader reader, Timeline& timeline)
      : reader_(std::move(reader)), timeline_(timeline) {}

  // Fails if no controller answers, or if the answer still shows a killed controller as online.
  const StatusOr<lab::ArrayStatus>& take_sample();
  const StatusOr<lab::ArrayStatus>& get_last_sample() const { return last_sample_; }

  void begin_event(const std::string& name);
  Event& get_current_event() { return timeline_.events.back(); }
  // Call it just before the fault is injected, and after its event has begun.
  void record_fault(const lab::Fault& fault);
  // Begins the event "failback" if volumes return to an idle controller during the current event.
  void expect_failback() { is_failback_expected_ = true; }

  const FaultModel& get_fault_model() const { return model_; }

 private:
  StatusOr<lab::ArrayStatus> read_status();
  void detect_failback(const lab::ArrayStatus& status);
  void charge_drive_traffic(lab::ControllerStatus& controller);
  void update_outages(TimePoint time);

  lab::StatusReader reader_;
  Timeline& timeline_;
  FaultModel model_;
  StatusOr<lab::ArrayStatus> last_sample_;
  Slot preferred_slot_ = Slot::a;
  std::set<std::string> killed_boot_ids_;
  std::map<std::string, lab::DriveTraffic> charged_traffic_;  // By boot ID.
  bool is_failback_expected_ = false;
};

}  // namespace dyad::scenario
