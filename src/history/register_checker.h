// Checks one sector as a register with unique values, in O(n log n) (Gibbons and Korach).
//
// A write and the reads that return it form a cluster. The value is in place from no later than the
// cluster's first completion until no earlier than its last issue. A history is linearizable
// exactly if no read precedes its write, and no two clusters each have to come before the other.
//
// Zeros and retried writes are not unique, so a read that may have seen any of several instances
// forms a cluster of its own with the one that explains it best.
#pragma once

#include "history/checker.h"

namespace dyad::history {

// An operation's effect on, or view of, consecutive sectors with one value.
struct Access {
  uint64_t first_sector = 0;
  uint32_t sector_count = 0;
  uint16_t source_index = 0;
  bool is_write = false;
  bool is_retried = false;
  TimePoint issue_time;
  TimePoint completion_time;  // TimePoint::max() for an unacknowledged write.
  WriteId value = zero_contents;

  uint64_t get_end_sector() const { return first_sector + sector_count; }
};

struct Anomaly {
  ViolationKind kind;
  const Access* read;
  const Access* other;  // The access that contradicts the read, or null.
};

class RegisterChecker {
 public:
  explicit RegisterChecker(HistorySources sources);

  // `accesses` all cover one sector. It reorders them, and returns one anomaly if there is any.
  std::optional<Anomaly> find_anomaly(std::span<const Access*> accesses);

 private:
  struct Cluster {
    TimePoint first_completion_time;  // TimePoint::min() for the initial contents.
    const Access* write;              // Null if it is not recorded.
    const Access* last_issued;
  };

  std::optional<Anomaly> add_clusters(std::span<const Access*> accesses);
  void add_zero_clusters(std::span<const Access*> accesses);
  std::optional<Anomaly> add_unrecorded_clusters(std::span<const Access*> reads);
  std::optional<Anomaly> find_conflict();
  static Anomaly classify_conflict(const Cluster& older, const Cluster& newer);

  HistorySources sources_;
  // From this time on, a host that was killed may have zeroed any sector.
  TimePoint unrecorded_zero_time_ = TimePoint::max();
  std::vector<Cluster> clusters_;
};

}  // namespace dyad::history
