#include "controller/frontend/common/liveness.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"

namespace dyad {
namespace {

bool is_set(const ClockStamp& stamp) { return stamp.boot_id != 0; }

bool has_challenge(const ChallengeSet& challenges) {
  return std::ranges::any_of(challenges, is_set);
}

bool is_at_least(const ClockStamp& stamp, const ClockStamp& bound) {
  return stamp.boot_id == bound.boot_id && stamp.time >= bound.time;
}

bool is_answered(const LivenessChallenge& challenge, const LivenessProof& proof) {
  return is_at_least(proof[to_index(challenge.slot)], challenge.stamp);
}

// Boots are not ordered, so the last one seen wins. If that is the older boot, the newer one
// challenges again.
void advance_stamp(ClockStamp& stamp, const ClockStamp& candidate) {
  if (is_set(candidate) && !is_at_least(stamp, candidate)) {
    stamp = candidate;
  }
}

void advance_stamps(ChallengeSet& stamps, const ChallengeSet& candidates) {
  for (size_t index = 0; index < stamps.size(); ++index) {
    advance_stamp(stamps[index], candidates[index]);
  }
}

ChallengeSet remove_answered(ChallengeSet challenges, const LivenessProof& proof) {
  for (size_t index = 0; index < challenges.size(); ++index) {
    if (is_at_least(proof[index], challenges[index])) {
      challenges[index] = {};
    }
  }
  return challenges;
}

}  // namespace

bool LivenessProver::add_challenges(const ChallengeSet& challenges) {
  const ChallengeSet unanswered = remove_answered(challenges, proof_);
  advance_stamps(queued_, remove_answered(unanswered, in_flight_));
  return has_challenge(unanswered);
}

bool LivenessProver::needs_round_trip() const { return has_challenge(queued_); }

void LivenessProver::begin_round_trip() { in_flight_ = std::exchange(queued_, {}); }

bool LivenessProver::finish_round_trip() {
  const ChallengeSet answered = std::exchange(in_flight_, {});
  advance_stamps(proof_, answered);
  return has_challenge(answered);
}

ProofTracker::ProofTracker(Reactor& reactor, Handler& handler, const LivenessProof& initial_proof)
    : reactor_(reactor),
      handler_(handler),
      proof_(initial_proof),
      expiry_timer_(reactor.create_timer([this] { expire_writes(); })) {}

void ProofTracker::update_proof(const LivenessProof& proof) {
  proof_ = proof;
  send_time_.reset();
  send_unanswered_challenges();
  release_writes(reactor_.get_time());
}

void ProofTracker::adopt_challenge(const LivenessChallenge& challenge) {
  advance_stamp(proof_[to_index(challenge.slot)], challenge.stamp);
}

void ProofTracker::request_proof(const LivenessChallenge& challenge) {
  advance_stamp(unanswered_[to_index(challenge.slot)], challenge.stamp);
  send_unanswered_challenges();
}

void ProofTracker::hold_write(IoRequest& request, TimePoint expiry_time) {
  const TimePoint now = reactor_.get_time();
  if (is_answered(request.challenge, proof_) && now < expiry_time) {
    handler_.resubmit_write(request);
    return;
  }
  request_proof(request.challenge);
  held_writes_.push_back({.request = &request, .expiry_time = expiry_time});
  if (expiry_time < next_expiry_time_) {
    next_expiry_time_ = expiry_time;
    expiry_timer_->start(std::max(expiry_time - now, Duration::zero()));
  }
}

void ProofTracker::reject_held_writes() { release_writes(TimePoint::max()); }

void ProofTracker::send_unanswered_challenges() {
  unanswered_ = remove_answered(unanswered_, proof_);
  if (!send_time_ && has_challenge(unanswered_)) {
    send_time_ = reactor_.get_time();
    handler_.send_challenges(unanswered_);
  }
}

void ProofTracker::release_writes(TimePoint now) {
  next_expiry_time_ = TimePoint::max();
  std::vector<HeldWrite> released_writes;
  for (const HeldWrite& write : std::exchange(held_writes_, {})) {
    if (write.expiry_time <= now || is_answered(write.request->challenge, proof_)) {
      released_writes.push_back(write);
    } else {
      next_expiry_time_ = std::min(next_expiry_time_, write.expiry_time);
      held_writes_.push_back(write);
    }
  }
  if (held_writes_.empty()) {
    expiry_timer_->cancel();
  } else {
    expiry_timer_->start(next_expiry_time_ - now);
  }
  // The handler may call hold_write, so it runs only after held_writes_ is consistent.
  for (const HeldWrite& write : released_writes) {
    if (write.expiry_time <= now) {
      handler_.reject_write(*write.request);
    } else {
      handler_.resubmit_write(*write.request);
    }
  }
  DEBUG_ONLY(check_invariants());
}

void ProofTracker::check_invariants() const {
  DCHECK_EQ(held_writes_.empty(), !expiry_timer_->is_pending());
  DCHECK(!has_challenge(unanswered_) || send_time_.has_value());
}

void ProofTracker::expire_writes() {
  const TimePoint now = reactor_.get_time();
  release_writes(now);
  if (send_time_ && now - *send_time_ >= proof_timeout) {
    handler_.on_proof_timeout();
  }
}

}  // namespace dyad
