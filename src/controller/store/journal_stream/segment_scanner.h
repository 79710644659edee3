// Finds the groups of a segment that no summary lists, by searching all columns for fragments.
//
// A group with fewer than `width` valid fragments is dropped, and the search goes on (S5). It ends
// past the last offset at which a group could follow those that it has seen. That finds every
// acknowledged group, since groups are acknowledged in order.
#pragma once

#include "controller/store/journal_stream/group_reader.h"

namespace dyad::journal_stream {

class SegmentScanner {
 public:
  // `stored` says which groups the summaries list.
  SegmentScanner(SegmentList& segments, const SegmentIdentity& identity,
                 const StoredSegment& stored)
      : context_(segments.context),
        limits_(segments.limits),
        identity_(identity),
        first_group_index_(stored.summarized_group_count),
        end_offset_(stored.summarized_end_offset) {}

  // Returns the groups in order, or nullopt if more columns are unreadable than the parity covers.
  // Call it once.
  Task<std::optional<std::vector<ListedGroup>>> scan_groups();

 private:
  struct PartialGroup {
    GroupImage image;
    uint32_t listing_bytes = 0;
    ColumnSet valid_fragments;
  };

  // Returns false if too many columns are unreadable.
  Task<bool> read_rows(uint32_t offset_bytes, uint32_t length_bytes);
  bool is_first_row_blank() const;
  void search_column(uint32_t column_index, uint32_t offset_bytes, uint32_t length_bytes);
  void add_fragment(const FragmentHeader& header, Bytes fragment);
  // Keeps or drops the groups whose fragments all begin below `offset_bytes`.
  void finish_groups(uint32_t offset_bytes);

  StoreContext& context_;
  const FragmentLimits limits_;
  const SegmentIdentity identity_;
  const uint32_t first_group_index_;
  uint32_t end_offset_;                                           // Of the groups seen so far.
  std::array<std::vector<std::byte>, max_column_count> columns_;  // Empty if the read failed.
  ColumnSet unreadable_columns_;                                  // In any read.
  std::map<uint32_t, PartialGroup> partial_groups_;               // By group_index.
  std::map<uint32_t, ListedGroup> kept_groups_;
};

}  // namespace dyad::journal_stream
