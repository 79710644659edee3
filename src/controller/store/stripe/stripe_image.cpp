#include "controller/store/stripe/stripe_image.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/work_meter.h"
#include "controller/store/stripe/erasure_code.h"

namespace dyad {

StripeImage::StripeImage(const SegmentLayout& layout, StripeShape shape, PageBatch& batch,
                         PageSpan pages, PrecedingSummaries& summaries) {
  CHECK_LE(pages.page_count, count_fitting_pages(shape.row_count * layout.data_width));
  const BlockAddress segment = layout.get_address(0, 0);
  std::vector<SummaryKey> keys(pages.page_count);
  for (uint32_t index = 0; index < pages.page_count; ++index) {
    const Bytes page = batch.get_pages(pages.first_index + index, 1);
    keys[index] = {batch.get_key(pages.first_index + index), compute_store_checksum(page)};
    batch.set_pointer(pages.first_index + index,
                      {shape.get_address(segment, index), keys[index].checksum});
  }
  charge_work(page_copy_cost * pages.page_count);

  const Bytes data = batch.get_pages(pages.first_index, pages.page_count);
  const size_t fragment_bytes = size_t{shape.row_count} * page_bytes;
  const size_t shared_bytes = round_down(data.size(), fragment_bytes);
  const size_t buffer_bytes = layout.get_column_count() * fragment_bytes - shared_bytes;
  buffer_ = std::make_unique_for_overwrite<std::byte[]>(buffer_bytes);
  const MutableBytes buffer(buffer_.get(), buffer_bytes);
  const MutableBytes parity = buffer.last(layout.parity_count * fragment_bytes);
  const MutableBytes summary(std::ranges::copy(data.subspan(shared_bytes), buffer.begin()).out,
                             parity.begin());
  std::ranges::fill(write_summary_pages(segment, shape, keys, summaries, summary), std::byte{});

  for (uint32_t column = 0; column < layout.get_column_count(); ++column) {
    const size_t offset_bytes = column * fragment_bytes;
    fragments_[column] = offset_bytes < shared_bytes
                             ? data.subspan(offset_bytes, fragment_bytes)
                             : Bytes(buffer.subspan(offset_bytes - shared_bytes, fragment_bytes));
  }
  if (!parity.empty()) {
    compute_parity(std::span(fragments_).first(layout.data_width), parity.first(fragment_bytes),
                   parity.last(fragment_bytes));
  }
}

}  // namespace dyad
