#include "controller/store/map_format/map_state.h"

namespace dyad {
namespace {

bool is_well_formed_root(const ChildReference& root) {
  return root.is_null() ? root.leaf_count == 0
                        : root.interval.is_well_formed() && root.leaf_count > 0 &&
                              root.height <= max_tree_height;
}

bool is_well_formed(const StoredRun& run, bool is_base) {
  return run.is_merge_source <= (is_base ? 0 : 1) && (is_base || !run.root.is_null()) &&
         is_well_formed_root(run.root);
}

}  // namespace

std::string encode_map_state(std::span<const StoredRun> runs, const StoredCounters& counters) {
  const MapStateHeader header{.run_count = static_cast<uint32_t>(runs.size()),
                              .counter_root = counters.root};
  std::string section(view_text(view_struct(header)));
  section.append(view_text(std::as_bytes(runs)));
  for (const auto& [position, amount] : counters.changes) {
    const StoredCounterChange change{position, amount};
    section.append(view_text(view_struct(change)));
  }
  return section;
}

StatusOr<MapState> decode_map_state(Bytes section) {
  if (section.empty()) {
    return MapState{.runs = std::vector<StoredRun>(1)};
  }
  const size_t section_bytes = section.size();
  const auto header = take_struct<MapStateHeader>(section).value_or(MapStateHeader{.format = 0});
  if (header.format != MapStateHeader::current_format) {
    return make_input_error("the block map has format={}, expected {}", header.format,
                            MapStateHeader::current_format);
  }
  if (header.run_count == 0 || header.run_count > max_run_count ||
      section.size() < header.run_count * sizeof(StoredRun) ||
      section.size() % sizeof(StoredCounterChange) != 0) {
    return make_input_error("the block map's section_bytes={} does not match its run_count={}",
                            section_bytes, header.run_count);
  }
  if (!is_well_formed_root(header.counter_root)) {
    return make_input_error("the root of the block map's counters is malformed");
  }
  MapState state{.counters = {.root = header.counter_root}};
  while (state.runs.size() < header.run_count) {
    const StoredRun run = take_struct<StoredRun>(section).value();
    if (!is_well_formed(run, state.runs.empty())) {
      return make_input_error("the block map's run with index={} is malformed", state.runs.size());
    }
    state.runs.push_back(run);
  }
  while (const auto change = take_struct<StoredCounterChange>(section)) {
    if (change->position > max_map_position) {
      return make_input_error("the block map has a counter with position={}", change->position);
    }
    add_to_counter(state.counters.changes, change->position, change->amount);
  }
  return state;
}

}  // namespace dyad
