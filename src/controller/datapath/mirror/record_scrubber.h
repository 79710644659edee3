#pragma once

#include "common/io/reactor.h"
#include "controller/datapath/cache/log_cursor.h"

namespace dyad {

enum class ScrubResult : uint8_t { finished, budget_exhausted, data_missing };

// Verifies a log's records from the oldest on, in slices, so that host I/O runs in between.
class RecordScrubber {
 public:
  RecordScrubber(VolumeLog& log, Timer& resume_timer)
      : log_(log), resume_timer_(resume_timer), cursor_(log, 0) {}

  // Verifies the records up to `last_lsn`, and subtracts their count from `budget`. If that is
  // exhausted, it starts resume_timer. It stops before a record whose data is missing or corrupt.
  ScrubResult verify_records(Lsn last_lsn, size_t& budget) {
    for (CachedRecord* record = cursor_.get_next();
         record != nullptr && record->descriptor.lsn <= last_lsn; record = cursor_.get_next()) {
      if (budget == 0) {
        resume_timer_.start({});
        return ScrubResult::budget_exhausted;
      }
      --budget;
      if (!log_.verify_data(*record)) {
        return ScrubResult::data_missing;
      }
      skip_record();
    }
    return ScrubResult::finished;
  }

  // Moves past the next record, and returns its LSN.
  Lsn skip_record() {
    cursor_.advance();
    cursor_.prefetch_next();
    return cursor_.get_previous()->descriptor.lsn;
  }

 private:
  VolumeLog& log_;
  Timer& resume_timer_;
  LogCursor cursor_;
};

}  // namespace dyad
