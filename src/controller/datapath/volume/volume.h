#pragma once

#include "controller/datapath/backing_store/shard_storage.h"
#include "controller/datapath/forwarding/forwarder.h"
#include "controller/datapath/mirror/mirror_receiver.h"
#include "controller/datapath/queue/request_queue.h"
#include "controller/datapath/volume/volume_owner.h"
#include "controller/datapath/volume/volume_takeover.h"

namespace dyad {

// One volume on one controller: its log, its queued requests, and the object for its current role.
// At most one of the takeover, the owner and the mirror receiver exists.
class Volume {
 public:
  // `request_poll` makes the shard call poll soon.
  Volume(ShardContext& shard, ShardStorage& shard_storage, const VolumeAssignment& assignment,
         Callback<void(Volume&)> request_poll);

  VolumeLog& get_log() { return log_; }
  VolumeOwner* get_owner() { return owner_.get(); }
  MirrorReceiver* get_receiver() { return receiver_ ? &*receiver_ : nullptr; }
  RequestQueue& get_queue() { return queue_; }
  // Only the owner applies limits, so that a request waits for them in one queue.
  VolumeLimiter* get_limiter() { return limiter_ && owner_ != nullptr ? &*limiter_ : nullptr; }
  const VolumeAssignment& get_assignment() const { return assignment_; }
  Epoch get_epoch() const { return assignment_.target.epoch; }

  void apply_assignment(VolumeAssignment assignment);
  // An attach for a later epoch announces a handover, and waits for its assignment.
  void receive_attach(const VolumeLsn& attach) { attach_ = attach; }
  void detach_link();
  // Answers the queued requests with `status`, and interrupts the owner's.
  void abandon_requests(IoStatus status);
  // Ends the role of a deleted volume. The object must live until its log has no records.
  void begin_deletion();

  void enqueue_request(IoRequest& request);
  // Lists the reads that the RequestScheduler will start first.
  void list_reads(Prefetcher& prefetcher) const;
  // Commits, resumes reads and forwards reservation commands. It precedes the RequestScheduler.
  Status route_requests(Forwarder& forwarder);
  // Returns the classes whose first request the owner could start, or the partner could get.
  RequestClassMask get_startable_classes() const;
  // Returns false if this controller, which is not the owner, must refuse the request.
  bool may_forward(const IoRequest& request) const {
    return assignment_.role != VolumeRole::none && !request.progress.is_from_partner;
  }
  // Passes a write that has left the queue to the owner. What must wait returns to the queue.
  Admission offer_write(IoRequest& request, const WriteGrant& grant);
  // Sends what those steps produced. Returns whether work is left.
  bool poll();

  // Returns the requests that have waited too long to their hosts, for a retry.
  void expire_requests(TimePoint now);

  Milestone get_milestone() const;
  VolumeProgress get_progress() const;
  // Returns whether a replay may need any of these journaled records, whoever owns the volume. The
  // mode is irrelevant, because a volume journals before it leaves `mirrored`.
  bool may_replay(Epoch epoch, Lsn first_lsn, Lsn last_lsn) const;

  void check_invariants() const;

  // The shard's scheduling state.
  bool is_active = false;
  Milestone announced_milestone = Milestone::none;

 private:
  bool is_quarantined() const { return quarantine_timer_ != nullptr; }
  void end_role();
  void interrupt_started_write();
  void assume_role();
  void apply_policy();
  bool is_forwarding() const;
  void requeue_offered_writes();
  Bytes find_original_data(const RecordDescriptor& descriptor) const;
  Status accept_attach();
  void route_to_partner(RequestList& requests, Forwarder& forwarder);

  ShardContext& shard_;
  ShardStorage& shard_storage_;
  Callback<void(Volume&)> request_poll_;
  VolumeAssignment assignment_;
  VolumeLog log_;
  RateLimits limits_;
  std::optional<VolumeLimiter> limiter_;  // Empty without limits.
  // The write that the owner is deciding on, and write-throughs that a drive has failed.
  RequestList offered_writes_;
  RequestList queued_reservation_commands_;
  std::unique_ptr<Timer> quarantine_timer_;  // Until it fires, the volume takes no role here.
  bool is_role_pending_ = false;             // The next role waits for the log to end a release.
  std::optional<VolumeLsn> attach_;
  std::unique_ptr<VolumeStorage> storage_;  // It exists while the takeover or the owner does.
  std::unique_ptr<VolumeTakeover> takeover_;
  std::unique_ptr<VolumeOwner> owner_;
  std::optional<MirrorReceiver> receiver_;
  RequestQueue queue_{shard_.resources, shard_.seniority};
  // It is the volume's own, so that commits that cannot complete hold up no other volume.
};

}  // namespace dyad
