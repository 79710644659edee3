#include "controller/datapath/backing_store/lost_pages.h"

#include "common/base/log.h"

namespace dyad {

bool LostPages::add_pages(PageRange pages) {
  const size_t previous_count = get_count();
  for (uint64_t index = pages.first; index < pages.end && get_count() < max_page_count; ++index) {
    page_indices_.insert(index);
  }
  if (get_count() == previous_count) {
    return false;
  }
  log_error(
      "volume {}: lost block at offset_bytes={} length_bytes={}; a write to it clears the error",
      volume_id_, pages.first * page_bytes, pages.size() * page_bytes);
  return true;
}

void LostPages::remove_pages(PageRange pages) {
  page_indices_.erase(page_indices_.lower_bound(pages.first), page_indices_.lower_bound(pages.end));
}

void LostPages::update_page(uint64_t page_index, bool is_lost) {
  if (is_lost) {
    add_pages({page_index, page_index + 1});
  } else {
    page_indices_.erase(page_index);
  }
}

std::optional<uint64_t> LostPages::find_first_page() const {
  return page_indices_.empty() ? std::nullopt : std::optional(*page_indices_.begin());
}

bool LostPages::overlaps(PageRange pages) const {
  return page_indices_.lower_bound(pages.first) != page_indices_.lower_bound(pages.end);
}

LostBlocks LostPages::summarize_pages() const {
  const auto page_index = find_first_page();
  return page_index ? LostBlocks{get_count(), volume_id_, *page_index * page_bytes} : LostBlocks();
}

}  // namespace dyad
