// An aligned group is one whose pages destage can adopt. It has a fragment at the same offset of
// every column, in the columns' order. So below the row of its headers it is an ordinary stripe,
// with an ordinary summary page (S):
//
//   column:  0         1               2               P   Q
//   row 0:   listing   partial pages   partial pages           Each after its fragment's header.
//   row 1:   p0        p2              S
//   row 2:   p1        p3              zeros
//
// To a replay it is a group like any other, since a listing has each record's offset.
#pragma once

#include "controller/store/journal_stream/group_format.h"
#include "controller/store/stripe/summary_page.h"

namespace dyad::journal_stream {

// What follows a fragment's header in its first page.
constexpr uint32_t header_page_payload_bytes = page_bytes - sizeof(FragmentHeader);

// Returns the size of the fragments of an aligned group with `page_count` whole pages.
constexpr uint32_t get_aligned_fragment_bytes(uint32_t page_count, uint32_t width) {
  return static_cast<uint32_t>(1 + divide_round_up(page_count + 1, width)) * page_bytes;
}

// Returns how many whole pages an aligned group with fragments of up to that size can have.
constexpr uint32_t count_aligned_pages(uint32_t max_fragment_bytes, uint32_t width) {
  return subtract_saturating(max_fragment_bytes / page_bytes * width, width + 1);
}

// Puts the data of partial pages into the header row, each within one fragment.
class HeaderRowCursor {
 public:
  struct Position {
    uint32_t fragment_index = 0;
    uint32_t body_offset = 0;
  };

  // The result's fragment may be beyond the group's width.
  Position allocate_data(uint32_t data_bytes);

 private:
  Position end_{.fragment_index = 1};
};

// Gives each record of an aligned group its payload offset, and writes the summary page.
class AlignedPayload {
 public:
  // `image` has the location of an aligned group. This clears its header row.
  explicit AlignedPayload(GroupImage& image);

  // Returns the payload offset for the next record's data, which is contiguous in the image.
  uint32_t allocate_data(uint32_t data_bytes);
  // Call it for each whole page, before the next allocation.
  void list_page(const SummaryKey& key) { keys_.push_back(key); }
  // Also pads the stripe. `summaries` are the segment's, and gain this one. Returns the contents
  // that the segment has once the group counts.
  SegmentContents write_summary(const SegmentLayout& layout, PrecedingSummaries& summaries);

 private:
  uint32_t get_page_offset(uint32_t page_index) const;

  GroupImage& image_;
  const StripeShape shape_;
  HeaderRowCursor header_row_;
  std::vector<SummaryKey> keys_;
};

// Returns the address of the whole page at `payload_offset` of an aligned group.
BlockAddress get_aligned_page_address(const SegmentLayout& layout, const GroupLocation& location,
                                      uint32_t payload_offset);

}  // namespace dyad::journal_stream
