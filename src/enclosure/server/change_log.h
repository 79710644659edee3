#pragma once

#include <deque>
#include <set>

#include "enclosure/server/stored_state.h"

namespace dyad::enclosure {

// What the latest transactions of this run have changed, so that a reply can omit the rest.
class ChangeLog {
 public:
  // A client that is further behind gets the whole table.
  static constexpr size_t max_item_count = 65536;

  struct Changes {
    std::set<VolumeId> volume_ids;  // Created or updated.
    std::set<std::string> mirrored_keys;
  };

  explicit ChangeLog(uint64_t generation) : generation_(generation) {}

  // `update` has the next generation.
  void add_transaction(const StateUpdate& update);
  // Returns nullopt if the log does not reach back to `generation`, or has not reached it.
  std::optional<Changes> find_changes_after(uint64_t generation) const;

 private:
  static size_t count_items(const Changes& changes) {
    return 1 + changes.volume_ids.size() + changes.mirrored_keys.size();
  }

  uint64_t generation_;
  std::deque<Changes> entries_;  // One for each generation, and the last for generation_.
  size_t item_count_ = 0;
};

}  // namespace dyad::enclosure
