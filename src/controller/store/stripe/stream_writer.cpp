#include "controller/store/stripe/stream_writer.h"

#include <absl/cleanup/cleanup.h>

#include "common/base/check.h"
#include "controller/store/runtime/command_batch.h"
#include "controller/store/stripe/unit_state.h"

namespace dyad {
namespace {

// Larger batches would delay hosts' reads.
constexpr size_t max_urgent_page_count = 32;

// It bounds the buffers and the drive commands of a batch of any size.
constexpr size_t max_batch_stripe_count = 4;

// A segment of one column needs a second row, for the summary.
uint32_t get_stripe_row_limit(const StoreGeometry& geometry, uint32_t data_width) {
  return std::max(geometry.get_max_stripe_row_count(), data_width == 1 ? 2U : 1U);
}

}  // namespace

uint32_t get_stripe_capacity(const StoreGeometry& geometry, uint32_t data_width) {
  return count_fitting_pages(get_stripe_row_limit(geometry, data_width) * data_width);
}

uint32_t get_page_capacity(const StoreGeometry& geometry, uint32_t data_width) {
  return geometry.get_unit_row_count() / get_stripe_row_limit(geometry, data_width) *
         get_stripe_capacity(geometry, data_width);
}

// Reserves a stripe's rows. The stripe fails unless mark_durable is called.
class StreamWriter::StripeInFlight {
 public:
  StripeInFlight(StreamWriter& writer, uint32_t page_count)
      : writer_(writer), segment_(writer.segment_) {
    const auto row_count = static_cast<uint32_t>(
        divide_round_up(page_count + count_summary_pages(page_count), segment_->layout.data_width));
    shape_ = {segment_->submitted_row_count, row_count};
    segment_->submitted_row_count += row_count;
    CHECK_LE(segment_->submitted_row_count, writer.context_.get_geometry().get_unit_row_count());
    ++segment_->stripe_count;
    if (writer.count_next_stripe_pages(*segment_) == 0) {
      writer.segment_ = nullptr;
    }
  }
  StripeInFlight(const StripeInFlight&) = delete;
  StripeInFlight& operator=(const StripeInFlight&) = delete;

  ~StripeInFlight() {
    if (segment_->durable_row_count <= shape_.first_row) {
      writer_.failed_segment_count_ += segment_->first_failed_row == UINT32_MAX ? 1 : 0;
      segment_->first_failed_row = std::min(segment_->first_failed_row, shape_.first_row);
      if (writer_.segment_ == segment_) {
        writer_.segment_ = nullptr;
      }
    }
    --segment_->stripe_count;
    writer_.close_if_idle(*segment_);
    writer_.context_.condition.notify();
  }

  OpenSegment& get_segment() const { return *segment_; }
  StripeShape get_shape() const { return shape_; }
  bool is_next() const { return segment_->durable_row_count == shape_.first_row; }
  bool follows_failure() const { return segment_->first_failed_row < shape_.first_row; }

  void mark_durable(const BlockPointer& last_summary) {
    DCHECK(is_next());
    segment_->durable_row_count += shape_.row_count;
    writer_.failed_segment_count_ = 0;
    writer_.pool_.extend_segment(segment_->layout.id, {segment_->durable_row_count, last_summary});
  }

