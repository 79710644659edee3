// Builds the index of the inherited segments from their summaries and their unsummarized tails.
// It runs once for all volumes: at the first reader's request, or in the background, where it only
// serves to release segments.
#pragma once

#include "controller/store/journal_stream/group_reader.h"

namespace dyad::journal_stream {

class IndexLoader {
 public:
  IndexLoader(SegmentList& segments, GroupReader& reader);

  // Call it after SegmentList::open. An earlier start_loading takes effect then.
  void open();
  void start_loading();
  bool is_loaded() const { return is_loaded_; }

 private:
  Task<> load_segments();
  Task<> load_segment(SegmentHandle segment);
  // Returns false if a summary cannot be read. `summaries` begins with the newest.
  Task<bool> read_summaries(SegmentHandle segment, std::vector<Summary>& summaries);
  // Waits while too many drives fail.
  Task<std::vector<ListedGroup>> scan_segment(SegmentHandle segment, StoredSegment stored);

  SegmentList& segments_;
  GroupReader& reader_;
  const std::unique_ptr<Timer> start_timer_;
  bool is_open_ = false;
  bool is_started_ = false;
  bool is_loaded_ = false;
  TaskGroup tasks_;
};

}  // namespace dyad::journal_stream
