// Consecutive rows of a segment, as the drives return them.
#pragma once

#include "controller/store/runtime/page_io.h"
#include "controller/store/stripe/unit_state.h"

namespace dyad {

// Returns the lowest `count` of `columns`.
ColumnSet take_columns(ColumnSet columns, size_t count);

class RowBuffer {
 public:
  // The rows have at most 256 KiB in each column.
  RowBuffer(StoreContext& context, const SegmentLayout& layout, uint32_t first_row,
            uint32_t row_count, DriveCause cause);

  // Returns the columns whose drives are expected to answer promptly.
  ColumnSet find_prompt_columns() const;
  // Reads once, and does without a column that fails or is late.
  Task<> try_read_columns(ColumnSet columns);
  // Reads the other columns that still exist, however slow or failed their drives are, until each
  // succeeds. The context's condition is notified of each.
  void start_remaining_reads();
  void stop_remaining_reads() { reads_.emplace(context_.condition); }
  // Returns whether those reads have ended.
  bool has_all_existing_columns() const { return reads_->get_running_count() == 0; }
  // Returns whether each of them that has not ended has failed once, or has an unresponsive drive
  // that is out of use.
  bool has_only_faulty_columns_left() const;
  // Returns whether one of them has failed, or waits for a drive that is bypassed.
  bool has_faulty_column() const {
    return (get_absent_columns() & (failed_columns_ | ~find_prompt_columns())).any();
  }

  ColumnSet get_present_columns() const { return present_columns_; }
  ColumnSet get_absent_columns() const;
  // Returns the absent columns whose drives have failed a read of them.
  ColumnSet get_unreadable_columns() const { return failed_columns_ & ~present_columns_; }
  MutableBytes get_page(uint32_t column_index, uint32_t row_index) const {
    return get_fragment(column_index).subspan(size_t{row_index} * page_bytes, page_bytes);
  }
  MutableBytes get_fragment(uint32_t column_index) const {
    return {&buffer_[size_t{column_index} * fragment_bytes_], fragment_bytes_};
  }
  // Fills `output` from `row_index` on, without the `excluded` columns, which include its own and
  // the absent ones.
  void reconstruct_rows(uint32_t column_index, uint32_t row_index, ColumnSet excluded,
                        MutableBytes output) const;
  // Tries each combination of the present columns. Returns whether the destination of `read` has
  // its checksum afterwards.
  bool recover_page(uint32_t row_index, const PageRead& read) const;

 private:
  DriveRange get_range(uint32_t column_index) const;
  Task<> read_until_successful(uint32_t column_index);
  // Returns whether the parity is used up by drives that an operator has given up.
  bool is_parity_abandoned() const;
  // Reads the column page by page, with zeros for those that its working drive keeps failing.
  // Returns false if the drive seems to have failed as a whole.
  Task<bool> read_around_bad_pages(uint32_t column_index);

  StoreContext& context_;
  const SegmentLayout layout_;
  const uint32_t offset_bytes_;
  const uint32_t fragment_bytes_;
  const DriveCause cause_;
  const std::unique_ptr<std::byte[]> buffer_;
  ColumnSet present_columns_;
  ColumnSet failed_columns_;
  std::optional<TaskGroup> reads_{std::in_place, context_.condition};
};

}  // namespace dyad
