#pragma once

#include "controller/datapath/assignment/assignment.h"
#include "controller/datapath/cache/log_cursor.h"

namespace dyad {

// Only destage makes the records below journal_start_lsn safe from a power loss, and a failed drive
// prevents it. This class appends their live sectors to the log again, as a host's write of the
// same data would. The journal then has them, and the checkpoint can pass the superseded originals.
class RecordRewriter {
 public:
  // Of one call of rewrite_next_record: every other sector can be live.
  static constexpr size_t max_appended_record_count = sectors_per_page / 2;

  RecordRewriter(VolumeLog& log, const VolumeAssignment& assignment)
      : log_(log), assignment_(assignment), cursor_(log, log.get_checkpoint_lsn()) {}

  bool has_unjournaled_record() const;
  // It needs such a record, and the caller has made the frames available. Returns false if the
  // record must wait for a commit or for its data. A discard is skipped, since it needs no data
  // drive.
  bool rewrite_next_record();

 private:
  SectorMask find_uncommitted_sectors(uint64_t page_index) const;

  VolumeLog& log_;
  const VolumeAssignment& assignment_;
  LogCursor cursor_;
};

}  // namespace dyad
