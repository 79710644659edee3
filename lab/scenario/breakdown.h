// Where the time goes in each kind of event, and what its host writes cost. See docs/lab.md.
#pragma once

#include "lab/scenario/event_analysis.h"

namespace dyad::scenario {

struct EventGroup {
  std::string name;
  std::vector<const EventResult*> results;
};

// Groups the events that have waits by name, in the order of their first occurrence.
std::vector<EventGroup> group_events(const std::vector<EventResult>& results);

// Times are medians of the events. Rates and ratios are taken over all of them together.
api::Json build_breakdown_json(std::span<const EventResult* const> results);
// Returns the same figures for each group, as tables.
std::string format_breakdown(const std::vector<EventResult>& results);

}  // namespace dyad::scenario
