#include "controller/store/rebuild/segment_restorer.h"

#include "controller/store/runtime/command_batch.h"

namespace dyad {
namespace {

// How long rows that lack a column wait for slow or failed drives, before others get their turn.
constexpr Duration remaining_column_timeout = 2s;
constexpr uint32_t slice_row_count = 8;

}  // namespace

struct SegmentRestorer::Rows {
  MutableBytes get_fragment(uint32_t column_index) const {
    const size_t fragment_bytes = size_t{row_count} * page_bytes;
    return intact_columns[column_index]
               ? stored.get_fragment(column_index)
               : MutableBytes(&restored[column_index * fragment_bytes], fragment_bytes);
  }
  MutableBytes get_page(uint32_t column_index, uint32_t row_index) const {
    return get_fragment(column_index).subspan(size_t{row_index} * page_bytes, page_bytes);
  }

  uint32_t first_row;
  uint32_t row_count;
  RowBuffer stored;
  std::unique_ptr<std::byte[]> restored;
  std::vector<ColumnSet> verified_columns;  // Of each row.
  ColumnSet intact_columns;  // Every page is right as it was read, so `restored` lacks them.
  bool has_parity = false;
};

Task<RestoreResult> SegmentRestorer::restore_segment(SegmentLayout target) {
  co_await load_checksums();
  const uint32_t step_count = context_.get_geometry().get_max_stripe_row_count();
  const uint32_t row_count = segment_.contents.row_count;
  RestoreResult result = RestoreResult::done;
  for (uint32_t row = 0; row < row_count && result == RestoreResult::done; row += step_count) {
    const uint32_t count = std::min(step_count, row_count - row);
    const uint32_t column_count = target.get_column_count();
    const PacedStep step = co_await job_.begin_step(
        compute_drive_cost(column_count, uint64_t{column_count} * count * page_bytes));
    result = co_await restore_rows(target, row, count);
  }
  if (counters_.lost_page_count > 0) {
    segments_.get_table().report_damage(segment_.layout);
  }
  co_return result;
}

bool SegmentRestorer::is_current() const {
  const std::optional<SegmentInfo> segment = segments_.get_table().find_segment(segment_.layout.id);
  return segment && segment->layout == segment_.layout;
}

// A page that a complete summary does not list is padding.
Task<> SegmentRestorer::load_checksums() {
  static constexpr std::array<std::byte, page_bytes> zero_page{};
  const uint32_t row_count = segment_.contents.row_count;
  std::vector<SummaryEntry> entries;
  const bool is_complete =
      co_await segments_.get_reader().list_all_pages(segment_.contents, cause_, entries);
  checksums_.assign(size_t{row_count} * segment_.layout.data_width,
                    is_complete ? std::optional(compute_store_checksum(zero_page)) : std::nullopt);
  is_stripe_row_.assign(row_count, !is_complete);
  for (const SummaryEntry& entry : entries) {
    const uint32_t row = entry.address.get_offset_bytes() / page_bytes;
    if (entry.address.column_index < segment_.layout.data_width && row < row_count) {
      checksums_[entry.address.column_index * row_count + row] = entry.checksum;
      is_stripe_row_[row] = true;
    }
  }
}

Task<RestoreResult> SegmentRestorer::restore_rows(const SegmentLayout& target, uint32_t first_row,
                                                  uint32_t row_count) {
  const SegmentLayout& layout = segment_.layout;
  Rows rows{.first_row = first_row,
            .row_count = row_count,
            .stored{context_, layout, first_row, row_count, cause_},
            .restored = std::make_unique_for_overwrite<std::byte[]>(size_t{row_count} * page_bytes *
                                                                    layout.get_column_count()),
            .verified_columns = std::vector<ColumnSet>(row_count)};
  const ColumnSet prompt_columns = rows.stored.find_prompt_columns();
  co_await rows.stored.try_read_columns(cause_ == DriveCause::scrub
                                            ? prompt_columns
                                            : take_columns(prompt_columns, layout.data_width));
  co_await recover_whole_columns(rows);
  uint32_t unverified_count = co_await recover_data(rows);
  // A rebuild compares the parity that it has read only if something was wrong.
  bool needs_parity = cause_ == DriveCause::scrub || unverified_count > 0;
  if ((unverified_count > 0 || has_unscrubbed_column(rows.stored)) && is_current()) {
    co_await wait_for_remaining_columns(rows.stored);
    const bool has_all_columns = rows.stored.has_all_existing_columns();
    rows.stored.stop_remaining_reads();
    unverified_count = co_await recover_data(rows);
    if ((unverified_count > 0 && !has_all_columns) || has_unscrubbed_column(rows.stored)) {
      co_return is_current() ? RestoreResult::blocked : RestoreResult::released;
    }
  }
  for (uint32_t column = layout.data_width; column < layout.get_column_count(); ++column) {
    needs_parity |= target.units[column] != layout.units[column];
  }
  if (needs_parity && layout.parity_count > 0) {
    co_await restore_parity(rows);
  }
  if (!is_current()) {
    co_return RestoreResult::released;
  }
  counters_.lost_page_count += unverified_count;
  const RestoreResult result = co_await write_columns(target, rows);
  counters_.row_count += result == RestoreResult::done ? row_count : 0;
  co_return result;
}

Task<> SegmentRestorer::restore_parity(Rows& rows) {
  const uint32_t data_width = segment_.layout.data_width;
  for (uint32_t row = 0; row < rows.row_count; row += slice_row_count) {
    const auto get_slice = [&](uint32_t column_index) {
      return rows.get_fragment(column_index)
          .subspan(size_t{row} * page_bytes,
                   size_t{std::min(slice_row_count, rows.row_count - row)} * page_bytes);
    };
    std::array<Bytes, max_data_width> data;
    for (uint32_t column = 0; column < data_width; ++column) {
      data[column] = get_slice(column);
    }
    compute_parity(std::span(data).first(data_width), get_slice(data_width),
                   get_slice(data_width + 1));
    co_await context_.condition.sleep_for({});
  }
  rows.has_parity = true;
}

// The usual case needs no copy of a column that was read, and one decoding of each other one.
Task<> SegmentRestorer::recover_whole_columns(Rows& rows) {
  const ColumnSet absent_columns = rows.stored.get_absent_columns();
  for (uint32_t column = 0; column < segment_.layout.data_width; ++column) {
    const bool is_absent = absent_columns[column];
    if (is_absent && absent_columns.count() > segment_.layout.parity_count) {
      continue;
    }
    const MutableBytes fragment =
        is_absent ? rows.get_fragment(column) : rows.stored.get_fragment(column);
    if (is_absent) {
      rows.stored.reconstruct_rows(column, 0, absent_columns, fragment);
    }
    bool is_right = true;
    for (uint32_t row = 0; row < rows.row_count && is_right; ++row) {
      is_right = is_stripe_row_[rows.first_row + row] &&
                 find_checksum(column, rows.first_row + row) ==
                     compute_store_checksum(fragment.subspan(size_t{row} * page_bytes, page_bytes));
    }
    charge_work(page_copy_cost * rows.row_count);
    rows.intact_columns[column] = is_right && !is_absent;
    for (ColumnSet& verified : rows.verified_columns) {
      verified[column] = is_right;
    }
    co_await context_.condition.sleep_for({});
  }
}

Task<uint32_t> SegmentRestorer::recover_data(Rows& rows) {
  uint32_t unverified_count = 0;
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    ColumnSet& verified = rows.verified_columns[row];
    if (verified.count() == segment_.layout.data_width) {
      continue;
    }
    for (uint32_t column = 0; column < segment_.layout.data_width; ++column) {
      verified[column] = verified[column] || recover_data_page(rows, column, row);
    }
    unverified_count += segment_.layout.data_width - verified.count();
    if (row % slice_row_count == slice_row_count - 1) {
      co_await context_.condition.sleep_for({});
    }
  }
  co_return unverified_count;
}

