// The parameters and results of BlockMap.
#pragma once

#include "controller/store/format/map_entry.h"

namespace dyad {

struct BlockMapSettings {
  // The memtable is full at this many entries and tombstones. Each takes about 70 bytes.
  uint32_t memtable_record_count = 32768;
  // Runs are merged into the next older one once they have 1 / size_ratio of its size. A higher
  // value gives fewer runs and counts dead blocks sooner, but rewrites more.
  uint32_t size_ratio = 8;
  // A flush rewrites the newest run, instead of adding one, while that has fewer leaves than this.
  uint32_t small_run_leaf_count = 24;
  // A step of a merge or a relocation reads about this many leaves, and at most three times as
  // many.
  uint32_t step_leaf_count = 256;
  // A leaf whose discards cover this many blocks is merged into the base at once, and alone.
  uint32_t large_discard_block_count = 8192;
  // Of lookups and liveness checks that wait for pages. Others wait for their turn.
  uint32_t max_waiting_lookup_count = 64;
  // Tests lower these, to get deep trees from few entries. At least 2.
  uint32_t max_leaf_record_count = UINT32_MAX;
  uint32_t max_index_child_count = UINT32_MAX;
};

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

struct BlockMapStatistics {
  uint32_t run_count = 0;  // With the base, if that is not empty.
  uint64_t leaf_count = 0;
  uint64_t merge_debt_bytes = 0;  // An upper estimate of what the merges that are due will write.
  uint64_t written_page_count = 0;
  uint64_t merge_step_count = 0;
  uint64_t lost_page_count = 0;  // Reads that found a page lost or malformed.
};

}  // namespace dyad
