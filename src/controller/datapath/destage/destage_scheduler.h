#pragma once

#include <atomic>
#include <vector>

#include "common/base/time.h"

namespace dyad {

class VolumeDestager;

enum class CachePressure : uint8_t { low, above_threshold, nearly_full };

// Decides which of a shard's volumes destage, and shares the drives among them in turn.
//
// Urgent records go first, on all shards. Other records wait, so that overwrites are absorbed,
// until the cache passes its threshold or their volume is idle.
class DestageScheduler {
 public:
  // All shards of a controller share `urgent_shard_count`.
  explicit DestageScheduler(std::atomic<int>& urgent_shard_count)
      : urgent_shard_count_(urgent_shard_count) {}

  // Selects the volumes to destage and starts their checkpoints. Returns whether any is dirty.
  bool tick(TimePoint now, CachePressure pressure);
  // Submits batches while the window has room.
  void poll();

 private:
  friend class VolumeDestager;

  void add_volume(VolumeDestager& volume) { volumes_.push_back(&volume); }
  void remove_volume(VolumeDestager& volume);
  void deselect_volume(VolumeDestager& volume) { std::erase(selected_, &volume); }
  void begin_batch(uint32_t record_count) { in_flight_record_count_ += record_count; }
  void end_batch(uint32_t record_count);

  std::atomic<int>& urgent_shard_count_;
  std::vector<VolumeDestager*> volumes_;
  std::vector<VolumeDestager*> selected_;
  size_t turn_ = 0;
  uint32_t in_flight_record_count_ = 0;
  bool is_urgent_ = false;
  bool may_submit_ = false;
};

}  // namespace dyad
