// The parameters of a partition that affect no stored format, so each holder may have its own.
#pragma once

#include "common/base/bytes.h"
#include "common/base/time.h"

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

// journal/decisions/journal-stream.md has the measurements behind the defaults.
struct JournalStreamOptions {
  // Hosts' writes wait while the journal's segments hold this much, without parity. It bounds a
  // replay, and the index in memory. The limit is at least four segments, and fits the root.
  uint64_t max_length_bytes = 2 * gib;
  // Blank segments that the root names ahead of need.
  uint32_t frontier_segment_count = 2;
  // A summary follows this many bytes of fragments. A replay scans those after the last summary.
  uint64_t summary_interval_bytes = 8 * mib;
  // Under load, a group begins this long after the one before it, or once no record has arrived for
  // gather_idle_timeout.
  Duration gather_interval = 4ms;
  Duration gather_idle_timeout = 1ms;
  // A group's width minimizes its bytes, plus this many for each command.
  uint32_t command_cost_bytes = 6 * kib;
  // The records of a volume whose checkpoint stands still for this long are copied forward.
  Duration stall_timeout = 1s;
  // Groups are aligned for adoption while this share of the records are whole pages that replace no
  // record in the cache. Above 1, nothing is adopted. See journal/decisions/adoption.md.
  double min_adopted_cold_share = 0.6;
  // Whole pages must fill this share of an aligned group, and of a segment that destage adopts
  // from.
  double min_adopted_density = 0.6;
  // In a pool without free regions, adoption ends once live pages are this share of the partition's
  // space, without the reserves.
  double max_adoption_fill = 0.6;
};

}  // namespace dyad
