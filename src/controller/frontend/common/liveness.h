// A front end's part of the defense against ghost writes (safety rule 12), for any host protocol.
//
// Invariant: a stamp enters a proof only if the host answered a round trip that began after the
// LivenessProver received that stamp.
#pragma once

#include <optional>
#include <vector>

#include "controller/frontend/common/io_request.h"

namespace dyad {

// The newest challenge of each slot. An unset stamp means that there is none.
using ChallengeSet = std::array<ClockStamp, 2>;

// Turns an association's challenges into its proof, with one round trip in flight at a time.
class LivenessProver {
 public:
  explicit LivenessProver(const LivenessProof& initial_proof) : proof_(initial_proof) {}

  const LivenessProof& get_proof() const { return proof_; }

  // Returns false if the proof already answers all of `challenges`.
  bool add_challenges(const ChallengeSet& challenges);
  bool needs_round_trip() const;

  // Call it when sending a message that the host must answer.
  void begin_round_trip();
  // Call it when the host answers. Returns whether the round trip carried a challenge.
  bool finish_round_trip();

 private:
  LivenessProof proof_;
  ChallengeSet queued_{};
  ChallengeSet in_flight_{};
};

// One connection's copy of its association's proof, and the writes that wait for a newer one.
class ProofTracker {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Passes `challenges` to the LivenessProver. update_proof must follow, but not from inside.
    virtual void send_challenges(const ChallengeSet& challenges) = 0;
    virtual void resubmit_write(IoRequest& request) = 0;
    // Answers `request` with a status that the host retries.
    virtual void reject_write(IoRequest& request) = 0;
    // A write was rejected after the host had ignored a round trip for proof_timeout. Only a new
    // login can give that host a newer proof.
    virtual void on_proof_timeout() = 0;
  };

  // Some hosts poll for events once per second, and a write can need two round trips in series.
  static constexpr Duration proof_timeout = 5s;

  ProofTracker(Reactor& reactor, Handler& handler, const LivenessProof& initial_proof);

  const LivenessProof& get_proof() const { return proof_; }
  void update_proof(const LivenessProof& proof);

  // Takes `challenge` as answered, for a host that offers the Handler no round trip.
  void adopt_challenge(const LivenessChallenge& challenge);

  void request_proof(const LivenessChallenge& challenge);
  // Keeps `request` until the proof answers request.challenge, or rejects it at `expiry_time`.
  void hold_write(IoRequest& request, TimePoint expiry_time);
  void reject_held_writes();

 private:
  struct HeldWrite {
    IoRequest* request = nullptr;
    TimePoint expiry_time;
  };

  void send_unanswered_challenges();
  // Rejects the writes that expire by `now`, and resubmits the others that the proof answers.
  void release_writes(TimePoint now);
  void expire_writes();
  void check_invariants() const;

  Reactor& reactor_;
  Handler& handler_;
  LivenessProof proof_;
  ChallengeSet unanswered_{};
  std::optional<TimePoint> send_time_;  // Set between send_challenges and update_proof.
  std::vector<HeldWrite> held_writes_;
  TimePoint next_expiry_time_ = TimePoint::max();
  std::unique_ptr<Timer> expiry_timer_;
};

}  // namespace dyad
