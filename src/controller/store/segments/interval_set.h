#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

namespace dyad {

// A set of integers, stored as disjoint half-open intervals that do not touch.
class IntervalSet {
 public:
  void insert(uint32_t begin, uint32_t end);
  void erase(uint32_t begin, uint32_t end);
  void insert(uint32_t value) { insert(value, value + 1); }
  void erase(uint32_t value) { erase(value, value + 1); }
  void move_values(uint32_t begin, uint32_t end, IntervalSet& destination);
  // The set must not be empty.
  uint32_t take_lowest();
  uint32_t take_highest();

  bool empty() const { return size_ == 0; }
  uint64_t size() const { return size_; }
  uint64_t count_values(uint32_t begin, uint32_t end) const;
  bool contains(uint32_t value) const { return count_values(value, value + 1) > 0; }
  // Returns the first run of values from `min_value` on, which is empty if there is none.
  std::pair<uint32_t, uint32_t> find_interval(uint32_t min_value) const;
  // Maps the first value of each interval to its end.
  const absl::btree_map<uint32_t, uint32_t>& get_intervals() const { return intervals_; }

 private:
  absl::btree_map<uint32_t, uint32_t> intervals_;
  uint64_t size_ = 0;
};

}  // namespace dyad
