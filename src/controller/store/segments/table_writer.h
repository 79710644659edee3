// Keeps the root small, by moving the catalog's changes into pages, and collects the segments of
// those pages. A root never waits for it, unless the changes exceed the section's limit.
#pragma once

#include "controller/store/segments/segment_catalog.h"
#include "controller/store/stripe/stream_writer.h"

namespace dyad {

class TableWriter {
 public:
  // `max_section_bytes` excludes the list of free units.
  TableWriter(StoreContext& context, SegmentPool& pool, SegmentCatalog& catalog,
              size_t max_section_bytes)
      : context_(context), pool_(pool), catalog_(catalog), max_section_bytes_(max_section_bytes) {}

  // Start it once all pages are loaded, and this holder has committed a root. It never ends.
  Task<> run_writes();

  bool does_section_fit() const { return catalog_.get_section_bytes() <= max_section_bytes_; }
  // Returns how many free segments it needs to rewrite every page without a root.
  uint32_t get_reserve_segment_count() const;

 private:
  bool is_write_due() const;
  uint32_t count_segments(uint64_t page_count) const;
  Task<> write_pages(std::vector<uint32_t> page_indexes);
  Task<> collect_segments();
  void release_empty_segments();

  StoreContext& context_;
  SegmentPool& pool_;
  SegmentCatalog& catalog_;
  const size_t max_section_bytes_;
  StreamWriter stream_{context_, pool_, StreamKind::segment_table, DriveCause::root};
};

}  // namespace dyad
