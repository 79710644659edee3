#pragma once

#include "controller/datapath/mirror/mirror_receiver.h"
#include "controller/datapath/volume/forwarder.h"
#include "controller/datapath/volume/rate_limiter.h"
#include "controller/datapath/volume/volume_owner.h"
#include "controller/datapath/volume/volume_takeover.h"

namespace dyad {

// One volume on one controller: its log, its queued requests, and the object for its current role.
// At most one of the takeover, the owner and the mirror receiver exists.
class Volume {
 public:
  // `request_poll` makes the shard call poll soon.
  Volume(ShardContext& shard, const VolumeAssignment& assignment,
         Callback<void(Volume&)> request_poll);

  VolumeLog& get_log() { return log_; }
  VolumeOwner* get_owner() { return owner_.get(); }
  MirrorReceiver* get_receiver() { return receiver_ ? &*receiver_ : nullptr; }
  Epoch get_epoch() const { return assignment_.target.epoch; }

  void apply_assignment(VolumeAssignment assignment);
  // An attach for a later epoch announces a handover, and waits for its assignment.
  void receive_attach(const VolumeLsn& attach) { attach_ = attach; }
  void detach_link();
  void abandon_requests(IoStatus status);
  // Ends the role of a deleted volume. The object must live until its log has no records.
  void begin_deletion();

  void enqueue_request(IoRequest& request);
  // Lists the reads that route_requests will start.
  void list_reads(Prefetcher& prefetcher) const;
  // Commits, and starts, forwards or refuses the queued requests, except for an owner's writes.
  Status route_requests(Forwarder& forwarder);
  // Returns the next write to admit, or null.
  const IoRequest* get_admissible_write() const;
  // Sends what the last two steps produced. Returns whether work is left.
  bool poll();

  // Answers the requests that have been queued for max_hold_duration with `busy`.
  void expire_requests(TimePoint now);

  Milestone get_milestone() const;
  VolumeProgress get_progress() const;

  // The shard's scheduling state.
  bool is_active = false;
  uint64_t admitted_bytes = 0;
  Milestone announced_milestone = Milestone::none;

 private:
  void end_role();
  void assume_role();
  void apply_policy();
  void add_to_queue(IoRequest& request);
  Status accept_attach();
  void route_to_partner(RequestList& requests, Forwarder& forwarder);

  ShardContext& shard_;
  Callback<void(Volume&)> request_poll_;
  VolumeAssignment assignment_;
  VolumeLog log_;
  std::unique_ptr<RateLimiter> limiter_;  // Null without limits.
  RequestList queued_reads_;
  RequestList queued_writes_;
  RequestList queued_reservation_commands_;
  TimePoint next_expiry_scan_time_ = TimePoint::min();
  bool is_role_pending_ = false;  // The next role waits for the log to end a release.
  std::optional<VolumeLsn> attach_;
  std::unique_ptr<VolumeTakeover> takeover_;
  std::unique_ptr<VolumeOwner> owner_;
  std::optional<MirrorReceiver> receiver_;
};

}  // namespace dyad
