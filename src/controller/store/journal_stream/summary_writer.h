// Writes the listings of a segment's groups again as summaries, and names the last one in the root.
// A closed segment is sealed once all its groups are summarized.
#pragma once

#include "controller/store/journal_stream/group_appender.h"

namespace dyad::journal_stream {

class SummaryWriter {
 public:
  SummaryWriter(SegmentList& segments, GroupAppender& appender, GroupAppender& copy_appender);

 private:
  size_t get_max_summary_bytes() const { return segments_.limits.get_narrow_payload_bytes(); }
  SegmentHandle find_due_segment() const;
  Task<> write_summaries();
  Task<> write_summary(SegmentHandle segment);

  SegmentList& segments_;
  GroupAppender& appender_;
  GroupAppender& copy_appender_;
  TaskGroup tasks_;
};

}  // namespace dyad::journal_stream
