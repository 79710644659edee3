#include "controller/datapath/cache/zero_range_map.h"

namespace dyad {

template <typename Update>
void ZeroRangeMap::update_range(const RecordDescriptor& descriptor, Update update) {
  const uint64_t first_page = descriptor.page_index;
  const uint64_t end_page = descriptor.get_end_page_index();
  boundaries_.emplace(end_page, find_lsn(end_page));
  auto boundary = boundaries_.emplace(first_page, find_lsn(first_page)).first;

  Lsn previous_lsn = boundary == boundaries_.begin() ? 0 : std::prev(boundary)->second;
  while (boundary != boundaries_.end() && boundary->first <= end_page) {
    const Lsn lsn = boundary->first < end_page ? update(boundary->second) : boundary->second;
    boundary->second = lsn;
    boundary = lsn == previous_lsn ? boundaries_.erase(boundary) : std::next(boundary);
    previous_lsn = lsn;
  }
}

void ZeroRangeMap::add(const RecordDescriptor& descriptor) {
  update_range(descriptor, [&](Lsn lsn) { return std::max(lsn, descriptor.lsn); });
}

void ZeroRangeMap::remove(const RecordDescriptor& descriptor) {
  update_range(descriptor, [&](Lsn lsn) { return lsn == descriptor.lsn ? 0 : lsn; });
}

Lsn ZeroRangeMap::find_lsn(uint64_t page_index) const {
  const auto boundary = boundaries_.upper_bound(page_index);
  return boundary == boundaries_.begin() ? 0 : std::prev(boundary)->second;
}

}  // namespace dyad
