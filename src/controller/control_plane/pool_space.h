// How full the pool is, and when it will be full. See docs/space.md.
#pragma once

#include "controller/control_plane/control_plane.h"

namespace dyad {

// All are 0 below format level 4.
struct PoolSpace {
  uint64_t usable_bytes = 0;
  uint64_t used_bytes = 0;    // Live pages, the map's included, without parity.
  uint64_t merged_bytes = 0;  // Less those that may have replaced a block which still counts.
  uint64_t snapshot_bytes = 0;
  // The volumes' sizes, the snapshots and the deleted volumes together exceed usable_bytes.
  bool may_fill = false;
  // At the present growth. It is empty unless the data grows.
  std::optional<Duration> time_until_full;

  // Operators get a warning, and hosts the protocols' threshold report.
  bool is_low() const { return may_fill && used_bytes > usable_bytes / 100 * 90; }
  // Snapshots are refused, and deleted volumes and scheduled snapshots expire early.
  bool is_nearly_full() const { return merged_bytes > usable_bytes / 100 * 95; }
};

PoolSpace measure_pool_space(const ArrayView& view);

}  // namespace dyad
