// The block map's section of the root: a format number, and the runs, oldest first.
#pragma once

#include <string>
#include <vector>

#include "common/base/status.h"
#include "controller/store/map_format/map_records.h"

namespace dyad {

// With the base. A flush waits for a merge instead of exceeding it.
constexpr size_t max_run_count = 12;

struct StoredRun {
  ChildReference root;  // Only the base's can be null.
  // A merge is moving its records, lowest positions first, into the next older run that is not a
  // source. So the merge's progress needs no cursor.
  uint8_t is_merge_source = 0;
  std::array<uint8_t, 7> reserved{};

  bool operator==(const StoredRun&) const = default;
};
static_assert(sizeof(StoredRun) == 64 && WireStruct<StoredRun>);

constexpr size_t max_map_state_bytes = sizeof(uint64_t) + max_run_count * sizeof(StoredRun);

std::string encode_map_state(std::span<const StoredRun> runs);
// Returns at least the base. An empty `state` is a new partition's.
StatusOr<std::vector<StoredRun>> decode_map_state(Bytes state);

}  // namespace dyad
