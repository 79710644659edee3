// Tracks whether collection can still raise a partition's free space. It does no I/O.
//
//   collecting -> futile -> (the map is merged) -> collecting -> futile and merged
//
// A search begins again only when another segment could be freed, so a few small writes or discards
// in a full pool cost neither a merge nor a round.
#pragma once

#include "controller/store/collector/space_plan.h"

namespace dyad {

// The counts never fall.
struct SpaceEvents {
  uint64_t replaced_page_count = 0;  // Pages that were written or discarded, and so may be dead.
  uint64_t deletion_count = 0;       // Of families and versions.
};

class SpaceSearch {
 public:
  // `free_bytes` includes what is being released.
  void note_state(const SpaceEvents& events, uint64_t free_bytes, const SpacePlan& plan);
  // `was_greedy` is whether the round took the emptiest victims.
  void note_round(bool has_victims, bool was_greedy, uint64_t free_bytes);
  // `search_number` is that of the search in which the merges began.
  void note_merges(uint64_t search_number);

  uint64_t get_number() const { return number_; }
  bool is_futile() const { return futile_round_count_ >= max_futile_round_count; }
  // The live page counts then have no dead block.
  bool has_merged() const { return has_merged_; }
  bool has_futile_rounds() const { return futile_round_count_ > 0; }

 private:
  static constexpr uint32_t max_futile_round_count = 4;

  uint64_t number_ = 0;
  SpaceEvents start_events_;
  uint64_t max_free_bytes_ = 0;
  uint64_t futile_used_count_ = 0;   // The live pages when it became futile.
  uint32_t futile_round_count_ = 0;  // In a row.
  bool has_merged_ = false;
};

}  // namespace dyad
