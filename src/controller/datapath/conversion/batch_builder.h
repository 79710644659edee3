#pragma once

#include <array>
#include <deque>

#include "controller/datapath/backing_store/volume_copy.h"

namespace dyad {

// Collects changes, so that the batch has the effect of applying them in order.
class BatchBuilder {
 public:
  void add_page(uint64_t page_index, Bytes data, SectorMask lost_sectors) {
    CopyBatch::Page& page = batch.pages[page_index];
    if (page.data.empty()) {
      page.data = used_buffer_count_ < buffers_.size() ? buffers_[used_buffer_count_]
                                                       : buffers_.emplace_back();
      ++used_buffer_count_;
    }
    std::ranges::copy(data, page.data.begin());
    page.lost_sectors = lost_sectors;
  }

  void add_discard(PageRange pages) {
    batch.pages.erase(batch.pages.lower_bound(pages.first), batch.pages.lower_bound(pages.end));
    if (!batch.discards.empty() && batch.discards.back().end == pages.first) {
      batch.discards.back().end = pages.end;
    } else {
      batch.discards.push_back(pages);
    }
  }

  // Keeps the buffers.
  void clear() {
    batch = {};
    used_buffer_count_ = copied_count = followed_count = 0;
  }

  CopyBatch batch;
  // The two kinds have separate limits, so that neither starves the other.
  size_t copied_count = 0;    // Of pages that the cursor has reached.
  size_t followed_count = 0;  // Of pages that records have changed.

 private:
  std::deque<std::array<std::byte, page_bytes>> buffers_;
  size_t used_buffer_count_ = 0;
};

}  // namespace dyad
