#include "controller/store/runtime/page_io.h"

#include "common/base/check.h"

namespace dyad {

PageBatch::PageBatch(size_t page_capacity)
    : page_capacity_(page_capacity),
      pages_(std::make_unique_for_overwrite<std::byte[]>(page_capacity * page_bytes)),
      pointers_(page_capacity) {
  keys_.reserve(page_capacity);
}

MutableBytes PageBatch::add_page(const MapKey& key) {
  CHECK(!is_full());
  keys_.push_back(key);
  return get_pages(size() - 1, 1);
}

void PageBatch::clear() {
  keys_.clear();
  holds_.clear();
}

MutableBytes PageBatch::get_pages(size_t first_index, size_t page_count) const {
  DCHECK_LE(first_index + page_count, size());
  return {&pages_[first_index * page_bytes], page_count * page_bytes};
}

}  // namespace dyad
