#pragma once

#include <optional>

#include "controller/control_plane/failover_observer.h"
#include "controller/management/telemetry/event_log.h"

namespace dyad::telemetry {

// Follows the resyncs that this controller sends, and records an event for each.
class ResyncTracker {
 public:
  explicit ResyncTracker(EventLog& events) : events_(events) {}

  void note_counters(ResyncCounters counters) { counters_ = counters; }
  void note_assignment(const OwnershipSummary& summary, TimePoint now);
  // Returns nullopt unless a resync is in progress.
  std::optional<wire::ResyncProgress> get_progress(TimePoint now) const;

 private:
  struct Resync {
    wire::Event event;
    TimePoint start_time;
    uint64_t initial_sent_bytes = 0;
  };

  EventLog& events_;
  ResyncCounters counters_;
  std::optional<Resync> resync_;
};

}  // namespace dyad::telemetry
