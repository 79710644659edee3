#pragma once

#include <atomic>

#include "controller/datapath/drive_io/drive_port.h"
#include "controller/datapath/drive_io/task_runner.h"
#include "controller/datapath/home/metadata_cache.h"

namespace dyad {

// The limits of one shard.
struct HomeOptions {
  uint64_t metadata_cache_bytes = 0;
  uint64_t scrub_bytes_per_second = 0;
  Duration scrub_interval{};  // From the end of a pass over a volume to the start of the next.
};

// What the home stores of one shard share. It is also the condition that their tasks wait on.
class HomeContext : public Condition {
 public:
  // `urgent_shard_count` is that of DestageScheduler.
  HomeContext(Reactor& shard_reactor, DriveQueue& foreground, DriveQueue& background,
              const std::atomic<int>& urgent_shard_count, const HomeOptions& home_options);

  bool is_destage_urgent() const { return urgent_shard_count_ > 0; }

  Reactor& reactor;
  // All metadata commands use the foreground connection, which keeps overlapping ones in order.
  DriveQueue& foreground_drives;
  DriveQueue& background_drives;
  const HomeOptions options;
  MetadataCache cache;
  size_t busy_sector_count = 0;   // Metadata sectors with a command in flight.
  uint64_t map_update_count = 0;  // See MapSequence.
  size_t partial_page_count = 0;  // In all batches.
  TimePoint next_scrub_time = TimePoint::min();
  TimePoint nearly_full_time = TimePoint::min();  // When destage last saw a nearly full cache.
  bool is_reclaiming = false;                     // One volume at a time deallocates.

 private:
  const std::atomic<int>& urgent_shard_count_;
};

}  // namespace dyad
