#pragma once

#include "common/format/metadata_layout.h"
#include "controller/store/runtime/page_io.h"

namespace dyad {

class DestageSource;

// The encrypted pages, the adopted pages and the discards of any volumes, in the order in which the
// map gets them.
struct DestageBatch {
  // A block for the map.
  struct Entry {
    MapKey key;
    MapValue value;  // Unless the page is adopted, its pointer is null until the batch is written.
  };
  // Consecutive changes of one volume: the entries after those of the previous slice, then a
  // discard.
  struct Slice {
    DestageSource* source = nullptr;  // Null once the volume has left.
    size_t end_index = 0;
    PageRange discarded_pages;
    Lsn applied_lsn = 0;       // Of the volume, once the map has this slice.
    VersionId version_id = 0;  // Of the discard, and of the records after `applied_lsn`.
    Lsn commit_lsn = 0;        // The slice has no effect of a later record.
  };

  // With adopted pages. The map gets all entries in one callback.
  static constexpr size_t max_entries_per_page = 2;

  explicit DestageBatch(size_t page_capacity)
      : pages(page_capacity), max_page_count(page_capacity) {}

  bool is_full() const {
    return std::max(pages.size(), slices.size()) >= max_page_count ||
           entries.size() >= max_entries_per_page * max_page_count;
  }
  // Returns the page, to be filled with the ciphertext.
  MutableBytes add_page(const MapKey& key, uint8_t lost_sectors) {
    entries.push_back({key, {.lost_sectors = lost_sectors}});
    return pages.add_page(key);
  }
  void remove_last_page() {
    entries.pop_back();
    pages.remove_last_page();
  }
  void add_adopted_page(SegmentPool& pool, const MapKey& key, const BlockPointer& pointer) {
    if (entries.empty() ||
        entries.back().value.pointer.address.segment_id != pointer.address.segment_id) {
      pages.hold_segment(pool, pointer.address.segment_id);
    }
    entries.push_back({key, {.pointer = pointer}});
  }
  // Call it once `pages` is durable.
  void mark_written() {
    size_t page_index = 0;
    for (Entry& entry : entries) {
      if (entry.value.pointer.is_null()) {
        entry.value.pointer = pages.get_pointer(page_index++);
      }
    }
    is_written = true;
  }
  void clear() {
    pages.clear();
    entries.clear();
    slices.clear();
    record_count = 0;
    is_written = false;
  }

  PageBatch pages;
  std::vector<Entry> entries;
  std::vector<Slice> slices;
  size_t max_page_count;  // At most the capacity. It also limits the slices.
  uint64_t number = 0;
  uint64_t record_count = 0;
  bool is_written = false;
};

}  // namespace dyad
