// Keeps the root small, by moving the catalog's changes into pages, and collects the segments of
// those pages. A root never waits for it, unless the changes exceed the section's limit.
#pragma once

#include "controller/store/segments/segment_catalog.h"
#include "controller/store/segments/unit_allocator.h"
#include "controller/store/stripe/stream_writer.h"

namespace dyad {

class TableWriter {
 public:
  // `max_section_bytes` excludes the list of free units.
  TableWriter(StoreContext& context, SegmentPool& pool, SegmentCatalog& catalog,
              const UnitAllocator& units, size_t max_section_bytes)
      : context_(context),
        pool_(pool),
        catalog_(catalog),
        units_(units),
        max_section_bytes_(max_section_bytes) {}

  // Start it once all pages are loaded, and this holder has committed a root. It never ends.
  Task<> run_writes();

  void end_degraded_segment() { stream_.end_degraded_segment(); }

  bool does_section_fit() const { return catalog_.get_section_bytes() <= max_section_bytes_; }
  // Returns how many free segments it needs to continue for any time without a root: its largest
  // size for the last root's pages, the same for the present ones, and a rewrite of every page.
  uint32_t get_reserve_segment_count() const;

 private:
  bool is_write_due() const;
  uint32_t count_segments(uint64_t page_count) const;
  uint32_t get_max_segment_count(uint64_t page_count) const;
  Task<> write_pages(std::vector<uint32_t> page_indexes);
  Task<> evacuate_segments();
  Task<> collect_segments();
  void release_empty_segments();

  StoreContext& context_;
  SegmentPool& pool_;
  SegmentCatalog& catalog_;
  const UnitAllocator& units_;
  const size_t max_section_bytes_;
  uint64_t evacuated_drain_count_ = 0;
  StreamWriter stream_{context_, pool_, StreamKind::segment_table, DriveCause::root};
};

}  // namespace dyad
