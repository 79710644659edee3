#pragma once

#include "controller/store/runtime/page_io.h"
#include "controller/store/stripe/summary_page.h"

namespace dyad {

// Consecutive pages of a batch.
struct PageSpan {
  size_t first_index = 0;
  uint32_t page_count = 0;
};

// The fragments of one stripe. Columns that have only the batch's pages are not copied.
class StripeImage {
 public:
  // Sets the pages' pointers in `batch`, and adds the stripe's summary pages to `summaries`.
  StripeImage(const SegmentLayout& layout, StripeShape shape, PageBatch& batch, PageSpan pages,
              PrecedingSummaries& summaries);

  Bytes get_fragment(uint32_t column_index) const { return fragments_[column_index]; }

 private:
  std::unique_ptr<std::byte[]> buffer_;  // The other data columns, then the parities.
  std::array<Bytes, max_column_count> fragments_;
};

}  // namespace dyad
