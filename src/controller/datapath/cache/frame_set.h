#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "controller/datapath/cache/cache_file.h"

namespace dyad {

// A subset of a cache file's frames, which any thread may change. It starts empty.
class FrameSet {
 public:
  explicit FrameSet(size_t frame_count)
      : frame_count_(frame_count), words_(divide_round_up(frame_count, word_bits)) {}

  void insert_all() {
    for (size_t index = 0; index < words_.size(); ++index) {
      const size_t bit_count = std::min(frame_count_ - index * word_bits, word_bits);
      words_[index].store(~uint64_t{0} >> (word_bits - bit_count), std::memory_order_release);
    }
  }

  // Returns whether `frame` was in the set.
  bool erase(FrameIndex frame) {
    std::atomic<uint64_t>& word = words_[frame / word_bits];
    const uint64_t bit = uint64_t{1} << frame % word_bits;
    return (word.load() & bit) != 0 && (word.fetch_and(~bit) & bit) != 0;
  }

  bool empty() const {
    return std::ranges::all_of(words_, [](const auto& word) { return word.load() == 0; });
  }

 private:
  static constexpr size_t word_bits = 64;

  size_t frame_count_;
  std::vector<std::atomic<uint64_t>> words_;
};

}  // namespace dyad
