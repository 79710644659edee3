// The results of BlockMap.
#pragma once

#include "controller/store/format/map_entry.h"
#include "controller/store/format/store_settings.h"

namespace dyad {

enum class BlockState : uint8_t {
  unmapped,  // Never written, or discarded.
  mapped,
  lost,  // A page of the map that may have had its entry is lost.
};

struct BlockLookup {
  BlockState state = BlockState::unmapped;
  VersionId version_id = 0;  // The version that gave the result, or 0.
  MapValue value;            // Valid if it is mapped.

  bool operator==(const BlockLookup&) const = default;
};

// A data page that the collector wants to move.
struct BlockMove {
  SummaryEntry source;
  BlockPointer destination;  // The collector sets it before insert_moves.
  // check_liveness sets these. insert_moves clears `is_live` if it does not insert the move.
  bool is_live = false;
  MapValue value;  // Of the source, if it is live.
  uint64_t memtable_number = 0;
};

enum class MergePace : uint8_t {
  background,  // With the merges' share of the drives.
  awaited,
};

struct BlockMapStatistics {
  uint32_t run_count = 0;            // With the base, if that is not empty.
  uint64_t leaf_count = 0;           // With those of the counters.
  uint64_t unmerged_leaf_count = 0;  // Those above the base.
  bool has_sweeps = false;           // A deleted version's blocks await a merge into the base.
  uint64_t merge_debt_bytes = 0;  // An upper estimate of what the merges that are due will write.
  uint64_t written_page_count = 0;
  uint64_t merge_step_count = 0;
  uint64_t sweep_count = 0;      // Of requests.
  uint64_t lost_page_count = 0;  // Reads that found a page lost or malformed.
};

}  // namespace dyad
