// A leaf's Bloom filter of positions, which its index page stores. A position sets two bits in each
// word of one 32-byte block, so a test reads one block. About 1% of absent positions pass.
#pragma once

#include <string>

#include "common/base/fast_random.h"
#include "controller/store/map_format/map_records.h"

namespace dyad {

using FilterBlock = std::array<uint64_t, 4>;
constexpr size_t filter_block_bytes = sizeof(FilterBlock);

// The bits of one position in a filter of `filter_bytes`, which is not 0.
class FilterProbe {
 public:
  FilterProbe(size_t filter_bytes, MapPosition position)
      : hash_(mix_bits(position)),
        offset_bytes_(((hash_ >> 48) * (filter_bytes / filter_block_bytes) >> 16) *
                      filter_block_bytes) {}

  void set_bits(MutableBytes filter) const {
    for (size_t index = 0; index < FilterBlock().size(); ++index) {
      const uint64_t word = load_word(filter, index) | get_mask(index);
      std::memcpy(&filter[offset_bytes_ + index * sizeof(word)], &word, sizeof(word));
    }
  }
  bool has_bits(Bytes filter) const {
    uint64_t missing_bits = 0;
    for (size_t index = 0; index < FilterBlock().size(); ++index) {
      missing_bits |= get_mask(index) & ~load_word(filter, index);
    }
    return missing_bits == 0;
  }

 private:
  uint64_t get_mask(size_t index) const {
    const uint64_t bits = hash_ >> 12 * index;
    return uint64_t{1} << bits % 64 | uint64_t{1} << bits / 64 % 64;
  }
  uint64_t load_word(Bytes filter, size_t index) const {
    uint64_t word = 0;
    std::memcpy(&word, &filter[offset_bytes_ + index * sizeof(word)], sizeof(word));
    return word;
  }

  const uint64_t hash_;
  const size_t offset_bytes_;
};

inline std::string build_filter(std::span<const MapEntry> entries) {
  constexpr size_t block_entry_count = 24;
  constexpr size_t max_block_count = 16;
  const size_t block_count =
      std::clamp<size_t>(divide_round_up(entries.size(), block_entry_count), 1, max_block_count);
  std::string filter(block_count * filter_block_bytes, '\0');
  const MutableBytes bytes = std::as_writable_bytes(std::span(filter));
  for (const MapEntry& entry : entries) {
    FilterProbe(bytes.size(), entry.position).set_bits(bytes);
  }
  return filter;
}

inline bool may_contain(Bytes filter, MapPosition position) {
  return FilterProbe(filter.size(), position).has_bits(filter);
}

}  // namespace dyad
