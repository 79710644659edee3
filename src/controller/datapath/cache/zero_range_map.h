#pragma once

#include <map>

#include "common/format/record.h"

namespace dyad {

// For each page of a volume, the highest LSN of a zero_range record that covers it.
class ZeroRangeMap {
 public:
  // Records may be added in any order.
  void add(const RecordDescriptor& descriptor);
  // Records must be removed in LSN order.
  void remove(const RecordDescriptor& descriptor);
  // Returns 0 if no record covers the page.
  Lsn find_lsn(uint64_t page_index) const;

 private:
  // Each entry gives the LSN from its page up to the next entry's page.
  using Boundaries = std::map<uint64_t, Lsn>;

  template <typename Update>
  void update_range(const RecordDescriptor& descriptor, Update update);

  Boundaries boundaries_;
};

}  // namespace dyad
