#pragma once

#include "controller/datapath/journal_pool/group_writer.h"
#include "controller/datapath/journal_pool/pool_scanner.h"

namespace dyad {

class PoolReader;

// One shard's part of the journal pool, which all its volumes share. It writes the shard's segments
// in this controller's half, and scans those of both halves for its readers.
//
// A segment is used only after a scan has found the records that earlier boots left in it.
class JournalPool : private PoolScanHandler {
 public:
  JournalPool(Reactor& reactor, DriveQueue& foreground_drives, DriveQueue& background_drives,
              PoolAssignment assignment, uint32_t shard_index, LivenessTest is_live,
              const std::atomic<TimePoint>& write_wait_time);

  const PoolAssignment& get_assignment() const { return assignment_; }
  uint32_t get_shard_index() const { return shard_index_; }
  GroupWriter& get_writer() { return writer_; }
  const SegmentAllocator& get_allocator() const { return allocator_; }
  // Returns whether new records must wait for a checkpoint.
  bool is_full() const { return has_scanned_ && writer_.is_out_of_space(); }

  void set_preallocates(bool is_enabled) { allocator_.set_preallocates(is_enabled); }
  // While running controllers serve all volumes of the shard, the end of each log is known, so a
  // destroyed segment hides none and can be reused.
  void set_all_volumes_served(bool are_served) { are_all_volumes_served_ = are_served; }
  // The volume's records up to this LSN may share a segment of either half with deleted data.
  void set_erasure_lsn(VolumeId volume_id, Lsn lsn) { erasure_lsns_[volume_id] = lsn; }
  Lsn get_erasure_lsn(VolumeId volume_id) const {
    const auto entry = erasure_lsns_.find(volume_id);
    return entry != erasure_lsns_.end() ? entry->second : 0;
  }

  // Passes the volume's entries to `reader`, from a scan that starts after this call. One scan
  // serves all readers that wait.
  void request_scan(VolumeId volume_id, PoolReader& reader);
  void cancel_scan(VolumeId volume_id);

  // Call it after the volumes' sinks and readers, so that it batches their requests.
  void poll();
  // Call it every 10 ms while it returns true, and after any poll.
  bool tick();

  void check_invariants() const;

 private:
  void start_scan();
  void end_scan();
  Segment* find_unscanned_segment(PoolSegmentId id);
  void on_entry(const PoolEntry& entry) override;
  void on_segment_scanned(PoolSegmentId id, const SegmentScanResult& result) override;

  Reactor& reactor_;
  DriveQueue& drives_;
  const PoolAssignment assignment_;
  const uint32_t shard_index_;
  SegmentAllocator allocator_;
  GroupWriter writer_;
  std::unique_ptr<PoolScanner> scanner_;
  std::map<VolumeId, PoolReader*> waiting_readers_;
  std::map<VolumeId, PoolReader*> scanning_readers_;
  bool has_unreadable_segment_ = false;  // In the present scan.
  bool has_scanned_ = false;
  bool are_all_volumes_served_ = false;
  std::map<VolumeId, Lsn> erasure_lsns_;
  TimePoint rescan_time_ = TimePoint::min();
};

}  // namespace dyad
