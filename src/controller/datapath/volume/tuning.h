#pragma once

#include <cstdint>

namespace dyad {

// Choices that affect speed only. The two controllers need not agree on them.
struct Tuning {
  // In solo, a write that overlaps no cached record goes straight to its home extent, so that it
  // reaches the drives once instead of twice.
  bool solo_write_through = true;
  // Resync from the newest record down, so that it meets destage in the middle.
  bool resync_newest_first = true;
  // The cache usage above which busy volumes destage.
  uint32_t destage_threshold_percent = 50;
  // The size of a slice of the CleanupQueue: about 100 us.
  uint32_t cleanup_step_count = 1024;
};

}  // namespace dyad
