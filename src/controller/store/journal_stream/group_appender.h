// Appends groups to the open segment: the sources' records, and payloads for the other parts.
//
// Invariants:
// - A group counts, and enters the index, once it and all earlier groups are wholly durable (S4).
// - A failed fragment abandons every group in flight and closes their segments (S2). Their contents
//   go to the next segment of the frontier.
#pragma once

#include "controller/store/journal_stream/column_allocator.h"
#include "controller/store/journal_stream/gather_policy.h"
#include "controller/store/journal_stream/journal_stream.h"
#include "controller/store/journal_stream/record_source.h"
#include "controller/store/journal_stream/segment_list.h"
#include "controller/store/runtime/command_batch.h"

namespace dyad::journal_stream {

struct AppendedGroup {
  SegmentHandle segment;
  GroupLocation location;
};

class GroupAppender {
 public:
  // Copies have an appender of their own. Among new records they would be sparse again.
  GroupAppender(SegmentList& segments, bool is_for_copies);

  void add_source(RecordSource& source) { sources_[source.log.get_volume_id()] = &source; }
  void remove_source(RecordSource& source);
  bool has_source(VolumeId volume_id) const { return sources_.contains(volume_id); }
  // Queues the records that the source's log has gained.
  void poll_source(RecordSource& source);
  void wake_sources();
  void note_waiting_bulk() {
    gather_policy_.note_waiting_bulk();
    submit_call_->schedule();
  }
  void set_bandwidth_short(bool is_short) { is_bandwidth_short_ = is_short; }

  // Writes one group before any waiting records. `payload` begins with a listing of
  // `listing_bytes`, and has at most FragmentLimits::get_narrow_payload_bytes. The task may be
  // destroyed only together with this object.
  Task<AppendedGroup> append_payload(Bytes payload, uint32_t listing_bytes);
  // The next group goes to a new segment.
  void leave_open_segment();
  void leave_degraded_segment() {
    if (open_segment_ != nullptr && segments_.is_degraded(*open_segment_)) {
      leave_open_segment();
    }
  }

  // Returns whether no record can become durable until drives return or space is freed.
  bool is_blocked() const;
  // Returns how many records the sources have queued that are not durable.
  uint64_t get_pending_record_count() const { return queued_count_ + submitted_count_; }
  const JournalStreamStatistics& get_statistics() const { return statistics_; }

  void check_invariants() const;

 private:
  struct PayloadRequest {
    Bytes payload;
    uint32_t listing_bytes = 0;
    std::optional<AppendedGroup> result;
  };

  struct Group {
    SegmentHandle segment;
    ListedGroup listed;
    std::optional<SegmentContents> contents;  // Of the segment, after this group if it is aligned.
    RecordSelection selection;
    PayloadRequest* request = nullptr;
    GroupImage image;
    std::optional<CommandBatch> commands;
  };

  void enqueue_source(RecordSource& source);
  void state_idle_commits();
  void submit_groups();
  bool is_group_due(TimePoint now);
  // Returns whether the next group should wait for more records, and starts the timer if so.
  bool defer_short_group(TimePoint now);
  // Opens a segment whose next group can have `payload_bytes`. Returns false if there is none.
  bool prepare_segment(uint32_t payload_bytes);
  // Returns false if too few of the open segment's drives are in use.
  bool choose_columns();
  Task<> wait_for_frontier();
  void submit_group(PayloadRequest* request);
  // Takes records from the sources, and chooses the group's location.
  void encode_records(Group& group);
  Task<> complete_groups();
  void end_failure_wait();
  void count_group(Group& group);
  void abandon_groups();
  // Removes the oldest group, and closes its segment if that gets no other.
  void retire_group();

  SegmentList& segments_;
  StoreContext& context_;
  const bool is_for_copies_;
  GatherPolicy gather_policy_;
  bool is_bandwidth_short_ = false;
  TimePoint last_group_time_ = TimePoint::min();
  std::map<VolumeId, RecordSource*> sources_;
  std::deque<RecordSource*> source_queue_;
  std::deque<PayloadRequest*> requests_;
  uint64_t queued_count_ = 0;     // Records that are not submitted.
  uint64_t submitted_count_ = 0;  // Records in flight.
  // Set from a record's arrival to the next submit_groups: whether earlier ones were pending.
  std::optional<bool> has_earlier_records_;

  SegmentHandle open_segment_;
  SegmentLayout open_layout_;
  std::optional<ColumnAllocator> columns_;
  uint64_t open_record_count_ = 0;
  PrecedingSummaries open_summaries_;          // Of its aligned groups.
  std::deque<std::unique_ptr<Group>> groups_;  // In flight, oldest first.
  std::vector<std::unique_ptr<Group>> spare_groups_;
  uint32_t failure_count_ = 0;  // Since the last group that counted.
  TimePoint retry_time_ = TimePoint::min();
  std::optional<NamedWait> failure_wait_;
  JournalStreamStatistics statistics_;

  const std::unique_ptr<DeferredCall> submit_call_;
  const std::unique_ptr<Timer> submit_timer_;
  const std::unique_ptr<Timer> idle_timer_;
  TaskGroup frontier_wait_;
  TaskGroup tasks_;
};

}  // namespace dyad::journal_stream
