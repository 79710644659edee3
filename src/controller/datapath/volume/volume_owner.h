// One epoch of ownership of one volume: its ordering point.
//
// A write is checked, gets space in the cache and the second sink, gets its LSNs, is appended to
// the local cache, and is then sent to the second sink. It is acknowledged when it is committed:
// when that sink holds it and every earlier record (safety rule 1). The sink is the partner in
// `mirrored`, the journal in `solo`, and both in `journaled` and during a change of mode.
#pragma once

#include <deque>

#include "controller/datapath/conversion/volume_conversion.h"
#include "controller/datapath/conversion/written_data_meter.h"
#include "controller/datapath/forwarding/announcement_gate.h"
#include "controller/datapath/mirror/mirror_sender.h"
#include "controller/datapath/volume/barrier_gate.h"
#include "controller/datapath/volume/read_path.h"
#include "controller/datapath/volume/record_loader.h"
#include "controller/datapath/volume/record_rewriter.h"
#include "controller/datapath/volume/shared_access.h"
#include "controller/datapath/volume/volume_journal.h"
#include "controller/datapath/volume/write_through.h"

namespace dyad {

class VolumeOwner {
 public:
  // `journal` is active only if it continues a takeover's.
  VolumeOwner(ShardContext& shard, VolumeStorage& storage, VolumeLog& log,
              const VolumeAssignment& assignment, RequestList& queued_writes,
              std::unique_ptr<VolumeJournal> journal, const std::function<void()>& on_progress);

  // Follows a change of the assignment within the epoch.
  void update_mode();
  Status attach_partner(Lsn partner_lsn);
  MirrorSender* get_sender() { return sender_ ? &*sender_ : nullptr; }
  RecordLoader& get_loader() { return loader_; }
  const VolumeJournal& get_journal() const { return *journal_; }
  // Returns null if the volume's store has no snapshots.
  BarrierGate* get_barrier_gate() { return barrier_gate_ ? &*barrier_gate_ : nullptr; }

  bool is_accepting_requests() const {
    return !assignment_.should_hand_over && !is_restoring() && can_add_records() &&
           !(conversion_ != nullptr && conversion_->get_gate().holds_reads());
  }
  bool is_restoring() const { return barrier_gate_ && barrier_gate_->is_restoring(); }
  bool is_holding_writes() const { return barrier_gate_ && barrier_gate_->is_holding_writes(); }
  // A handover still lets a write that has started add its other slices.
  bool can_add_records() const;
  // A report must wait, since the host that asked for the change may have lost its connection.
  bool has_pending_reservation_change() const {
    return shared_access_ != nullptr && shared_access_->has_pending_change();
  }
  bool is_journaling() const { return journal_->is_active(); }
  bool has_writes_in_flight() const {
    return log_.get_commit_lsn() < log_.get_last_lsn() || !write_through_.get_requests().empty();
  }
  double get_drive_headroom() const;  // See Demand.
  // Returns whether the volume cannot destage, and `request` would not change that.
  bool is_stalled_for(const IoRequest& request) const;
  void start_read(IoRequest& request);
  const IoRequest* find_resumable_read() const { return reads_.find_resumable_read(); }
  void resume_queued_read() { reads_.resume_queued_read(); }
  // Tries to start the first queued write, or its next slice. It stays queued until its last one.
  Admission admit_write(const WriteGrant& grant);
  // Starts the reservation commands that can start. They pass the queued writes.
  void execute_reservation_commands(RequestList& commands);
  // Completes the writes that have become committed.
  void commit_writes();
  // Returns a record's data from a write that waits for its commit, or nothing.
  Bytes find_uncommitted_data(const RecordDescriptor& descriptor) const;
  // Feeds the sinks and continues stalled work. Returns whether some is left.
  bool poll();
  // Periodic work. If `may_trim`, it returns whether a deallocation of the journal is under way.
  bool tick(bool may_trim);
  // Answers the started requests with `busy`. A write's records stay in the log.
  void abandon_requests(AbandonScope scope);

