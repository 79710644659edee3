// Computes what each column of a segment should hold, repairs those that differ, and fills spare
// units. A rebuild and a scrub both use it.
//
// Invariants:
// - Every data page is verified before anything is derived from it, by the checksum in its summary,
//   so a corrupt column never reaches a spare unit or a parity.
// - It pins nothing while it reads. The segment may be freed meanwhile, which ends the work.
#pragma once

#include "controller/store/runtime/paced_job.h"
#include "controller/store/segments/segment_store.h"
#include "controller/store/stripe/row_buffer.h"

namespace dyad {

struct RestoreCounters {
  uint64_t row_count = 0;  // Of those that it has finished.
  uint64_t repaired_page_count = 0;
  uint64_t lost_page_count = 0;  // Every drive has answered, and no combination is right.
};

enum class RestoreResult : uint8_t {
  done,
  released,
  // A page needs a drive that does not answer, or a write has failed (S10).
  blocked,
};

class SegmentRestorer {
 public:
  // `cause` is `scrub` to read and verify every column. Otherwise it reads only what it needs.
  SegmentRestorer(StoreContext& context, SegmentStore& segments, const SegmentInfo& segment,
                  DriveCause cause, PacedJob& job, RestoreCounters& counters)
      : context_(context),
        segments_(segments),
        segment_(segment),
        cause_(cause),
        job_(job),
        counters_(counters) {}

  // `target` is the segment's layout, with a spare unit in each column to fill.
  Task<RestoreResult> restore_segment(SegmentLayout target);

 private:
  struct Rows;

  bool is_current() const;
  Task<> load_checksums();
  Task<RestoreResult> restore_rows(const SegmentLayout& target, uint32_t first_row,
                                   uint32_t row_count);
  std::optional<uint64_t> find_checksum(uint32_t column_index, uint32_t row_index) const {
    return checksums_[column_index * segment_.contents.row_count + row_index];
  }
  Task<> restore_parity(Rows& rows);
  Task<> recover_whole_columns(Rows& rows);
  // Returns how many data pages stay unverified.
  Task<uint32_t> recover_data(Rows& rows);
  bool recover_data_page(Rows& rows, uint32_t column_index, uint32_t row_index) const;
  // Returns whether a scrub has no answer yet from a drive that is in use.
  bool has_unscrubbed_column(const RowBuffer& stored) const;
  Task<> wait_for_remaining_columns(RowBuffer& stored);
  Task<RestoreResult> write_columns(const SegmentLayout& target, const Rows& rows);
  bool needs_repair(const Rows& rows, uint32_t column_index, uint32_t row_index) const;

  StoreContext& context_;
  SegmentStore& segments_;
  const SegmentInfo segment_;
  const DriveCause cause_;
  PacedJob& job_;
  RestoreCounters& counters_;
  // Of each data page, by column and then row. Empty where a part of the summary is lost.
  std::vector<std::optional<uint64_t>> checksums_;
  // False for a row of the journal that is in no stripe. It has no parity, and nothing to restore.
  std::vector<bool> is_stripe_row_;
};

}  // namespace dyad
