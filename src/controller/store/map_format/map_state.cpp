#include "controller/store/map_format/map_state.h"

namespace dyad {
namespace {

constexpr uint64_t map_state_format = 1;

bool is_well_formed(const StoredRun& run, bool is_base) {
  if (run.is_merge_source > (is_base ? 0 : 1)) {
    return false;
  }
  return run.root.is_null() ? is_base && run.root.leaf_count == 0
                            : run.root.interval.is_well_formed() && run.root.leaf_count > 0 &&
                                  run.root.height <= max_tree_height;
}

}  // namespace

std::string encode_map_state(std::span<const StoredRun> runs) {
  return std::string(view_text(view_struct(map_state_format)))
      .append(view_text(std::as_bytes(runs)));
}

StatusOr<std::vector<StoredRun>> decode_map_state(Bytes state) {
  if (state.empty()) {
    return std::vector<StoredRun>(1);
  }
  const size_t state_bytes = state.size();
  const uint64_t format = take_struct<uint64_t>(state).value_or(0);
  if (format != map_state_format) {
    return make_input_error("the block map has format={}, expected {}", format, map_state_format);
  }
  if (state.empty() || state.size() % sizeof(StoredRun) != 0 || state_bytes > max_map_state_bytes) {
    return make_input_error("the block map's state_bytes={} is not that of 1 to {} runs",
                            state_bytes, max_run_count);
  }
  std::vector<StoredRun> runs;
  while (const std::optional<StoredRun> run = take_struct<StoredRun>(state)) {
    if (!is_well_formed(*run, runs.empty())) {
      return make_input_error("the block map's run with index={} is malformed", runs.size());
    }
    runs.push_back(*run);
  }
  return runs;
}

}  // namespace dyad
