// The block map's section of the root.
//
//   section: | MapStateHeader | StoredRun ..., oldest first | StoredCounterChange ..., ascending |
#pragma once

#include <string>
#include <vector>

#include "common/base/status.h"
#include "controller/store/map_format/version_counters.h"

namespace dyad {

// With the base. A flush waits for a merge instead of exceeding it.
constexpr size_t max_run_count = 12;

struct MapStateHeader {
  static constexpr uint64_t current_format = 2;

  uint64_t format = current_format;
  uint32_t run_count = 0;
  uint32_t reserved = 0;
  ChildReference counter_root;
};
static_assert(sizeof(MapStateHeader) == 72 && WireStruct<MapStateHeader>);

struct StoredRun {
  ChildReference root;  // Only the base's can be null.
  // A merge is moving its records, lowest positions first, into the next older run that is not a
  // source. So the merge's progress needs no cursor.
  uint8_t is_merge_source = 0;
  std::array<uint8_t, 7> reserved{};

  bool operator==(const StoredRun&) const = default;
};
static_assert(sizeof(StoredRun) == 64 && WireStruct<StoredRun>);

struct StoredCounterChange {
  MapPosition position = 0;
  int64_t amount = 0;
};
static_assert(sizeof(StoredCounterChange) == 16 && WireStruct<StoredCounterChange>);

// A counter is its entry in the tree plus its change.
struct StoredCounters {
  // Each entry has a counter's position, a null address, and the value as its checksum.
  ChildReference root;
  CounterValues changes;
};

struct MapState {
  std::vector<StoredRun> runs;  // At least the base.
  StoredCounters counters;
};

// Without any change of a counter.
constexpr size_t max_map_state_bytes = sizeof(MapStateHeader) + max_run_count * sizeof(StoredRun);

std::string encode_map_state(std::span<const StoredRun> runs, const StoredCounters& counters = {});
// An empty `section` is a new partition's.
StatusOr<MapState> decode_map_state(Bytes section);

}  // namespace dyad
