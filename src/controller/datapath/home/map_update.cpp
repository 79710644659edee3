#include "controller/datapath/home/map_update.h"

namespace dyad {
namespace {

PageState get_changed_state(PageState state, const StateRun& change) {
  return state == PageState::zero && change.state == PageState::discarded ? state : change.state;
}

bool covers_slot(const StateRun& change, MapNodeId id, uint32_t slot) {
  return change.pages.intersect(id.get_slot_pages(slot)) == id.get_slot_pages(slot);
}

}  // namespace

MapUpdate::MapUpdate(std::span<const StateRun> changes) {
  visits_[map_root.level].push_back({.id = map_root, .changes = changes});
}

void MapUpdate::plan_children(uint32_t level) {
  for (const Visit& visit : visits_[level]) {
    for (const StateRun& change : visit.changes) {
      // Only the slots at a change's ends can be partly covered.
      const PageRange pages = change.pages.intersect(visit.id.get_pages());
      plan_child(visit, change, pages.first);
      plan_child(visit, change, pages.end - 1);
    }
  }
}

void MapUpdate::plan_child(const Visit& parent, const StateRun& change, uint64_t page_index) {
  const uint32_t slot = parent.id.get_slot(page_index);
  const PageState state = parent.node->get_state(slot);
  if (covers_slot(change, parent.id, slot) || get_changed_state(state, change) == state) {
    return;
  }
  const MapNodeId id = parent.id.get_child(slot);
  std::vector<Visit>& children = visits_[id.level];
  if (children.empty() || children.back().id != id) {
    children.push_back(
        {.id = id,
         .split_state = state != PageState::mixed ? std::optional(state) : std::nullopt,
         .changes = {&change, 1}});
  }
  children.back().changes = {children.back().changes.data(), &change + 1};
}

bool MapUpdate::apply_visit(const Visit& visit) const {
  MapNode& node = *visit.node;
  bool has_changed = visit.split_state.has_value();
  for (const StateRun& change : visit.changes) {
    const PageRange pages = change.pages.intersect(visit.id.get_pages());
    const uint32_t last_slot = visit.id.get_slot(pages.end - 1);
    for (uint32_t slot = visit.id.get_slot(pages.first); slot <= last_slot; ++slot) {
      if (covers_slot(change, visit.id, slot)) {
        has_changed |= node.set_state(slot, get_changed_state(node.get_state(slot), change));
      }
    }
  }
  if (visit.id.level == 0) {
    return has_changed;
  }
  for (const Visit& child : visits_[visit.id.level - 1]) {
    if (child.id.index / map_fanout == visit.id.index) {
      has_changed |= node.set_state(child.id.index % map_fanout, child.node->summarize_states());
    }
  }
  return has_changed;
}

std::vector<StateRun> split_root_slot_changes(std::span<const StateRun> changes) {
  const uint64_t max_page_count = map_root.get_slot_pages(0).size() / 2;
  std::vector<StateRun> parts;
  for (const StateRun& change : changes) {
    for (uint64_t first = change.pages.first; first < change.pages.end;
         first = parts.back().pages.end) {
      parts.push_back(
          {change.pages.intersect({first, round_up(first + 1, max_page_count)}), change.state});
    }
  }
  return parts;
}

}  // namespace dyad
