// Compares the two caches after both controllers have failed in `mirrored` (safety rule 11).
//
// A copy of a cache file from its last seconds has the sequence that the enclosure has stored. But
// an owner stores each record before it sends it, and commits it only once the partner has stored
// it. So each cache shows how far the other's log must reach, and posts that in its mailbox.
#pragma once

#include <set>

#include "common/protocol/controller_report.pb.h"
#include "controller/failover/transition.h"

namespace dyad {

// The last volume ID of evidence that did not fit the mailbox. Earlier firmware skips it.
constexpr VolumeId truncated_evidence_id = system_volume_id;

class CacheComparison {
 public:
  // Call it once the boot has reached the enclosure, where a booting partner's heartbeats show. So
  // the wait for an absent partner overlaps the indexing of the cache.
  void begin_partner_wait(TimePoint now) { partner_wait_start_time_ = now; }
  // Call it before each plan. `partner` is its latest report with evidence, if any. Fails with
  // kDataLoss if that shows this cache to be an old copy.
  Status compare_caches(const ArrayState& state, const Observations& self,
                        const wire::ControllerReport& partner, bool is_partner_live, TimePoint now);

  // Returns the volumes whose takeover waits for the partner's evidence.
  std::set<VolumeId> list_unverified_volumes() const;
  void add_evidence(wire::ControllerReport& report) const;

 private:
  // A volume that an earlier boot had in `mirrored`.
  struct InheritedVolume {
    SessionId session_id = 0;
    Lsn required_lsn = 0;  // Of the partner's cache, or 0 if the checkpoint implies it.
  };

  void record_inherited_volumes(const ArrayState& state, const Observations& self);

  std::map<VolumeId, InheritedVolume> volumes_;  // Until a cutover lists new caches.
  TimePoint partner_wait_start_time_;
  std::optional<TimePoint> start_time_;  // Of the first comparison.
  bool is_waiting_ = true;
};

}  // namespace dyad
