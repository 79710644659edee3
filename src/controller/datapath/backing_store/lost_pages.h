#pragma once

#include <set>
#include <utility>

#include "common/format/metadata_layout.h"
#include "controller/datapath/assignment/lost_blocks.h"

namespace dyad {

// The pages of a volume in which its present owner has found lost sectors. Reads never depend on
// it: it serves reports, and after a change of owner the scrub finds the pages
// again.
class LostPages {
 public:
  // Further pages are listed once these have been overwritten.
  static constexpr size_t max_page_count = 1024;

  explicit LostPages(VolumeId volume_id) : volume_id_(volume_id) {}

  // Logs the loss and returns true, unless it lists no new page.
  bool add_pages(PageRange pages);
  void remove_pages(PageRange pages);
  void update_page(uint64_t page_index, bool is_lost);

  size_t get_count() const { return page_indices_.size(); }
  std::optional<uint64_t> find_first_page() const;
  bool overlaps(PageRange pages) const;
  LostBlocks summarize_pages() const;

 private:
  const VolumeId volume_id_;
  std::set<uint64_t> page_indices_;
};

}  // namespace dyad
