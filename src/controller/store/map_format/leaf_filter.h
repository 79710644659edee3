// A leaf's Bloom filter of positions, which its index page stores. A position sets one bit in each
// word of one 32-byte block, so a test reads one block. About 1% of absent positions pass.
#pragma once

#include <string>

#include "common/base/fast_random.h"
#include "controller/store/map_format/map_records.h"

namespace dyad {

constexpr size_t filter_block_bytes = 32;

namespace filter_detail {

constexpr size_t word_count = 8;
constexpr size_t word_bytes = filter_block_bytes / word_count;
constexpr size_t block_entry_count = 24;
constexpr size_t max_block_count = 16;

// Calls `visit(byte_index, mask)` for each of the position's bits.
void visit_bits(size_t filter_bytes, MapPosition position, auto visit) {
  uint64_t hash = mix_bits(position);
  const size_t block_index = (hash >> 40) * (filter_bytes / filter_block_bytes) >> 24;
  for (size_t word_index = 0; word_index < word_count; ++word_index, hash >>= 5) {
    visit(block_index * filter_block_bytes + word_index * word_bytes + (hash >> 3) % word_bytes,
          std::byte{1} << hash % 8);
  }
}

}  // namespace filter_detail

inline std::string build_filter(std::span<const MapEntry> entries) {
  const size_t block_count =
      std::clamp<size_t>(divide_round_up(entries.size(), filter_detail::block_entry_count), 1,
                         filter_detail::max_block_count);
  std::string filter(block_count * filter_block_bytes, '\0');
  const MutableBytes bytes = std::as_writable_bytes(std::span(filter));
  for (const MapEntry& entry : entries) {
    filter_detail::visit_bits(bytes.size(), entry.position,
                              [&](size_t index, std::byte mask) { bytes[index] |= mask; });
  }
  return filter;
}

// `filter` is not empty.
inline bool may_contain(Bytes filter, MapPosition position) {
  std::byte missing_bits{};
  filter_detail::visit_bits(filter.size(), position, [&](size_t index, std::byte mask) {
    missing_bits |= mask & ~filter[index];
  });
  return missing_bits == std::byte{};
}

}  // namespace dyad
