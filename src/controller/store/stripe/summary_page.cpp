#include "controller/store/stripe/summary_page.h"

#include <algorithm>

#include "common/base/check.h"

namespace dyad {
namespace {

bool is_valid_header(const SummaryHeader& header) {
  const StripeShape& stripe = header.stripe;
  return header.magic == SummaryHeader::expected_magic && header.key_count > 0 &&
         header.key_count <= max_summary_key_count &&
         uint64_t{stripe.first_row} + stripe.row_count <= max_unit_bytes / page_bytes &&
         uint64_t{header.first_page_index} + header.key_count < stripe.row_count * max_data_width;
}

}  // namespace

void encode_summary_page(const SummaryHeader& header, std::span<const SummaryKey> keys,
                         MutableBytes page) {
  DCHECK(is_valid_header(header) && keys.size() == header.key_count);
  auto position = std::ranges::copy(view_struct(header), page.begin()).out;
  position = std::ranges::copy(std::as_bytes(keys), position).out;
  std::fill(position, page.end(), std::byte{});
}

MutableBytes write_summary_pages(BlockAddress segment, StripeShape shape,
                                 std::span<const SummaryKey> keys, PrecedingSummaries& summaries,
                                 MutableBytes output) {
  const auto key_count = static_cast<uint32_t>(keys.size());
  for (uint32_t first_index = 0, page_index = key_count; first_index < key_count; ++page_index) {
    const SummaryHeader header{
        .stripe = shape,
        .first_page_index = first_index,
        .key_count = std::min(key_count - first_index, max_summary_key_count),
        .preceding = summaries};
    const MutableBytes page = output.first(page_bytes);
    encode_summary_page(header, keys.subspan(first_index, header.key_count), page);
    std::shift_right(summaries.begin(), summaries.end(), 1);
    summaries[0] = {shape.get_address(segment, page_index), compute_store_checksum(page)};
    first_index += header.key_count;
    output = output.subspan(page_bytes);
  }
  return output;
}

std::optional<PrecedingSummaries> decode_summary_page(Bytes page, BlockAddress address,
                                                      std::vector<SummaryEntry>& entries) {
  CHECK_EQ(page.size(), page_bytes);
  const auto header = *take_struct<SummaryHeader>(page);
  if (!is_valid_header(header)) {
    return std::nullopt;
  }
  for (uint32_t index = 0; index < header.key_count; ++index) {
    const auto [key, checksum] = *take_struct<SummaryKey>(page);
    entries.push_back(
        {key, header.stripe.get_address(address, header.first_page_index + index), checksum});
  }
  return header.preceding;
}

}  // namespace dyad
