#include "controller/store/stripe/row_buffer.h"

#include <numeric>
#include "common/base/work_meter.h"
#include "controller/store/runtime/command_batch.h"

namespace dyad {
namespace {

// After each attempt, the drive's probes have time to show that it works.
constexpr uint32_t bad_page_attempt_count = 8;
constexpr Duration bad_page_retry_delay = 150ms;

}  // namespace

ColumnSet take_columns(ColumnSet columns, size_t count) {
  for (size_t column = columns.size(); columns.count() > count;) {
    columns.reset(--column);
  }
  return columns;
}

RowBuffer::RowBuffer(StoreContext& context, const SegmentLayout& layout, uint32_t first_row,
                     uint32_t row_count, DriveCause cause)
    : context_(context),
      layout_(layout),
      offset_bytes_(first_row * page_bytes),
      fragment_bytes_(row_count * page_bytes),
      cause_(cause),
      buffer_(std::make_unique_for_overwrite<std::byte[]>(size_t{fragment_bytes_} *
                                                          layout.get_column_count())) {}

ColumnSet RowBuffer::find_prompt_columns() const {
  ColumnSet columns;
  for (uint32_t column = 0; column < layout_.get_column_count(); ++column) {
    columns[column] = !is_unit_bypassed(context_, layout_.units[column]);
  }
  return columns;
}

Task<> RowBuffer::try_read_columns(ColumnSet columns) {
  CommandBatch commands(context_, cause_, LateReads::abandon);
  std::array<uint32_t, max_column_count> command_indexes{};
  for (uint32_t column = 0; column < layout_.get_column_count(); ++column) {
    if (columns[column]) {
      command_indexes[column] = commands.read(get_range(column), get_fragment(column));
    }
  }
  co_await commands.wait_for_all();
  for (uint32_t column = 0; column < layout_.get_column_count(); ++column) {
    if (columns[column]) {
      const CommandResult result = commands.get_result(command_indexes[column]);
      present_columns_[column] = result == CommandResult::ok;
      failed_columns_[column] = result == CommandResult::failed;
    }
  }
}

void RowBuffer::start_remaining_reads() {
  failed_columns_.reset();
  for (uint32_t column = 0; column < layout_.get_column_count(); ++column) {
    if (!present_columns_[column]) {
      reads_->spawn(read_until_successful(column));
    }
  }
}

bool RowBuffer::has_only_faulty_columns_left() const {
  ColumnSet awaited_columns = get_absent_columns() & ~failed_columns_;
  for (uint32_t column = 0; column < layout_.get_column_count(); ++column) {
    const AllocationUnit& unit = layout_.units[column];
    const UnitState state = get_unit_state(context_, unit);
    if (state == UnitState::replaced ||
        (state == UnitState::failed &&
         context_.drives.get_condition(unit.drive_index) == DriveCondition::unresponsive)) {
      awaited_columns.reset(column);
    }
  }
  return awaited_columns.none();
}

ColumnSet RowBuffer::get_absent_columns() const {
  return ColumnSet((1U << layout_.get_column_count()) - 1) & ~present_columns_;
}

void RowBuffer::reconstruct_rows(uint32_t column_index, uint32_t row_index, ColumnSet excluded,
                                 MutableBytes output) const {
  std::array<Bytes, max_column_count> pages;
  for (uint32_t column = 0; column < layout_.get_column_count(); ++column) {
    pages[column] = get_fragment(column).subspan(size_t{row_index} * page_bytes, output.size());
  }
  reconstruct_column(std::span(pages).first(layout_.get_column_count()), excluded, column_index,
                     output);
}

bool RowBuffer::recover_page(uint32_t row_index, const PageRead& read) const {
  const auto column_index = static_cast<uint32_t>(read.pointer.address.column_index);
  if (present_columns_[column_index]) {
    std::ranges::copy(get_page(column_index, row_index), read.destination.begin());
    charge_work(page_copy_cost);
    if (has_expected_checksum(read)) {
      return true;
    }
  }
  const auto reconstruct_without = [&](ColumnSet excluded) {
    if (excluded.count() > layout_.parity_count) {
      return false;
    }
    reconstruct_rows(column_index, row_index, excluded, read.destination);
    return has_expected_checksum(read);
  };
  const ColumnSet missing = get_absent_columns().set(column_index);
  bool is_intact = reconstruct_without(missing);
  for (uint32_t column = 0; column < layout_.get_column_count() && !is_intact; ++column) {
    is_intact = !missing[column] && reconstruct_without(ColumnSet(missing).set(column));
  }
  return is_intact;
}

DriveRange RowBuffer::get_range(uint32_t column_index) const {
  return layout_.get_range(context_.get_geometry(), column_index, offset_bytes_, fragment_bytes_);
}

Task<> RowBuffer::read_until_successful(uint32_t column_index) {
  const auto is_gone = [&] {
    return get_unit_state(context_, layout_.units[column_index]) == UnitState::replaced;
  };
  while (!is_gone()) {
    CommandBatch commands(context_, cause_);
    commands.read(get_range(column_index), get_fragment(column_index));
    co_await context_.condition.wait_until(
        [&] { return commands.get_pending_count() == 0 || is_gone(); });
    if (is_gone()) {
      co_return;
    }
    bool is_read = commands.get_failed_count() == 0;
    if (!is_read && is_parity_abandoned()) {
      is_read = co_await read_around_bad_pages(column_index);
    }
    if (is_read) {
      present_columns_.set(column_index);
      co_return;
    }
    failed_columns_.set(column_index);
    co_await context_.condition.sleep_for(store_retry_delay);
  }
}

bool RowBuffer::is_parity_abandoned() const {
  const auto is_given_up = [this](const AllocationUnit& unit) {
    return get_unit_state(context_, unit) == UnitState::replaced &&
           context_.assignment.drives[unit.drive_index].is_failed;
  };
  return std::ranges::count_if(std::span(layout_.units).first(layout_.get_column_count()),
                               is_given_up) >= std::max<int>(layout_.parity_count, 1);
}

Task<bool> RowBuffer::read_around_bad_pages(uint32_t column_index) {
  std::vector<uint32_t> unread_rows(fragment_bytes_ / page_bytes);
  std::iota(unread_rows.begin(), unread_rows.end(), 0);
  for (uint32_t attempt = 0; attempt < bad_page_attempt_count && !unread_rows.empty(); ++attempt) {
    CommandBatch commands(context_, cause_);
    for (const uint32_t row : unread_rows) {
      commands.read(layout_.get_range(context_.get_geometry(), column_index,
                                      offset_bytes_ + row * page_bytes, page_bytes),
                    get_page(column_index, row));
    }
    co_await context_.condition.sleep_for(bad_page_retry_delay);
    if (commands.get_pending_count() > 0 ||
        is_unit_bypassed(context_, layout_.units[column_index])) {
      co_return false;
    }
    std::vector<uint32_t> failed_rows;
    for (uint32_t index = 0; index < unread_rows.size(); ++index) {
      if (commands.get_result(index) != CommandResult::ok) {
        failed_rows.push_back(unread_rows[index]);
      }
    }
    unread_rows = std::move(failed_rows);
  }
  for (const uint32_t row : unread_rows) {
    std::ranges::fill(get_page(column_index, row), std::byte{});
  }
  co_return true;
}

}  // namespace dyad
