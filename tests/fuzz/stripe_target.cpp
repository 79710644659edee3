#include "common/base/check.h"
#include "controller/store/stripe/summary_page.h"
#include "fuzz/targets.h"

namespace dyad::fuzz {

bool fuzz_stripe_summary(Input& input) {
  const uint32_t key_count = 1 + input.take_index(max_summary_key_count);
  std::vector<SummaryKey> keys(key_count);
  for (uint32_t index = 0; index < key_count; ++index) {
    keys[index].key.block_index = index;
  }
  const SummaryHeader header{.stripe = {input.take_index(64), 32 + input.take_index(32)},
                             .first_page_index = input.take_index(64),
                             .key_count = key_count};
  std::array<std::byte, page_bytes> page;
  encode_summary_page(header, keys, page);
  const SummaryHeader stored_header{
      .magic = input.mutate_number(header.magic),
      .stripe = {input.mutate_number(header.stripe.first_row),
                 input.mutate_number(header.stripe.row_count)},
      .first_page_index = input.mutate_number(header.first_page_index),
      .key_count = input.mutate_number(key_count)};
  std::ranges::copy(view_struct(stored_header), page.begin());

  std::vector<SummaryEntry> entries;
  const bool is_accepted = decode_summary_page(page, {.segment_id = 7}, entries).has_value();
  CHECK(is_accepted != entries.empty());
  CHECK(input.get_mutation_count() > 0 || entries.size() == key_count);
  for (size_t index = 0; index < entries.size(); ++index) {
    const BlockAddress address = entries[index].address;
    CHECK(address.segment_id == 7 && address.column_index < max_data_width);
    CHECK(index == 0 || entries[index - 1].address < address);
  }
  return is_accepted;
}

}  // namespace dyad::fuzz
