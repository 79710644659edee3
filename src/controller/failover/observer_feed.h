#pragma once

#include "controller/control_plane/failover_observer.h"
#include "controller/failover/transition.h"

namespace dyad {

class MirrorSession;

// Translates the coordinator's state into calls of a FailoverObserver, if there is one.
class ObserverFeed {
 public:
  explicit ObserverFeed(FailoverObserver* observer) : observer_(observer) {}

  // `session` may be null, open or closed.
  void note_session(const MirrorSession* session);
  void note_transaction_start() const;
  // Call it before the shards get `assignments`.
  void note_assignments(const ArrayState& state, const Observations& observations,
                        const std::vector<VolumeAssignment>& assignments) const;
  void note_statistics(const CacheStatistics& statistics) const;

  void add_figures(wire::ControllerReport& report) const;
  void add_events(wire::ControllerReport& report) const;

 private:
  FailoverObserver* observer_;
  SessionId closed_session_id_ = 0;
};

}  // namespace dyad
