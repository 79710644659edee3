// Publishes which volume an I/O thread is working on, so that a crash or a hang can be attributed.
#pragma once

#include <atomic>

#include "common/base/ids.h"

namespace dyad {

// Stands for the whole cache file while a boot indexes it. No volume has this ID.
constexpr VolumeId cache_index_scope_id = UINT32_MAX;

// Only its thread writes it.
struct ThreadActivity {
  std::atomic<VolumeId> volume_id = 0;  // 0: none.
  std::atomic<uint32_t> scope_count = 0;
};

inline constinit thread_local ThreadActivity thread_activity;

class VolumeScope {
 public:
  explicit VolumeScope(VolumeId volume_id)
      : outer_volume_id_(thread_activity.volume_id.load(std::memory_order_relaxed)) {
    thread_activity.volume_id.store(volume_id, std::memory_order_relaxed);
    thread_activity.scope_count.store(
        thread_activity.scope_count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }
  VolumeScope(const VolumeScope&) = delete;
  VolumeScope& operator=(const VolumeScope&) = delete;
  ~VolumeScope() { thread_activity.volume_id.store(outer_volume_id_, std::memory_order_relaxed); }

 private:
  VolumeId outer_volume_id_;
};

}  // namespace dyad
