#pragma once

#include "common/protocol/array_config.pb.h"
#include "controller/datapath/mirror/mirror_session.h"
#include "controller/datapath/shard/shard_set.h"
#include "controller/failover/failure_detector.h"
#include "controller/failover/rejoin_backoff.h"

namespace dyad {

// The succession of mirror sessions between this boot and its partner. A session must prove
// healthy before any commit waits for it, and repeated failures back off.
class Partnership {
 public:
  Partnership(Reactor& reactor, const ShardOptions& options, CacheId cache_id, ShardSet& shards,
              FailureDetector& detector, std::function<void()> on_change);

  Status listen(const wire::ArrayConfig& config);
  // Call it after the detector's tick.
  void tick(const wire::ArrayConfig& config, bool is_partner_ready);

  // Returns the session, which stays after it has closed until end_closed_session, or null.
  MirrorSession* get_session() const { return session_.get(); }
  SessionId get_session_id() const {
    return session_ != nullptr ? session_->get_peer().session_id : 0;
  }
  // Returns whether the session has lasted long enough to move volumes over it.
  bool is_stable() const;
  bool is_delaying_rejoin() const;
  // Returns the last part that has ended a session, until a later session is proven.
  wire::FailedPart get_failed_part() const { return failed_part_; }

  // These two return whether they changed the session. Only the coordinator's loop calls them, so
  // the session stays the same from a report of the shards to the transaction planned on it.
  bool end_closed_session();
  bool begin_connected_session();

  void check_invariants() const;

 private:
  void handle_session_close();

  Reactor& reactor_;
  const Slot slot_;
  FailureDetector& detector_;
  ShardSet& shards_;
  std::function<void()> on_change_;
  SessionConnector connector_;
  std::unique_ptr<MirrorSession> session_;
  TimePoint change_time_;  // When the last session began or ended.
  RejoinBackoff backoff_;
  bool is_proven_ = false;
  wire::FailedPart failed_part_ = wire::NO_FAILED_PART;
};

}  // namespace dyad
