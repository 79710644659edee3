#pragma once

#include "controller/store/journal_stream/segment_list.h"

namespace dyad::journal_stream {

// Finds one volume's records in the index. Ascending LSNs search it about once for each run.
class RecordLocator {
 public:
  // A record has several if it was journaled again, or copied forward.
  struct Copy {
    std::weak_ptr<JournalSegment> segment;
    const RecordRun* run = nullptr;

    const IndexedRecord& get_record(Lsn lsn) const { return run->records[lsn - run->first_lsn]; }
  };

  RecordLocator(const SegmentList& segments, VolumeId volume_id)
      : segments_(segments), volume_id_(volume_id) {}

  // Returns the runs that have `lsn`, newest first. They are valid until the callback ends.
  std::span<const Copy> find_copies(Lsn lsn);

 private:
  const SegmentList& segments_;
  const VolumeId volume_id_;
  // `copies_` holds for the LSNs from the first up to the end, at this version of the index.
  std::vector<Copy> copies_;
  Lsn first_lsn_ = 0;
  Lsn end_lsn_ = 0;
  uint64_t index_version_ = 0;
};

}  // namespace dyad::journal_stream