 private:
  StreamWriter& writer_;
  const std::shared_ptr<OpenSegment> segment_;
  StripeShape shape_;
};

size_t StreamWriter::get_stripe_page_count() const {
  const StoreGeometry& geometry = context_.get_geometry();
  return count_fitting_pages(geometry.get_max_stripe_row_count() * geometry.data_width);
}

Task<> StreamWriter::write_batch(PageBatch& batch) {
  std::deque<PageSpan> unwritten_spans;
  if (!batch.empty()) {
    unwritten_spans.push_back({0, static_cast<uint32_t>(batch.size())});
  }
  TaskGroup stripes(context_.condition);
  while (!unwritten_spans.empty()) {
    co_await open_segment();
    PageSpan& span = unwritten_spans.front();
    const PageSpan pages{span.first_index,
                         std::min(span.page_count, count_next_stripe_pages(*segment_))};
    span = {span.first_index + pages.page_count, span.page_count - pages.page_count};
    if (span.page_count == 0) {
      unwritten_spans.pop_front();
    }
    stripes.spawn(write_stripe(batch, pages, unwritten_spans));
    if (!unwritten_spans.empty()) {
      co_await context_.condition.sleep_for({});
    }
    co_await context_.condition.wait_until([&] {
      return stripes.get_running_count() < (unwritten_spans.empty() ? 1 : max_batch_stripe_count);
    });
  }
}

SegmentId StreamWriter::get_open_segment_id() const {
  return segment_ != nullptr ? segment_->layout.id : 0;
}

void StreamWriter::end_segment() {
  if (const std::shared_ptr<OpenSegment> segment = std::exchange(segment_, nullptr)) {
    close_if_idle(*segment);
  }
}

void StreamWriter::end_degraded_segment() {
  if (segment_ != nullptr && find_missing_columns(context_, segment_->layout).any()) {
    end_segment();
  }
}

Task<> StreamWriter::open_segment() {
  co_await context_.condition.wait_until([this] { return !is_allocating_; });
  end_degraded_segment();
  if (segment_ != nullptr) {
    co_return;
  }
  is_allocating_ = true;
  const absl::Cleanup end_allocation = [this] {
    is_allocating_ = false;
    context_.condition.notify();
  };
  // Each failure reveals a drive for the pool to avoid. After more, it has no healthy ones left.
  std::optional<NamedWait> wait;
  if (failed_segment_count_ > max_parity_count) {
    wait.emplace(context_, WaitCause::failed_drives);
    co_await context_.condition.sleep_for(store_retry_delay);
  }
  const SegmentLayout layout = co_await pool_.allocate_segment(stream_);
  segment_ = std::make_shared<OpenSegment>(OpenSegment{.layout = layout});
}

uint32_t StreamWriter::count_next_stripe_pages(const OpenSegment& segment) const {
  const StoreGeometry& geometry = context_.get_geometry();
  const uint32_t row_count = std::min(geometry.get_unit_row_count() - segment.submitted_row_count,
                                      get_stripe_row_limit(geometry, segment.layout.data_width));
  return count_fitting_pages(row_count * segment.layout.data_width);
}

Task<> StreamWriter::write_stripe(PageBatch& batch, PageSpan pages,
                                  std::deque<PageSpan>& unwritten_spans) {
  StripeInFlight stripe(*this, pages.page_count);
  OpenSegment& segment = stripe.get_segment();
  const StripeShape shape = stripe.get_shape();
  const StripeImage image(segment.layout, shape, batch, pages, segment.summaries);
  const BlockPointer last_summary = segment.summaries[0];
  CommandBatch commands(context_, cause_);
  commands.set_urgent(is_urgent_ && batch.size() <= max_urgent_page_count);
  for (uint32_t column = 0; column < segment.layout.get_column_count(); ++column) {
    commands.write(
        segment.layout.get_range(context_.get_geometry(), column, shape.first_row * page_bytes,
                                 shape.row_count * page_bytes),
        image.get_fragment(column));
  }
  const auto has_failed = [&] {
    return commands.get_failed_count() > 0 || stripe.follows_failure();
  };
  co_await context_.condition.wait_until(
      [&] { return has_failed() || (commands.get_pending_count() == 0 && stripe.is_next()); });
  if (has_failed()) {
    unwritten_spans.push_back(pages);
  } else {
    batch.hold_segment(pool_, segment.layout.id);
    segment.page_count += pages.page_count;
    stripe.mark_durable(last_summary);
  }
}

void StreamWriter::close_if_idle(const OpenSegment& segment) {
  if (segment.stripe_count == 0 && &segment != segment_.get()) {
    pool_.close_segment(segment.layout.id);
    if (segment.durable_row_count == 0) {
      pool_.release_segment(segment.layout.id);
    }
  }
}

}  // namespace dyad
