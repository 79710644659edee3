// Takes each step of a snapshot attempt to the volumes' owner: this controller's shards, or the
// partner's over the mirror session. It also serves the partner's steps.
//
// Invariants:
// - Every request gets one reply. One to the partner fails when the session ends.
// - The end of a session abandons the partner's attempts, so no hold waits for its timeout.
#pragma once

#include <map>

#include "controller/datapath/mirror/mirror_session.h"
#include "controller/datapath/shard/shard_set.h"

namespace dyad {

using VersionReplyHandler = Callback<void(wire::VersionReply)>;

Status get_reply_status(const wire::VersionReply& reply);

class VersionExchange {
 public:
  VersionExchange(Reactor& reactor, ShardSet& shards) : reactor_(reactor), shards_(shards) {}

  // Call it when a session begins or closes, and before one is destroyed.
  void follow_session(MirrorSession* session);
  void set_assigned_generation(uint64_t generation) { assigned_generation_ = generation; }

  // `on_reply` may run inside this call.
  void send_request(bool is_local, const wire::VersionRequest& request,
                    VersionReplyHandler on_reply);

  // Returns, for each volume, an attempt that it confirmed long ago, and that `config` has not
  // settled. Its requester has failed, and its version would be kept until the next snapshot.
  std::map<VolumeId, AttemptId> list_orphaned_attempts(const wire::ArrayConfig& config);

 private:
  struct ConfirmedAttempt {
    AttemptId id = 0;
    TimePoint time;
  };

  Status receive_message(const wire::VersionMessage& message);
  Status check_request(const wire::VersionRequest& request) const;
  void serve_request(const wire::VersionRequest& request, VersionReplyHandler on_reply);
  void release_barriers(const BarrierRequest& request, VersionReplyHandler on_reply);
  void wait_for_versions(const wire::VersionRequest& request, VersionReplyHandler on_reply);

  Reactor& reactor_;
  ShardSet& shards_;
  uint64_t assigned_generation_ = 0;
  MirrorSession* session_ = nullptr;  // Null unless it is open.
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, VersionReplyHandler> sent_requests_;
  std::map<AttemptId, BarrierRequest> partner_holds_;
  size_t waiting_request_count_ = 0;  // For stored versions.
  std::map<VolumeId, ConfirmedAttempt> confirmed_attempts_;
};

}  // namespace dyad
