#pragma once

#include "controller/store/block_map/memtable.h"
#include "controller/store/map_format/map_state.h"

namespace dyad {

struct MapRun : StoredRun {
  // Of the newest memtable that it may have records of. Runs that were opened have their indexes.
  uint64_t memtable_number = 0;
  bool is_being_flushed = false;  // A flush is rewriting it, so no merge may begin with it.
  bool is_in_step = false;        // A step of a merge is rewriting it, so no flush may.
  bool must_reach_base = false;
  bool is_awaited = false;  // Its merge into the base is not paced.
};

struct MapLevels {
  Memtable memtable;
  uint64_t memtable_number = max_run_count;  // Rises when the memtable is frozen.
  Memtable frozen_memtable;                  // It stays until a flush has published it.
  std::vector<MapRun> runs;                  // The base first. Only flushes add to the end.

  bool has_unpublished_changes() const { return !memtable.empty() || !frozen_memtable.empty(); }
};

}  // namespace dyad
