// Copies the live data pages of victims to the `moved` stream, as ciphertext.
//
// Invariants:
// - A move enters the map once its page is durable, and only if its source is still live (rule S8).
// - A live page that cannot be reconstructed gets an entry that says so, which keeps its older
//   entries hidden.
#pragma once

#include "controller/store/reads/stored_volume.h"

namespace dyad {

class BlockMover {
 public:
  BlockMover(const BlockServices& services, PageWriter& writer)
      : services_(services), writer_(writer), writes_(services.context.condition) {}

  // Batches fill the stripes of this width, since padding would take what a round has freed.
  void set_data_width(uint32_t data_width) { data_width_ = data_width; }
  // `entries` are in the summary of the closed segment `layout`. Their moves may wait for those of
  // later calls, with which they share stripes.
  Task<> move_live_pages(const SegmentLayout& layout, std::span<const SummaryEntry> entries);
  // Ends when a published map has every move, and whatever made the other pages dead.
  Task<> publish_moves();

  uint64_t get_moved_page_count() const { return moved_page_count_; }
  uint64_t get_unwritten_page_count() const { return moved_page_count_ - written_page_count_; }
  uint64_t get_lost_page_count() const { return lost_page_count_; }

 private:
  struct MoveBatch {
    explicit MoveBatch(size_t page_capacity) : pages(page_capacity) {}

    PageBatch pages;
    std::vector<BlockMove> moves;  // One for each page.
  };
  // Live pages of one column that one command reads, with the dead ones between them.
  struct ReadWindow {
    std::span<BlockMove> moves;
    MutableBytes buffer;

    MutableBytes get_page(const BlockMove& move) const;
  };

  // Removes the moves of the next few windows from `moves`, which is sorted by address.
  std::vector<ReadWindow> take_windows(std::span<BlockMove>& moves);
  Task<> read_windows(const SegmentLayout& layout, std::span<const ReadWindow> windows);
  Task<> copy_window(const ReadWindow& window);
  Task<> submit_open_batch();
  Task<> write_batch(std::unique_ptr<MoveBatch> batch);

  const BlockServices services_;
  PageWriter& writer_;
  uint32_t data_width_ = 1;
  // The buffers exist only between the first move and publish_moves.
  std::vector<std::byte> read_buffer_;
  std::unique_ptr<MoveBatch> open_batch_;
  std::vector<std::unique_ptr<MoveBatch>> spare_batches_;
  std::map<SegmentId, SegmentHold> holds_;  // Of the destinations of unpublished moves.
  uint64_t moved_page_count_ = 0;
  uint64_t written_page_count_ = 0;
  uint64_t lost_page_count_ = 0;
  TaskGroup writes_;
};

}  // namespace dyad
