// Safety rule 12. A write can sit in the network while its host abandons the association, retries
// the write on another path, and moves on. The retry covers the same sectors and comes from the
// same host, so a write is suspect only if it overlaps one that its host made through another
// association since this one last proved alive. A suspect write needs a new proof.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "controller/frontend/common/command_effect.h"

namespace dyad {

enum class GhostVerdict : uint8_t {
  safe,
  safe_but_proof_is_old,  // The history will soon no longer reach back to the proof.
  suspect,
};

class GhostWriteGuard {
 public:
  // Nothing is known about the volume's writes up to `ownership_time`.
  GhostVerdict check_write(const IoRequest& request, TimePoint proof_time,
                           TimePoint ownership_time) const;
  void record_write(const IoRequest& request, TimePoint now);
  // Watches the range of `request`, so that only an overlapping write during the proof's round trip
  // makes it suspect again. It also starts the host's history.
  void record_suspect(const IoRequest& request, TimePoint now);
  // Call it after record_suspect. If a conflict has voided the answer to the last challenge,
  // conflicting requests are excluded during the next one, so that they cannot starve `request`.
  void protect_next_proof(const IoRequest& request, TimePoint proof_time, TimePoint now);
  bool is_excluded(const IoRequest& request, TimePoint now) const;
  // Call it when `request` needs no further check.
  void forget_suspect(const IoRequest& request);

  // Precedes every proof_time.
  static constexpr TimePoint never = TimePoint::min();
  // The proof_time of an association that has no proof.
  static constexpr TimePoint no_proof = never + Duration(1);

  void check_invariants() const;

 private:
  static constexpr size_t history_capacity = 256;

  struct Write {
    TimePoint time = never;
    AssociationId association_id = 0;
    VolumeId volume_id = 0;
    uint64_t start_offset = 0;
    uint64_t end_offset = 0;

    static Write from_request(const IoRequest& request, TimePoint time);
    bool matches_request(const IoRequest& request) const;
    // Returns whether `request` overlaps it and comes through another association.
    bool conflicts_with(const IoRequest& request) const;
  };

  struct Suspect {
    Write write;  // With the time of its first challenge.
    TimePoint expiry_time;
    TimePoint last_conflict_time = never;
    TimePoint round_trip_start_time = write.time;
    TimePoint exclusion_end_time = never;
  };

  // A host that uses one association at a time needs no history.
  struct HostWrites {
    AssociationId last_association_id = 0;
    TimePoint last_write_time = never;
    TimePoint last_other_write_time = never;  // Through any association but the last.
    TimePoint last_unrecorded_write_time = never;
    TimePoint last_suspect_time = never;
    std::unique_ptr<std::array<Write, history_capacity>> history;
    size_t recorded_count = 0;
    std::vector<Suspect> suspects;
  };

  HostWrites& get_host(HostId host_id, TimePoint now);
  static const Suspect* find_answered_suspect(const HostWrites& host, const IoRequest& request,
                                              TimePoint proof_time);
  static GhostVerdict search_history(const HostWrites& host, const IoRequest& request,
                                     TimePoint proof_time);

  absl::flat_hash_map<HostId, HostWrites> hosts_;
  TimePoint reset_time_ = never;
};

}  // namespace dyad
