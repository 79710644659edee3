// The interface between a controller's ownership logic and its telemetry.
#pragma once

#include <vector>

#include "common/base/ids.h"
#include "common/base/status.h"
#include "common/base/time.h"
#include "common/protocol/controller_report.pb.h"

namespace dyad {

// What a controller is about to assign to its shards.
struct OwnershipSummary {
  uint64_t generation = 0;
  uint64_t takeover_count = 0;
  bool is_any_volume_mirrored = false;    // Whichever controller holds it.
  std::vector<VolumeId> held_volume_ids;  // In ascending order.

  // These count held volumes.
  uint32_t mirrored_count = 0;
  uint32_t recovering_count = 0;  // Fenced, and not yet served.
  uint32_t resyncing_count = 0;
  uint32_t draining_count = 0;  // For a handover.
};

struct ResyncCounters {
  uint64_t sent_bytes = 0;  // Since the boot.
  uint64_t remaining_bytes = 0;
};

// All functions run on the control reactor, in the middle of takeovers, so they must be quick.
class FailoverObserver {
 public:
  virtual ~FailoverObserver() = default;

  // May repeat a report, and may skip one.
  virtual void on_partner_report(const wire::ControllerReport& report) = 0;
  virtual void on_session_closed(const Status& cause, TimePoint last_message_time) = 0;
  virtual void on_transaction_start() = 0;
  virtual void on_assignment(OwnershipSummary summary) = 0;
  virtual void on_resync_counters(ResyncCounters counters) = 0;

  // Adds figures that are small enough for the heartbeat mailbox.
  virtual void add_figures(wire::ControllerReport& report) = 0;
  // For a report that goes to the mirror session.
  virtual void add_events(wire::ControllerReport& report) = 0;
};

}  // namespace dyad
