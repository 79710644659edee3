#include "controller/store/stripe/page_recovery.h"

#include "controller/store/stripe/row_buffer.h"

namespace dyad {
namespace {

// A row that takes longer is reported as waiting for drives.
constexpr Duration recovery_report_delay = 2 * store_retry_delay;

// Returns whether no page is lost any more.
bool recover_lost_pages(StoreContext& context, const SegmentPool& pool, const SegmentLayout& layout,
                        const RowBuffer& rows, UnreadRun run) {
  const std::span<PageRead> reads = run.reads;
  for (uint32_t row_index = 0; row_index < reads.size(); ++row_index) {
    PageRead& read = reads[row_index];
    if (!read.is_lost || !rows.recover_page(row_index, read)) {
      continue;
    }
    read.is_lost = false;
    const BlockAddress address = read.pointer.address;
    if (run.is_damaged && !is_unit_bypassed(context, layout.units[address.column_index]) &&
        pool.find_layout(layout.id) == layout) {
      context.drives.write_detached(layout.get_range(context.get_geometry(), address.column_index,
                                                     address.get_offset_bytes(), page_bytes),
                                    read.destination);
    }
  }
  return std::ranges::none_of(reads, &PageRead::is_lost);
}

}  // namespace

Task<> recover_pages(StoreContext& context, const SegmentPool& pool, SegmentLayout layout,
                     UnreadRun run, DriveCause cause) {
  const BlockAddress address = run.reads[0].pointer.address;
  RowBuffer rows(context, layout, address.get_offset_bytes() / page_bytes, run.reads.size(), cause);
  const ColumnSet other_columns = rows.find_prompt_columns().reset(address.column_index);
  if (other_columns.count() >= layout.data_width) {
    co_await rows.try_read_columns(take_columns(other_columns, layout.data_width));
    if (recover_lost_pages(context, pool, layout, rows, run)) {
      co_return;
    }
  }
  std::optional<NamedWait> wait;
  const std::unique_ptr<Timer> report_timer = context.reactor.create_timer([&] {
    // The rows may only be queued, as on a busy connection.
    if (!rows.has_faulty_column()) {
      report_timer->start(recovery_report_delay);
    } else {
      wait.emplace(context, WaitCause::failed_drives);
    }
  });
  report_timer->start(recovery_report_delay);
  // Only a reader without a SegmentPin can lose it.
  const auto is_segment_in_use = [&] {
    const std::optional<SegmentLayout> present = pool.find_layout(layout.id);
    return present && present->generation == layout.generation;
  };
  rows.start_remaining_reads();
  for (;;) {
    const ColumnSet tried_columns = rows.get_present_columns();
    if (recover_lost_pages(context, pool, layout, rows, run) || rows.has_all_existing_columns() ||
        !is_segment_in_use()) {
      co_return;
    }
    co_await context.condition.wait_until([&] {
      return rows.get_present_columns() != tried_columns || rows.has_all_existing_columns() ||
             !is_segment_in_use();
    });
  }
}

}  // namespace dyad
