#include "controller/store/collector/block_mover.h"

#include "common/base/log.h"
#include "common/base/work_meter.h"
#include "common/format/checksum_table.h"
#include "controller/store/runtime/command_batch.h"
#include "controller/store/stripe/stream_writer.h"
#include "controller/store/stripe/unit_state.h"

namespace dyad {
namespace {

// They are checked in the order of their keys, so they share the reads of the map's leaves.
constexpr size_t max_checked_entry_count = 16384;
constexpr size_t max_sorted_move_count = 2048;  // In one callback.
// Together, these keep at most about two commands of a partition in each drive's queue.
constexpr size_t max_read_window_count = 8;
constexpr size_t max_move_write_count = 2;
// Reading this much dead data costs about as much as another command.
constexpr uint32_t max_window_gap_bytes = 64 * kib;

template <typename Projection>
Task<> sort_moves(Condition& condition, std::span<BlockMove> moves, Projection projection) {
  if (moves.size() <= max_sorted_move_count) {
    std::ranges::sort(moves, {}, projection);
    charge_work(2 * record_visit_cost * moves.size());
    co_return;
  }
  const std::span<BlockMove> lower_half = moves.first(moves.size() / 2);
  std::ranges::nth_element(moves, lower_half.end(), {}, projection);
  charge_work(record_visit_cost * moves.size() / 4);
  for (const std::span<BlockMove> half : {lower_half, moves.subspan(lower_half.size())}) {
    co_await condition.sleep_for({});
    co_await sort_moves(condition, half, projection);
  }
}

Task<> sort_by_key(StoreContext& context, std::span<BlockMove> moves) {
  return sort_moves(context.condition, moves,
                    [](const BlockMove& move) { return move.source.key; });
}

// Orders by column within each band of rows, so that concurrent reads use different drives.
Task<> sort_by_address(StoreContext& context, std::span<BlockMove> moves) {
  const uint32_t band_bytes = context.get_geometry().max_fragment_bytes;
  return sort_moves(context.condition, moves, [band_bytes](const BlockMove& move) {
    return std::pair(move.source.address.get_offset_bytes() / band_bytes,
                     move.source.address.to_bits());
  });
}

}  // namespace

MutableBytes BlockMover::ReadWindow::get_page(const BlockMove& move) const {
  return buffer.subspan(
      move.source.address.get_offset_bytes() - moves.front().source.address.get_offset_bytes(),
      page_bytes);
}

Task<> BlockMover::move_live_pages(const SegmentLayout& layout,
                                   std::span<const SummaryEntry> entries) {
  std::vector<BlockMove> moves;
  while (!entries.empty()) {
    const size_t entry_count = std::min(entries.size(), max_checked_entry_count);
    moves.clear();
    moves.reserve(entry_count);
    for (const SummaryEntry& entry : entries.first(entry_count)) {
      moves.push_back({.source = entry});
    }
    entries = entries.subspan(entry_count);
    co_await sort_by_key(services_.context, moves);
    co_await services_.map.check_liveness(moves);
    std::erase_if(moves, [](const BlockMove& move) { return !move.is_live; });
    co_await sort_by_address(services_.context, moves);

    for (std::span<BlockMove> unread_moves = moves; !unread_moves.empty();) {
      const std::vector<ReadWindow> windows = take_windows(unread_moves);
      co_await read_windows(layout, windows);
      for (const ReadWindow& window : windows) {
        co_await copy_window(window);
      }
    }
  }
}

std::vector<BlockMover::ReadWindow> BlockMover::take_windows(std::span<BlockMove>& moves) {
  const uint32_t max_window_bytes = services_.context.get_geometry().max_fragment_bytes;
  read_buffer_.resize(max_read_window_count * max_window_bytes);
  std::vector<ReadWindow> windows;
  while (!moves.empty() && windows.size() < max_read_window_count) {
    const BlockAddress first = moves.front().source.address;
    uint32_t end_offset = first.get_offset_bytes() + page_bytes;
    size_t move_count = 1;
    for (; move_count < moves.size(); ++move_count) {
      const BlockAddress address = moves[move_count].source.address;
      const uint32_t offset = address.get_offset_bytes();
      if (address.column_index != first.column_index || offset < end_offset ||
          offset - end_offset > max_window_gap_bytes ||
          offset + page_bytes - first.get_offset_bytes() > max_window_bytes) {
        break;
      }
      end_offset = offset + page_bytes;
    }
    windows.push_back(
        {moves.first(move_count),
         std::span(read_buffer_)
             .subspan(windows.size() * max_window_bytes, end_offset - first.get_offset_bytes())});
    moves = moves.subspan(move_count);
  }
  return windows;
}

// The pages' checksums decide what was read, so the commands' results do not matter.
Task<> BlockMover::read_windows(const SegmentLayout& layout, std::span<const ReadWindow> windows) {
  StoreContext& context = services_.context;
  CommandBatch commands(context, DriveCause::collection, LateReads::abandon);
  for (const ReadWindow& window : windows) {
    const BlockAddress address = window.moves.front().source.address;
    const auto length_bytes = static_cast<uint32_t>(window.buffer.size());
    if (address.column_index < layout.data_width &&
        address.get_offset_bytes() + length_bytes <= context.get_geometry().unit_bytes &&
        !is_unit_bypassed(context, layout.units[address.column_index])) {
      commands.read(layout.get_range(context.get_geometry(), address.column_index,
                                     address.get_offset_bytes(), length_bytes),
                    window.buffer);
    }
  }
  co_await commands.wait_for_all();
}

Task<> BlockMover::copy_window(const ReadWindow& window) {
  co_await services_.context.condition.sleep_for({});
  std::vector<PageRead> repeated_reads;
  for (const BlockMove& move : window.moves) {
    if (const PageRead read{move.value.pointer, window.get_page(move)};
        !has_expected_checksum(read)) {
      repeated_reads.push_back(read);
    }
  }
  charge_work(2 * page_copy_cost * window.moves.size());
  // Only this collector can release the segment, so it needs no SegmentPin.
  co_await services_.reader.read_pages(repeated_reads, DriveCause::collection);
  std::erase_if(repeated_reads, [](const PageRead& read) { return !read.is_lost; });

  for (BlockMove& move : window.moves) {
    if (std::ranges::count(repeated_reads, move.value.pointer, &PageRead::pointer) > 0) {
      log_error("partition {}: lost block of family_id={} at offset_bytes={}",
                services_.context.assignment.id, move.source.key.family_id,
                move.source.key.block_index * page_bytes);
      ++lost_page_count_;
      move.value.lost_sectors = all_sectors;
      co_await services_.map.insert_moves({&move, 1});
      continue;
    }
    if (open_batch_ == nullptr && spare_batches_.empty()) {
      open_batch_ = std::make_unique<MoveBatch>(
          get_stripe_capacity(services_.context.get_geometry(), data_width_));
    } else if (open_batch_ == nullptr) {
      open_batch_ = std::move(spare_batches_.back());
      spare_batches_.pop_back();
    }
    std::memcpy(open_batch_->pages.add_page(move.source.key).data(), window.get_page(move).data(),
                page_bytes);
    open_batch_->moves.push_back(move);
    ++moved_page_count_;
    if (open_batch_->pages.is_full()) {
      co_await submit_open_batch();
    }
  }
}

Task<> BlockMover::submit_open_batch() {
  writes_.spawn(write_batch(std::move(open_batch_)));
  co_await services_.context.condition.wait_until(
      [this] { return writes_.get_running_count() < max_move_write_count; });
}

Task<> BlockMover::write_batch(std::unique_ptr<MoveBatch> batch) {
  co_await writer_.write_batch(batch->pages);
  written_page_count_ += batch->pages.size();
  for (size_t index = 0; index < batch->moves.size(); ++index) {
    const BlockPointer& pointer = batch->pages.get_pointer(index);
    const SegmentId id = pointer.address.segment_id;
    batch->moves[index].destination = pointer;
    holds_.try_emplace(id, services_.pool, id);
  }
  if (services_.map.is_memtable_full()) {
    co_await services_.map.flush();
  }
  co_await sort_by_key(services_.context, batch->moves);
  co_await services_.map.insert_moves(batch->moves);
  batch->pages.clear();
  batch->moves.clear();
  spare_batches_.push_back(std::move(batch));
}

Task<> BlockMover::publish_moves() {
  if (open_batch_ != nullptr) {
    co_await submit_open_batch();
  }
  co_await writes_.wait_for_all();
  co_await services_.map.flush();
  holds_.clear();
  spare_batches_.clear();
  read_buffer_ = std::vector<std::byte>();
}

}  // namespace dyad
