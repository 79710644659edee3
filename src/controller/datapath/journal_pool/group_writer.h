#pragma once

#include "controller/datapath/cache/log_cursor.h"
#include "controller/datapath/journal_pool/index_writer.h"
#include "controller/datapath/journal_pool/segment_allocator.h"

namespace dyad {

// One volume's position in its shard's stream of groups.
struct GroupSource {
  GroupSource(VolumeLog& volume_log, Callback<void()> on_change)
      : log(volume_log),
        submitted(log, log.get_commit_lsn()),
        durable_lsn(log.get_commit_lsn()),
        on_progress(std::move(on_change)) {}

  bool has_next_record() const { return log.is_journalable(submitted.get_next()); }

  VolumeLog& log;
  LogCursor submitted;
  Lsn durable_lsn;
  Lsn marked_lsn = durable_lsn;
  // The index entries of some durable records are missing, so they need an explicit commit mark.
  bool is_commit_mark_due = false;
  Callback<void()> on_progress;
  // The queue of sources that have records to submit.
  bool is_queued = false;
  GroupSource* previous = nullptr;
  GroupSource* next = nullptr;
};

// Writes the records of a shard's volumes to the active segment, in groups of one FUA write each.
//
// A group counts, and its records are durable, once it and all earlier groups have completed.
// Nothing is rewritten in place: after a failure, all uncounted records go to another segment.
class GroupWriter : private DriveCompletionHandler {
 public:
  GroupWriter(DriveQueue& queue, const PoolAssignment& pool, SegmentAllocator& allocator);

  void add_source(GroupSource& source) { all_sources_.push_back(&source); }
  // Sources take turns, each with at most one group.
  void enqueue_source(GroupSource& source);
  void remove_source(GroupSource& source);
  // Adds an index entry which states the source's durable_lsn, unless no segment can take it now.
  void add_commit_mark(GroupSource& source, Epoch epoch);
  // Appends the new entries to the indexes.
  void write_indexes();

  void poll();
  // Seals indexes and repeats their failed writes. Returns whether it should be called again.
  bool tick();

  const DrivePort& get_port() const { return port_; }
  bool is_retrying() const { return retry_time_.has_value(); }
  bool is_out_of_space() const { return active_ == nullptr && allocator_.is_full(); }
  uint64_t get_drive_error_count() const {
    return drive_error_count_ + allocator_.get_drive_error_count();
  }

  void check_invariants() const;

 private:
  struct Group {
    Segment* segment = nullptr;
    uint32_t offset = 0;
    uint32_t length_bytes = 0;
    bool is_complete = false;
    GroupHeader header;
    std::array<GroupSource*, GroupHeader::max_record_count> sources{};  // Null once removed.
  };

  Group& get_group(uint64_t sequence) { return groups_[sequence % groups_.size()]; }
  // Makes room for a group of one record in the active segment. Returns false if there is none.
  bool prepare_active_segment();
  void close_active_segment();
  void submit_group();
  void on_drive_completion(uint64_t sequence, DriveStatus status, Bytes data) override;
  void count_group(const Group& group);
  void abandon_uncounted_groups();
  void complete_index_write(Segment& segment, std::span<IndexEntry> entries, DriveStatus status);

  const JournalPoolLayout layout_;
  DrivePort port_;
  SegmentAllocator& allocator_;
  IndexWriter index_writer_;
  std::vector<GroupSource*> all_sources_;
  IntrusiveList<GroupSource, std::identity> sources_;
  Segment* active_ = nullptr;
  std::array<Group, 128> groups_;
  uint64_t submitted_group_count_ = 0;
  uint64_t ended_group_count_ = 0;  // Counted or abandoned.
  uint64_t uncounted_bytes_ = 0;
  uint64_t drive_error_count_ = 0;
  bool is_failing_ = false;  // No group has counted since the last drive error.
  bool is_index_write_due_ = false;
  std::optional<TimePoint> retry_time_;
};

}  // namespace dyad
