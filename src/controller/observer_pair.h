#pragma once

#include "controller/control_plane/failover_observer.h"

namespace dyad {

// Passes each call to two observers, which must outlive it.
class ObserverPair final : public FailoverObserver {
 public:
  ObserverPair(FailoverObserver& first, FailoverObserver& second) : observers_{&first, &second} {}

  void on_partner_report(const wire::ControllerReport& report) override {
    call_both(&FailoverObserver::on_partner_report, report);
  }
  void on_session_closed(const Status& cause, TimePoint last_message_time) override {
    call_both(&FailoverObserver::on_session_closed, cause, last_message_time);
  }
  void on_transaction_start() override { call_both(&FailoverObserver::on_transaction_start); }
  void on_assignment(OwnershipSummary summary) override {
    call_both(&FailoverObserver::on_assignment, summary);
  }
  void on_resync_counters(ResyncCounters counters) override {
    call_both(&FailoverObserver::on_resync_counters, counters);
  }
  void add_figures(wire::ControllerReport& report) override {
    call_both(&FailoverObserver::add_figures, report);
  }
  void add_events(wire::ControllerReport& report) override {
    call_both(&FailoverObserver::add_events, report);
  }

 private:
  template <typename Function, typename... Arguments>
  void call_both(Function function, Arguments&... arguments) {
    for (FailoverObserver* observer : observers_) {
      (observer->*function)(arguments...);
    }
  }

  std::array<FailoverObserver*, 2> observers_;
};

}  // namespace dyad
