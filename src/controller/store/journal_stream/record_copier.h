// Copies a segment's live records and evidence to the end of the stream. It needs no key.
#pragma once

#include "controller/store/journal_stream/group_appender.h"
#include "controller/store/journal_stream/group_reader.h"

namespace dyad::journal_stream {

// The part of a run that a replay may need.
struct LiveRange {
  Lsn first_lsn = 0;
  Lsn end_lsn = 0;
  bool has_evidence = false;  // The run's commit_lsn is that of a live record.

  bool has_records() const { return first_lsn < end_lsn; }
  bool is_empty() const { return !has_records() && !has_evidence; }
};

LiveRange find_live_range(const ReplayTest& may_replay, VolumeId volume_id, const RecordRun& run);

class RecordCopier {
 public:
  RecordCopier(SegmentList& segments, GroupAppender& appender, GroupReader& reader,
               const ReplayTest& may_replay)
      : segments_(segments), appender_(appender), reader_(reader), may_replay_(may_replay) {}

  // `segment` is closed. Returns false if failed drives may have the only copy of a record.
  Task<bool> copy_segment(SegmentHandle segment);
  uint64_t get_copied_record_count() const { return copied_record_count_; }

 private:
  // Copies as many records from `header.first_lsn` on as one group takes, and advances it.
  Task<bool> copy_group(SegmentHandle segment, const RecordRun& run, RunHeader& header,
                        Lsn end_lsn);
  Task<> read_record(SegmentHandle segment, IndexedRecord record, MutableBytes destination,
                     bool& are_all_read);

  SegmentList& segments_;
  GroupAppender& appender_;
  GroupReader& reader_;
  const ReplayTest& may_replay_;
  uint64_t copied_record_count_ = 0;
};

}  // namespace dyad::journal_stream
