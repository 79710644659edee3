// A stripe lists the keys and checksums of its pages. So a segment can be collected however its
// writer ended, and verified without asking the pages' owners.
//
//   column:  0     1     2        Pages run down each column. The summary pages (S) follow the
//   row 0:   p0    p2    S        last one, and zeros pad the stripe to whole rows.
//   row 1:   p1    p3    zeros
//
// A summary page points to the eight before it in its segment. So they are read eight at a time,
// and the loss of one hides no other.
#pragma once

#include <vector>

#include "controller/store/format/map_entry.h"
#include "controller/store/format/segment.h"

namespace dyad {

struct StripeShape {
  uint32_t first_row = 0;
  uint32_t row_count = 0;

  // `segment` is any address in the segment.
  BlockAddress get_address(BlockAddress segment, uint32_t page_index) const {
    segment.column_index = page_index / row_count;
    segment.sector_offset = (first_row + page_index % row_count) * (page_bytes / sector_bytes);
    return segment;
  }
};

// The nearest first. Null pointers follow the segment's first summary page.
using PrecedingSummaries = std::array<BlockPointer, 8>;

struct SummaryHeader {
  static constexpr uint64_t expected_magic = 0x314d555344415944;  // "DYADSUM1"

  uint64_t magic = expected_magic;
  StripeShape stripe;
  uint32_t first_page_index = 0;  // In the stripe, of the first key.
  uint32_t key_count = 0;         // So many SummaryKeys follow the header.
  uint64_t reserved = 0;
  PrecedingSummaries preceding;
};
static_assert(sizeof(SummaryHeader) == 160 && WireStruct<SummaryHeader>);

struct SummaryKey {
  MapKey key;
  uint64_t checksum = 0;
};
static_assert(sizeof(SummaryKey) == 24 && WireStruct<SummaryKey>);

constexpr uint32_t max_summary_key_count =
    (page_bytes - sizeof(SummaryHeader)) / sizeof(SummaryKey);

constexpr uint32_t count_summary_pages(uint64_t page_count) {
  return static_cast<uint32_t>(divide_round_up(page_count, max_summary_key_count));
}

// Returns how many pages fit into `capacity` pages together with their summary.
constexpr uint32_t count_fitting_pages(uint32_t capacity) {
  return capacity - static_cast<uint32_t>(divide_round_up(capacity, max_summary_key_count + 1));
}

// `keys` has header.key_count elements.
void encode_summary_page(const SummaryHeader& header, std::span<const SummaryKey> keys,
                         MutableBytes page);

// Writes the summary pages of a stripe with `keys` to `output`, and adds them to `summaries`.
// `segment` is any address in the segment. Returns what is left of `output`.
MutableBytes write_summary_pages(BlockAddress segment, StripeShape shape,
                                 std::span<const SummaryKey> keys, PrecedingSummaries& summaries,
                                 MutableBytes output);

// Appends the entries of the summary page at `address`, and returns the pages before it. Returns
// nullopt, and appends nothing, if the page is malformed.
std::optional<PrecedingSummaries> decode_summary_page(Bytes page, BlockAddress address,
                                                      std::vector<SummaryEntry>& entries);

}  // namespace dyad
