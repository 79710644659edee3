// Appends batches to one stream, as stripes of whole rows.
//
// Invariants:
// - A row is submitted once (S2).
// - A segment's stripes count in the order of their rows, each once all its fragments are durable.
//   One that fails or is cancelled ends the segment, and it and its successors are written again in
//   another (S4).
// - A segment is closed once it takes no more stripes and has none in flight.
#pragma once

#include <deque>

#include "controller/store/runtime/store_context.h"
#include "controller/store/stripe/stripe_image.h"

namespace dyad {

// Returns how many pages a stripe of the largest size holds, without its summaries.
uint32_t get_stripe_capacity(const StoreGeometry& geometry, uint32_t data_width);
// Returns how many pages a segment holds in stripes of the largest size, without their summaries.
uint32_t get_page_capacity(const StoreGeometry& geometry, uint32_t data_width);

// It must outlast the tasks that it returns.
class StreamWriter final : public PageWriter {
 public:
  StreamWriter(StoreContext& context, SegmentPool& pool, StreamKind stream, DriveCause cause)
      : context_(context), pool_(pool), stream_(stream), cause_(cause) {}

  // Gives small batches foreground priority.
  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }

  size_t get_stripe_page_count() const override;
  Task<> write_batch(PageBatch& batch) override;

  // Returns the segment that takes the next stripe, or 0.
  SegmentId get_open_segment_id() const;
  // Returns how many pages that segment has, without summaries and padding.
  uint32_t get_open_page_count() const { return segment_ != nullptr ? segment_->page_count : 0; }
  // Lets that segment close, so that it can be collected. Its remaining rows stay unused.
  void end_segment();
  // The same, if one of its drives has failed or was replaced.
  void end_degraded_segment();

 private:
  struct OpenSegment {
    SegmentLayout layout;
    uint32_t submitted_row_count = 0;
    uint32_t durable_row_count = 0;
    uint32_t page_count = 0;  // In the durable rows.
    uint32_t first_failed_row = UINT32_MAX;
    uint32_t stripe_count = 0;  // In flight.
    PrecedingSummaries summaries;
  };
  class StripeInFlight;

  Task<> open_segment();
  uint32_t count_next_stripe_pages(const OpenSegment& segment) const;
  // Writes to the open segment. Adds `pages` to `unwritten_spans` if the stripe does not count.
  Task<> write_stripe(PageBatch& batch, PageSpan pages, std::deque<PageSpan>& unwritten_spans);
  void close_if_idle(const OpenSegment& segment);

  StoreContext& context_;
  SegmentPool& pool_;
  const StreamKind stream_;
  const DriveCause cause_;
  bool is_urgent_ = false;
  std::shared_ptr<OpenSegment> segment_;  // It has room for a stripe, and none has failed.
  bool is_allocating_ = false;
  uint32_t failed_segment_count_ = 0;  // Since a stripe last counted.
};

}  // namespace dyad
