// The present entries and live counts: the table's pages, with the changes that they lack.
//
// Invariants:
// - The pages and the changes are consistent at every instant, so a root can always capture them.
// - The entry of each of the table's own segments is among the changes.
// - The totals are those of all entries, loaded or not.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/store/segments/table_pages.h"

namespace dyad {

class SegmentCatalog {
 public:
  SegmentCatalog(StoreContext& context, SegmentPool& pool, PageReader& reader,
                 const TableSection& section);

  TablePages& get_pages() { return pages_; }
  const TablePages& get_pages() const { return pages_; }
  const TableTotals& get_totals() const { return totals_; }

  bool has_entry(SegmentId id) const;
  bool has_live_count(SegmentId id) const { return pages_.is_loaded(get_count_page_index(id)); }
  // An ID that was never used has a free entry.
  SegmentEntry get_entry(SegmentId id) const;
  uint32_t get_live_count(SegmentId id) const;
  // The entry must be loaded. See SegmentEntry::is_lost.
  bool is_entry_lost(SegmentId id) const;
  // Call it once all pages are loaded. Returns whether any was lost, and then corrects the totals.
  bool record_lost_entries();
  size_t get_table_segment_count() const { return table_segment_count_; }
  // Ascending.
  std::vector<SegmentId> list_table_segments() const;

  // These need the old entry. `id` may be the ID limit, which then rises.
  void set_entry(SegmentId id, const SegmentEntry& entry);
  void add_live_pages(SegmentId id, int32_t page_count);
  // The live count must be loaded.
  void clear_live_count(SegmentId id);

  // Returns the encoded size of the changes that write_pages can remove.
  size_t get_change_bytes() const;
  // Without any free units.
  size_t get_section_bytes() const;
  TableSection capture_section() const;

  // Ascending.
  std::vector<uint32_t> list_changed_pages() const;
  // Moves the changes of those pages into them. All pages must be loaded.
  Task<> write_pages(PageWriter& writer, std::span<const uint32_t> page_indexes);

 private:
  uint32_t get_stored_count(SegmentId id) const;
  void add_count_change(SegmentId id, int64_t page_count);
  void add_to_totals(const SegmentEntry& entry, int32_t sign);
  // Appends what the counts in the page gain to `applied_changes`.
  PageUpdate build_page(uint32_t page_index, std::vector<CountChange>& applied_changes) const;

  StoreContext& context_;
  TablePages pages_;
  TableTotals totals_;
  absl::flat_hash_map<SegmentId, SegmentEntry> changed_entries_;
  size_t table_segment_count_ = 0;
  absl::btree_map<SegmentId, int32_t> count_changes_;  // None is 0.
};

}  // namespace dyad
