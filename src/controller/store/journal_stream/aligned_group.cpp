#include "controller/store/journal_stream/aligned_group.h"

#include <algorithm>

#include "common/base/check.h"

namespace dyad::journal_stream {

HeaderRowCursor::Position HeaderRowCursor::allocate_data(uint32_t data_bytes) {
  if (end_.body_offset + data_bytes > header_page_payload_bytes) {
    end_ = {.fragment_index = end_.fragment_index + 1};
  }
  const Position position = end_;
  end_.body_offset += data_bytes;
  return position;
}

AlignedPayload::AlignedPayload(GroupImage& image)
    : image_(image),
      shape_{.first_row = image.get_location().get_offset_bytes(0) / page_bytes + 1,
             .row_count = image.get_location().get_fragment_bytes() / page_bytes - 1} {
  for (uint32_t index = 0; index < image.get_location().width; ++index) {
    std::ranges::fill(image.get_fragment(index).first(page_bytes), std::byte{});
  }
}

uint32_t AlignedPayload::allocate_data(uint32_t data_bytes) {
  if (data_bytes == page_bytes) {
    return get_page_offset(keys_.size());
  }
  const auto [fragment_index, body_offset] = header_row_.allocate_data(data_bytes);
  CHECK_LT(fragment_index, image_.get_location().width);
  return fragment_index * image_.get_location().get_body_bytes() + body_offset;
}

SegmentContents AlignedPayload::write_summary(const SegmentLayout& layout,
                                              PrecedingSummaries& summaries) {
  const auto get_page = [this](uint32_t page_index) {
    return image_.get_payload_part(get_page_offset(page_index)).first(page_bytes);
  };
  const auto page_count = static_cast<uint32_t>(keys_.size());
  CHECK_EQ(count_summary_pages(page_count), 1U);
  write_summary_pages(layout.get_address(0, 0), shape_, keys_, summaries, get_page(page_count));
  for (uint32_t index = page_count + 1; index < shape_.row_count * layout.data_width; ++index) {
    std::ranges::fill(get_page(index), std::byte{});
  }
  return {.row_count = shape_.first_row + shape_.row_count, .last_summary = summaries[0]};
}

uint32_t AlignedPayload::get_page_offset(uint32_t page_index) const {
  const GroupLocation& location = image_.get_location();
  CHECK_LT(page_index, shape_.row_count * location.width);
  return page_index / shape_.row_count * location.get_body_bytes() + header_page_payload_bytes +
         page_index % shape_.row_count * page_bytes;
}

BlockAddress get_aligned_page_address(const SegmentLayout& layout, const GroupLocation& location,
                                      uint32_t payload_offset) {
  const uint32_t column_index = payload_offset / location.get_body_bytes();
  return layout.get_address(column_index, location.get_offset_bytes(column_index) +
                                              sizeof(FragmentHeader) +
                                              payload_offset % location.get_body_bytes());
}

}  // namespace dyad::journal_stream
