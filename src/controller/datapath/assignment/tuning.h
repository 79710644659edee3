#pragma once

#include <cstdint>

#include "common/base/time.h"
#include "controller/store/format/store_settings.h"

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
  // The load of an I/O thread above which work moves off it. 100 moves none.
  uint32_t balance_threshold_percent = 70;
  // For the block maps of format level 4. The shards share it equally.
  uint64_t map_cache_bytes = uint64_t{1} << 30;
  // The simulator lowers these, so that its tiny stores merge and summarize as large ones do.
  BlockMapSettings map;
  JournalStreamOptions journal;
  // These three apply at format level 3. The shards share the first two equally.
  uint64_t metadata_cache_bytes = uint64_t{64} << 20;
  uint64_t drive_scrub_bytes_per_second = 32'000'000;
  // From the end of a pass over a volume to the start of the next.
  Duration drive_scrub_interval = 30s;
  // The size of a slice of the CleanupQueue: about 100 us.
  uint32_t cleanup_step_count = 1024;
  // How often conversions store their cursors. A takeover repeats this much of each.
  Duration conversion_cursor_interval = 1s;
  // Of each volume's copy. Tests set it, so that small volumes take many batches. 0: no limit.
  uint64_t max_conversion_bytes_per_second = 0;
};

}  // namespace dyad
