#include "controller/store/stripe/page_recovery.h"

#include "common/base/work_meter.h"
#include "controller/store/runtime/command_batch.h"
#include "controller/store/stripe/erasure_code.h"

namespace dyad {
namespace {

// Consecutive rows of a segment, as the drives return them.
class RowBuffer {
 public:
  RowBuffer(const SegmentLayout& layout, uint32_t offset_bytes, size_t row_count)
      : layout_(layout),
        offset_bytes_(offset_bytes),
        fragment_bytes_(static_cast<uint32_t>(row_count * page_bytes)),
        buffer_(size_t{fragment_bytes_} * layout.get_column_count()) {}

  Task<> read_columns(StoreContext& context, DriveCause cause);
  // Returns whether a missing column may be readable later.
  bool is_incomplete() const { return is_incomplete_; }
  bool has_column(uint32_t column_index) const { return !missing_[column_index]; }
  // These two return whether the destination of `read` has its checksum afterwards.
  bool copy_page(size_t row_index, const PageRead& read);
  bool reconstruct_page(size_t row_index, const PageRead& read);

 private:
  MutableBytes get_fragment(uint32_t column_index) {
    return std::span(buffer_).subspan(size_t{column_index} * fragment_bytes_, fragment_bytes_);
  }
  Bytes get_page(uint32_t column_index, size_t row_index) {
    return get_fragment(column_index).subspan(row_index * page_bytes, page_bytes);
  }

  const SegmentLayout& layout_;
  const uint32_t offset_bytes_;
  const uint32_t fragment_bytes_;
  std::vector<std::byte> buffer_;
  ColumnSet missing_;
  bool is_incomplete_ = false;
};

Task<> RowBuffer::read_columns(StoreContext& context, DriveCause cause) {
  CommandBatch commands(context, cause);
  std::array<uint32_t, max_column_count> command_indexes{};
  is_incomplete_ = false;
  for (uint32_t column = 0; column < layout_.get_column_count(); ++column) {
    const UnitState state = get_unit_state(context, layout_.units[column]);
    missing_[column] = state != UnitState::available;
    is_incomplete_ |= state == UnitState::failed;
    if (has_column(column)) {
      command_indexes[column] = commands.read(
          layout_.get_range(context.get_geometry(), column, offset_bytes_, fragment_bytes_),
          get_fragment(column));
    }
  }
  co_await commands.wait_for_all();
  is_incomplete_ |= commands.get_failed_count() > 0;
  for (uint32_t column = 0; column < layout_.get_column_count(); ++column) {
    missing_[column] =
        missing_[column] || commands.get_result(command_indexes[column]) != CommandResult::ok;
  }
}

bool RowBuffer::copy_page(size_t row_index, const PageRead& read) {
  const auto column_index = static_cast<uint32_t>(read.pointer.address.column_index);
  if (!has_column(column_index)) {
    return false;
  }
  std::ranges::copy(get_page(column_index, row_index), read.destination.begin());
  charge_work(page_copy_cost);
  return has_expected_checksum(read);
}

bool RowBuffer::reconstruct_page(size_t row_index, const PageRead& read) {
  const auto column_index = static_cast<uint32_t>(read.pointer.address.column_index);
  const uint32_t column_count = layout_.get_column_count();
  std::array<Bytes, max_column_count> pages;
  for (uint32_t column = 0; column < column_count; ++column) {
    pages[column] = get_page(column, row_index);
  }
  const ColumnSet missing = ColumnSet(missing_).set(column_index);
  const auto reconstruct_without = [&](ColumnSet excluded) {
    if (excluded.count() > layout_.parity_count) {
      return false;
    }
    reconstruct_column(std::span(pages).first(column_count), excluded, column_index,
                       read.destination);
    return has_expected_checksum(read);
  };
  bool is_intact = reconstruct_without(missing);
  for (uint32_t column = 0; column < column_count && !is_intact; ++column) {
    is_intact = !missing[column] && reconstruct_without(ColumnSet(missing).set(column));
  }
  return is_intact;
}

}  // namespace

UnitState get_unit_state(const StoreContext& context, const AllocationUnit& unit) {
  const DriveDescription& drive = context.assignment.drives[unit.drive_index];
  if (drive.incarnation != unit.drive_incarnation) {
    return UnitState::replaced;
  }
  return drive.is_failed ? UnitState::failed : UnitState::available;
}

Task<> recover_pages(StoreContext& context, SegmentLayout layout, std::span<PageRead> reads,
                     DriveCause cause) {
  const auto column_index = static_cast<uint32_t>(reads[0].pointer.address.column_index);
  RowBuffer rows(layout, reads[0].pointer.address.get_offset_bytes(), reads.size());
  for (PageRead& read : reads) {
    read.is_lost = true;
  }
  std::optional<NamedWait> wait;
  for (;;) {
    co_await rows.read_columns(context, cause);
    CommandBatch repairs(context, DriveCause::repair);
    for (size_t row_index = 0; row_index < reads.size(); ++row_index) {
      PageRead& read = reads[row_index];
      if (!read.is_lost || rows.copy_page(row_index, read)) {
        read.is_lost = false;
      } else if (rows.reconstruct_page(row_index, read)) {
        read.is_lost = false;
        if (rows.has_column(column_index)) {
          repairs.write(layout.get_range(context.get_geometry(), column_index,
                                         read.pointer.address.get_offset_bytes(), page_bytes),
                        read.destination);
        }
      }
    }
    co_await repairs.wait_for_all();
    if (!rows.is_incomplete() || std::ranges::none_of(reads, &PageRead::is_lost)) {
      co_return;
    }
    wait.emplace(context, WaitCause::failed_drives);
    co_await context.condition.sleep_for(store_retry_delay);
  }
}

}  // namespace dyad