// An unverified page keeps what its drive has, so the new parities still protect the rest of its
// row.
bool SegmentRestorer::recover_data_page(Rows& rows, uint32_t column_index,
                                        uint32_t row_index) const {
  const MutableBytes page = rows.get_page(column_index, row_index);
  if (!is_stripe_row_[rows.first_row + row_index]) {
    std::ranges::fill(page, std::byte{});
    return true;
  }
  const std::optional<uint64_t> checksum = find_checksum(column_index, rows.first_row + row_index);
  if (checksum &&
      rows.stored.recover_page(row_index,
                               {{segment_.layout.get_address(column_index, 0), *checksum}, page})) {
    return true;
  }
  const ColumnSet absent_columns = rows.stored.get_absent_columns();
  if (!absent_columns[column_index]) {
    std::ranges::copy(rows.stored.get_page(column_index, row_index), page.begin());
  } else if (absent_columns.count() <= segment_.layout.parity_count) {
    rows.stored.reconstruct_rows(column_index, row_index, absent_columns, page);
  } else {
    std::ranges::fill(page, std::byte{});
  }
  return false;
}

bool SegmentRestorer::has_unscrubbed_column(const RowBuffer& stored) const {
  return cause_ == DriveCause::scrub &&
         (stored.get_absent_columns() & ~stored.get_unreadable_columns() &
          ~find_missing_columns(context_, segment_.layout))
             .any();
}

