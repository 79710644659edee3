#pragma once

#include "common/format/metadata_layout.h"
#include "controller/store/runtime/page_io.h"

namespace dyad {

class DestageSource;

// The encrypted pages and the discards of any volumes, in the order in which the map gets them.
struct DestageBatch {
  // Consecutive changes of one volume: the pages after those of the previous slice, then a discard.
  struct Slice {
    DestageSource* source = nullptr;  // Null once the volume has left.
    size_t end_index = 0;
    PageRange discarded_pages;
    Lsn applied_lsn = 0;  // Of the volume, once the map has this slice.
    Lsn commit_lsn = 0;   // The slice has no effect of a later record.
  };

  explicit DestageBatch(size_t page_capacity)
      : pages(page_capacity), max_page_count(page_capacity) {}

  bool is_full() const { return std::max(pages.size(), slices.size()) >= max_page_count; }
  void clear() {
    pages.clear();
    lost_sectors.clear();
    slices.clear();
    record_count = 0;
    is_written = false;
  }

  PageBatch pages;
  std::vector<uint8_t> lost_sectors;  // Of each page.
  std::vector<Slice> slices;
  size_t max_page_count;  // At most the capacity. It also limits the slices.
  uint64_t number = 0;
  uint64_t record_count = 0;
  bool is_written = false;
};

}  // namespace dyad
