#include "controller/store/collector/space_search.h"

#include <algorithm>

namespace dyad {

void SpaceSearch::note_state(const SpaceEvents& events, uint64_t free_bytes,
                             const SpacePlan& plan) {
  if (events.deletion_count != start_events_.deletion_count ||
      events.replaced_page_count - start_events_.replaced_page_count >= plan.segment_page_count) {
    start_events_ = events;
    ++number_;
    max_free_bytes_ = futile_round_count_ = 0;
    has_merged_ = false;
  }
  // The rounds may have lacked room for their moves, or a merge has found more dead pages since.
  if (is_futile() && (free_bytes > max_free_bytes_ ||
                      plan.used_page_count + plan.segment_page_count <= futile_used_count_)) {
    max_free_bytes_ = std::max(max_free_bytes_, free_bytes);
    futile_round_count_ = max_futile_round_count - 1;
  }
  if (!is_futile()) {
    futile_used_count_ = plan.used_page_count;
  }
}

void SpaceSearch::note_round(bool has_victims, bool was_greedy, uint64_t free_bytes) {
  if (has_victims && free_bytes > max_free_bytes_) {
    futile_round_count_ = 0;
  } else {
    futile_round_count_ =
        !has_victims && was_greedy ? max_futile_round_count : futile_round_count_ + 1;
  }
  max_free_bytes_ = std::max(max_free_bytes_, free_bytes);
}

void SpaceSearch::note_merges(uint64_t search_number) {
  has_merged_ = search_number == number_;
  futile_round_count_ = 0;
}

}  // namespace dyad