Task<> SegmentRestorer::wait_for_remaining_columns(RowBuffer& stored) {
  stored.start_remaining_reads();
  TaskGroup timeout(context_.condition);
  timeout.spawn(context_.condition.sleep_for(remaining_column_timeout));
  co_await context_.condition.wait_until(
      [&] { return stored.has_only_faulty_columns_left() || timeout.get_running_count() == 0; });
}

Task<RestoreResult> SegmentRestorer::write_columns(const SegmentLayout& target, const Rows& rows) {
  // A repair that waits for its drive must not land in a reused unit.
  const SegmentPin pin(segments_.get_table());
  const SegmentHold hold(segments_.get_table(), target.id);
  CommandBatch copies(context_, cause_);
  CommandBatch repairs(context_, DriveCause::repair);
  uint32_t repair_count = 0;
  for (uint32_t column = 0; column < target.get_column_count(); ++column) {
    const auto get_range = [&](uint32_t row_index, uint32_t row_count) {
      return target.get_range(context_.get_geometry(), column,
                              (rows.first_row + row_index) * page_bytes, row_count * page_bytes);
    };
    if (target.units[column] != segment_.layout.units[column]) {
      copies.write(get_range(0, rows.row_count), rows.get_fragment(column));
      continue;
    }
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      if (needs_repair(rows, column, row)) {
        repairs.write(get_range(row, 1), rows.get_page(column, row));
        ++repair_count;
      }
    }
  }
  co_await copies.wait_for_all();
  co_await repairs.wait_for_all();
  counters_.repaired_page_count += repair_count - repairs.get_failed_count();
  // A rebuild needs only its copies.
  const CommandBatch& required = cause_ == DriveCause::scrub ? repairs : copies;
  co_return required.get_failed_count() == 0 ? RestoreResult::done : RestoreResult::blocked;
}

// A row with an unverified page keeps its parities, which are the only evidence of that page.
bool SegmentRestorer::needs_repair(const Rows& rows, uint32_t column_index,
                                   uint32_t row_index) const {
  const SegmentLayout& layout = segment_.layout;
  const ColumnSet& verified = rows.verified_columns[row_index];
  if (get_unit_state(context_, layout.units[column_index]) != UnitState::available ||
      rows.intact_columns[column_index] ||
      !(verified[column_index] || (rows.has_parity && verified.count() == layout.data_width))) {
    return false;
  }
  // Zeros make another row readable again, but a replay may still need what it has.
  const bool is_stripe_row = is_stripe_row_[rows.first_row + row_index];
  if (!rows.stored.get_present_columns()[column_index]) {
    return rows.stored.get_unreadable_columns()[column_index] &&
           (is_stripe_row || segment_.stream != StreamKind::journal);
  }
  return is_stripe_row && view_text(rows.stored.get_page(column_index, row_index)) !=
                              view_text(rows.get_page(column_index, row_index));
}

}  // namespace dyad
