#pragma once

#include "common/protocol/array_config.pb.h"
#include "controller/datapath/mirror/mirror_session.h"
#include "controller/datapath/shard/shard_set.h"

namespace dyad {

// The succession of mirror sessions between this boot and its partner. It backs off while sessions
// keep failing soon after they open.
class Partnership {
 public:
  Partnership(Reactor& reactor, const ShardOptions& options, CacheId cache_id, ShardSet& shards,
              std::function<void()> on_change);

  Status listen(const wire::ArrayConfig& config);
  void tick(Duration elapsed, const wire::ArrayConfig& config, bool is_partner_serving);

  // Returns the session, which stays after it has closed until end_closed_session, or null.
  MirrorSession* get_session() const { return session_.get(); }
  SessionId get_session_id() const {
    return session_ != nullptr ? session_->get_peer().session_id : 0;
  }
  // Returns whether the session has lasted long enough to move volumes over it.
  bool is_stable() const;

  // These two return whether they changed the session. Only the coordinator's loop calls them, so
  // the session stays the same from a report of the shards to the transaction planned on it.
  bool end_closed_session();
  bool begin_connected_session();

  void check_invariants() const;

 private:
  Duration get_backoff(Duration base) const;

  Reactor& reactor_;
  const Slot slot_;
  const Duration failure_timeout_;
  ShardSet& shards_;
  std::function<void()> on_change_;
  SessionConnector connector_;
  std::unique_ptr<MirrorSession> session_;
  TimePoint change_time_;  // When the last session began or ended.
  uint32_t flap_count_ = 0;
};

}  // namespace dyad
