#include "controller/store/stripe/stripe_reader.h"

#include "common/base/check.h"
#include "common/base/work_meter.h"
#include "controller/store/runtime/command_batch.h"
#include "controller/store/stripe/summary_page.h"

namespace dyad {
namespace {

// Of one call. Each has a buffer of up to 3 MiB.
constexpr size_t max_recovery_count = 8;

// Pages that one command reads.
struct PageRun {
  std::span<PageRead> reads;
  std::optional<uint32_t> command_index;  // Empty if their drive is bypassed.
};

SegmentId get_segment_id(const PageRead& read) { return read.pointer.address.segment_id; }

}  // namespace

Task<> StripeReader::read_pages(std::span<PageRead> reads, DriveCause cause) {
  for (const PageRead& read : reads) {
    if (!pool_.is_loaded(get_segment_id(read))) {
      co_await pool_.load_segment(get_segment_id(read));
    }
  }
  absl::InlinedVector<PageRun, 4> runs;
  CommandBatch commands(context_, cause, LateReads::abandon);
  while (!reads.empty()) {
    const BlockAddress address = reads[0].pointer.address;
    const std::optional<SegmentLayout> layout = find_layout(address);
    const std::span<PageRead> run = layout ? take_run(reads) : reads.first(1);
    reads = reads.subspan(run.size());
    for (PageRead& read : run) {
      read.is_lost = !layout;
    }
    if (!layout) {
      continue;
    }
    runs.push_back({run});
    if (!is_unit_bypassed(context_, layout->units[address.column_index])) {
      const auto length_bytes = static_cast<uint32_t>(run.size() * page_bytes);
      runs.back().command_index =
          commands.read(layout->get_range(context_.get_geometry(), address.column_index,
                                          address.get_offset_bytes(), length_bytes),
                        {run[0].destination.data(), length_bytes});
    }
  }
  co_await commands.wait_for_all();
  std::vector<UnreadRun> unread_runs;
  for (const PageRun& run : runs) {
    charge_work(page_copy_cost * run.reads.size());
    const CommandResult result =
        run.command_index ? commands.get_result(*run.command_index) : CommandResult::abandoned;
    for (PageRead& read : run.reads) {
      read.is_lost = result != CommandResult::ok || !has_expected_checksum(read);
    }
    if (std::ranges::any_of(run.reads, &PageRead::is_lost)) {
      unread_runs.push_back({run.reads, result != CommandResult::abandoned});
    }
  }
  if (!unread_runs.empty()) {
    co_await recover_runs(unread_runs, cause);
  }
}

Task<> StripeReader::recover_runs(std::span<const UnreadRun> runs, DriveCause cause) {
  TaskGroup recoveries(context_.condition);
  for (const UnreadRun& run : runs) {
    co_await context_.condition.wait_until(
        [&] { return recoveries.get_running_count() < max_recovery_count; });
    if (const std::optional<SegmentLayout> layout = find_layout(run.reads[0].pointer.address)) {
      recoveries.spawn(recover_pages(context_, pool_, *layout, run, cause));
    }
  }
  co_await recoveries.wait_for_all();
  for (const UnreadRun& run : runs) {
    const std::optional<SegmentLayout> layout = find_layout(run.reads[0].pointer.address);
    if (layout && std::ranges::any_of(run.reads, &PageRead::is_lost)) {
      pool_.report_damage(*layout);
    }
  }
}

Task<bool> StripeReader::read_summary(SegmentContents contents,
                                      std::vector<SummaryEntry>& entries) {
  return read_summary_chain(contents, DriveCause::collection, entries, nullptr);
}

Task<bool> StripeReader::read_summary_chain(SegmentContents contents, DriveCause cause,
                                            std::vector<SummaryEntry>& entries,
                                            std::vector<SummaryEntry>* own_pages) {
  PrecedingSummaries unread{contents.last_summary};
  std::vector<std::byte> buffer(unread.size() * page_bytes);
  std::vector<PageRead> reads;
  bool is_complete = true;
  // No valid chain is longer than its segment.
  for (uint64_t page_count = 0; !unread[0].is_null(); page_count += reads.size()) {
    if (page_count > uint64_t{contents.row_count} * max_data_width) {
      co_return false;
    }
    reads.clear();
    for (size_t index = 0; index < unread.size() && !unread[index].is_null(); ++index) {
      reads.push_back({unread[index], std::span(buffer).subspan(index * page_bytes, page_bytes)});
    }
    co_await read_pages(reads, cause);
    unread = {};
    for (size_t index = 0; index < reads.size(); ++index) {
      const PageRead& read = reads[index];
      const std::optional<PrecedingSummaries> preceding =
          read.is_lost ? std::nullopt
                       : decode_summary_page(read.destination, read.pointer.address, entries);
      if (own_pages != nullptr) {
        own_pages->push_back({.address = read.pointer.address, .checksum = read.pointer.checksum});
      }
      is_complete &= preceding.has_value();
      if (preceding) {
        // The oldest intact page reaches furthest. Its first pointers name later pages of `reads`.
        unread = {};
        std::ranges::copy(std::span(*preceding).subspan(reads.size() - 1 - index), unread.begin());
      }
    }
  }
  co_return is_complete;
}

std::optional<SegmentLayout> StripeReader::find_layout(BlockAddress address) const {
  const std::optional<SegmentLayout> layout = pool_.find_layout(address.segment_id);
  const bool is_valid =
      layout && layout->generation == address.generation &&
      address.column_index < layout->data_width &&
      address.get_offset_bytes() + page_bytes <= context_.get_geometry().unit_bytes;
  return is_valid ? layout : std::nullopt;
}

std::span<PageRead> StripeReader::take_run(std::span<PageRead> reads) const {
  const StoreGeometry& geometry = context_.get_geometry();
  const size_t max_page_count = std::min<size_t>(
      {reads.size(), geometry.get_max_stripe_row_count(),
       (geometry.unit_bytes - reads[0].pointer.address.get_offset_bytes()) / page_bytes});
  size_t page_count = 1;
  while (page_count < max_page_count &&
         reads[page_count].pointer.address ==
             reads[page_count - 1].pointer.address.get_successor() &&
         reads[page_count].destination.data() ==
             reads[page_count - 1].destination.data() + page_bytes) {
    ++page_count;
  }
  return reads.first(page_count);
}

}  // namespace dyad
