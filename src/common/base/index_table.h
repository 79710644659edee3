#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <vector>

namespace dyad {

// Reusable elements that are named by index and never move. It grows only to its peak usage.
template <typename T>
class IndexTable {
 public:
  // Returns an unused index. Its element keeps whatever its last user left in it.
  uint32_t allocate() {
    if (free_indices_.empty()) {
      elements_.emplace_back();
      return size() - 1;
    }
    const uint32_t index = free_indices_.back();
    free_indices_.pop_back();
    return index;
  }

  void release(uint32_t index) { free_indices_.push_back(index); }

  T& operator[](std::size_t index) { return elements_[index]; }
  const T& operator[](std::size_t index) const { return elements_[index]; }
  uint32_t size() const { return static_cast<uint32_t>(elements_.size()); }
  std::size_t get_used_count() const { return elements_.size() - free_indices_.size(); }

 private:
  std::deque<T> elements_;
  std::vector<uint32_t> free_indices_;
};

}  // namespace dyad
