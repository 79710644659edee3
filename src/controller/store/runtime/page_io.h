// Reads and writes of whole pages in the log, with parity and checksums. Host data, the map and the
// segment table all use them.
#pragma once

#include <span>
#include <vector>

#include "controller/store/format/map_entry.h"
#include "controller/store/runtime/segment_pool.h"
#include "controller/store/runtime/store_drives.h"

namespace dyad {

// Pages that are written together. It keeps its memory through clear, so reuse it.
class PageBatch {
 public:
  explicit PageBatch(size_t page_capacity);

  size_t size() const { return keys_.size(); }
  bool empty() const { return keys_.empty(); }
  bool is_full() const { return size() == page_capacity_; }

  // Returns the page, to be filled before the write. `key` goes into the segment's summary.
  MutableBytes add_page(const MapKey& key);
  // Removes the page that was added last.
  void remove_last_page() { keys_.pop_back(); }
  // Also ends the holds of the pages' segments, so call it only once their pointers are where the
  // collector will ask for them.
  void clear();

  MutableBytes get_pages(size_t first_index, size_t page_count) const;
  const MapKey& get_key(size_t index) const { return keys_[index]; }
  std::span<const MapKey> get_keys() const { return keys_; }
  // Valid once the batch has been written.
  const BlockPointer& get_pointer(size_t index) const { return pointers_[index]; }

  void hold_segment(SegmentPool& pool, SegmentId id) { holds_.emplace_back(pool, id); }
  // For PageWriter.
  void set_pointer(size_t index, const BlockPointer& pointer) { pointers_[index] = pointer; }

 private:
  const size_t page_capacity_;
  std::unique_ptr<std::byte[]> pages_;
  std::vector<MapKey> keys_;
  std::vector<BlockPointer> pointers_;
  std::vector<SegmentHold> holds_;
};

// Appends to one stream.
class PageWriter {
 public:
  virtual ~PageWriter() = default;

  // Returns the batch size that fills a stripe of the largest size. A batch may have any size, but
  // each one adds its summary, and is padded to a whole row.
  virtual size_t get_stripe_page_count() const = 0;
  // Ends when every page is durable with all its parity, and has its pointer (S4). It cannot fail:
  // it writes elsewhere what a drive fails, and waits for space. Several may run at once, and end
  // in any order. Consecutive pages mostly get consecutive addresses.
  virtual Task<> write_batch(PageBatch& batch) = 0;
};

struct PageRead {
  BlockPointer pointer;
  MutableBytes destination;  // One page.
  // The result: every drive answered, and no combination of columns has the checksum.
  bool is_lost = false;
};

inline bool has_expected_checksum(const PageRead& read) {
  return compute_store_checksum(read.destination) == read.pointer.checksum;
}

class PageReader {
 public:
  virtual ~PageReader() = default;

  // Verifies each page, and reconstructs and repairs a bad one. It waits while failing drives may
  // have what it needs (S10). Neighbors in `reads` that are neighbors on a drive and in memory
  // share a command. The caller has a SegmentPin.
  virtual Task<> read_pages(std::span<PageRead> reads, DriveCause cause) = 0;
  // Appends an entry for each page in `contents`. Returns false if a part of the summary is lost.
  virtual Task<bool> read_summary(SegmentContents contents, std::vector<SummaryEntry>& entries) = 0;
};

}  // namespace dyad