  Milestone get_milestone() const;
  CacheStatistics get_statistics() const;
  ConversionProgress get_conversion_progress() const;

  void check_invariants() const;

 private:
  void apply_mode();
  void follow_conversion();
  bool are_requests_idle() const;
  VolumeMode get_mode() const { return assignment_.record.mode; }
  bool is_partner_required() const {
    return get_mode() != VolumeMode::solo || (sender_ && sender_->is_required_for_commit());
  }
  bool is_partner_attached() const { return sender_ && sender_->get_link() != nullptr; }
  bool needs_shared_access(const IoRequest& request) const {
    return shared_access_ != nullptr ||
           (request.operation > IoOperation::zero && !uses_version_query(request.operation));
  }
  SharedAccess& get_shared_access();
  IoStatus check_origin(IoRequest& request, TimePoint now) const;
  TimePoint get_proof_time(const IoRequest& request) const;
  GhostVerdict check_ghost(const IoRequest& request, TimePoint proof_time) const;
  Admission append_slice(IoRequest& request, const WriteGrant& grant, TimePoint now);
  void order_copies(const IoRequest& request);
  WriteSpace admit_discard(const IoRequest& request);
  // Holds the first queued write back, or fails it if the store is full (rule S9).
  Admission refuse_for_space(WriteSpace space, TimePoint now);
  void add_read_barrier(const IoRequest& write, Lsn lsn);
  bool can_write_through(const IoRequest& request) const;
  bool has_log_space(const IoRequest& request, size_t record_count) const;
  DestageHealth get_destage_health() const;
  bool may_end_stall(const DestageHealth& health, const IoRequest& request) const;
  bool overlaps_stall_cause(const DestageHealth& health, uint64_t offset_bytes,
                            uint64_t length_bytes) const;
  bool reserve_cache_space(size_t record_count);
  // Returns how many free frames a write must leave.
  size_t count_barrier_frames() const;
  bool can_append_barrier();
  bool can_rewrite_record();
  void rewrite_unjournaled_records();

  ShardContext& shard_;
  VolumeLog& log_;
  const VolumeAssignment& assignment_;
  RequestList& queued_writes_;
  std::function<void()> on_progress_;
  const TimePoint ownership_time_;

  // Records that occupy a window until they are committed.
  struct WindowSlice {
    Lsn last_lsn = 0;
    uint64_t byte_count = 0;
    LatencyWindow* window = nullptr;
    uint64_t start_bytes = 0;  // Of the window.
    TimePoint start_time;
  };
  std::deque<WindowSlice> uncommitted_slices_;
  std::optional<TimePoint> stall_check_end_time_;  // Mostly empty, so that writes read no clock.
  RequestList uncommitted_writes_;
  // Uncommitted records whose host may already take their command for ended: an abandoned write,
  // the slices of an unfinished one, or a compare-and-write. A later read of the range waits for
  // them.
  struct ReadBarrier {
    uint64_t start_offset = 0;
    uint64_t end_offset = 0;
    Lsn lsn = 0;
  };
  std::vector<ReadBarrier> read_barriers_;
  // The end of the log at the last revocation. No request starts until it is committed, so that
  // nobody can observe a revoked host's write take effect.
  Lsn barrier_lsn_ = 0;
  uint64_t barrier_generation_ = 0;
  const std::unique_ptr<VolumeJournal> journal_;
  AnnouncementGate announcement_gate_{log_};
  std::optional<MirrorSender> sender_;
  const std::unique_ptr<BackingStore> store_;
  WriteThrough write_through_;
  ReadPath reads_;
  RecordLoader loader_;
  RecordRewriter rewriter_{log_, assignment_};
  std::unique_ptr<SharedAccess> shared_access_;
  std::optional<BarrierGate> barrier_gate_;
  std::unique_ptr<VolumeConversion> conversion_;
  std::unique_ptr<WrittenDataMeter> meter_;
};

}  // namespace dyad
