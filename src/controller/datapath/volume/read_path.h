#pragma once

#include "controller/datapath/assignment/assignment.h"
#include "controller/datapath/backing_store/backing_store.h"
#include "controller/datapath/cache/volume_log.h"
#include "controller/datapath/volume/shard_context.h"

namespace dyad {

// Serves an owned volume's reads (safety rule 5).
//
// A page's cached sectors are copied before the rest is read from the drives, so a concurrent
// checkpoint cannot take them away. No read completes without a round trip, begun after it arrived,
// that confirms the epoch: its own drive command, or else a probe of the second sink.
class ReadPath : private DriveCompletionHandler, private StoreReadHandler {
 public:
  // A read waits while it overlaps one of `blocking_writes`.
  ReadPath(ShardContext& shard, VolumeLog& log, BackingStore& store,
           const VolumeAssignment& assignment, const RequestList& blocking_writes,
           Callback<void()> on_progress);

  // It first waits for the commit of the LSN in request.progress.awaited_sequence.
  void start_read(IoRequest& request);
  // Returns the first read that waits for the drive queue if that has room for it, or else null.
  const IoRequest* find_resumable_read() const {
    return !queued_.empty() && reader_->can_start_request() ? queued_.front() : nullptr;
  }
  void resume_queued_read() { continue_read(queued_.pop_front()); }
  // Continues the stalled reads and sends a confirmation. Returns whether any read is left waiting.
  bool poll();
  void abandon_requests();
  // Answers any request with `status` once a round trip has confirmed the epoch (safety rule 15).
  bool can_confirm_failure() const { return port_.can_start_request(); }
  void confirm_failure(IoRequest& request, IoStatus status);

  bool is_idle() const {
    return queued_.empty() && stalled_.empty() && in_flight_.empty() && unconfirmed_.empty();
  }
  // Returns whether a write that bypasses the log could disturb or starve a read.
  bool conflicts_with(const IoRequest& write) const;

  void check_invariants() const;

 private:
  // Consecutive uncached bytes of a request.
  struct Run {
    uint64_t start_bytes = 0;
    uint64_t length_bytes = 0;
  };

  void continue_read(IoRequest& request);
  bool gather_sectors(IoRequest& request);
  // These three are for an operation that has a VersionQuery.
  VersionState prepare_versions(const IoRequest& request);
  bool execute_query(IoRequest& request);
  uint32_t report_ranges(IoRequest& request);
  bool gather_page(IoRequest& request, Run& run);
  void read_from_drives(IoRequest& request, const Run& run);
  bool confirm_epoch(IoRequest& request);
  void finish_read(IoRequest& request);
  void complete_confirmed_reads(uint64_t tag, IoStatus status);
  void on_store_read(uint64_t tag, ReadOutcome outcome) override;
  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;

  ShardContext& shard_;
  VolumeLog& log_;
  BackingStore& store_;
  const VolumeAssignment& assignment_;
  const RequestList& blocking_writes_;
  Callback<void()> on_progress_;
  DrivePort port_;  // For confirmations.
  const std::unique_ptr<StoreReader> reader_;
  // These two are not fully issued, and may have drive commands in flight.
  RequestList queued_;       // They wait for room in the drive queue.
  RequestList stalled_;      // They wait for a record's data or for a blocking write.
  RequestList in_flight_;    // Fully issued.
  RequestList unconfirmed_;  // Cache hits, which share one confirm_epoch command per poll.
  uint64_t next_confirmation_tag_ = 1;
  // The store changed under these, so they begin again once their commands have completed.
  std::vector<const IoRequest*> raced_;
};

}  // namespace dyad
