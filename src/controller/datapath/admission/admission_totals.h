#pragma once

#include <atomic>
#include <cstdint>

#include "common/base/time.h"

namespace dyad {

// Sums over the shards of one controller. Each AdmissionPolicy updates its terms at its ticks.
struct AdmissionTotals {
  std::atomic<uint64_t> written_record_count = 0;
  std::atomic<uint64_t> released_record_count = 0;
  std::atomic<uint64_t> small_demand_bytes = 0;
  std::atomic<uint64_t> bulk_demand_bytes = 0;
  std::atomic<uint64_t> single_copy_shard_count = 0;
  std::atomic<uint64_t> claiming_shard_count = 0;  // Their overdue large writes wait for frames.
  // When a shard of either controller last had writes that waited for frames or for its journal.
  std::atomic<TimePoint> write_wait_time = TimePoint::min();
};

}  // namespace dyad
