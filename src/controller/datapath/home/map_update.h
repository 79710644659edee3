#pragma once

#include <optional>

#include "common/format/map_node.h"

namespace dyad {

// One change of the allocation map, without its I/O.
//
// From the root down, the caller gives each visit of a level its node, and calls plan_children.
// From the leaves up, it calls apply_visit, and makes a level's changed nodes durable before it
// applies the next level. So a parent never refers to a child that a crash could take back.
class MapUpdate {
 public:
  struct Visit {
    MapNodeId id;
    // If set, the parent's slot has this state, and `node` must be a new node that repeats it.
    std::optional<PageState> split_state;
    std::span<const StateRun> changes;
    MapNode* node = nullptr;
  };

  // `changes` are disjoint and ascending. A discard leaves the `zero` slots that it visits
  // unchanged.
  explicit MapUpdate(std::span<const StateRun> changes);

  std::span<Visit> get_visits(uint32_t level) { return visits_[level]; }
  // Adds the visits of the next lower level.
  void plan_children(uint32_t level);
  // Changes the visit's node, and returns whether it must be stored.
  bool apply_visit(const Visit& visit) const;

 private:
  void plan_child(const Visit& parent, const StateRun& change, uint64_t page_index);

  std::array<std::vector<Visit>, map_level_count> visits_;
};

// A change that covered a slot of the root would leave its child stale, and a destroyed root is
// rebuilt from its children.
std::vector<StateRun> split_root_slot_changes(std::span<const StateRun> changes);

}  // namespace dyad
