// The terms of the register check (Gibbons and Korach's zones).
//
// A cluster is one effect of a write, with the reads that returned it. Its members are adjacent in
// any linearization, so cluster A must precede B if a member of A completed before a member of B
// was issued. A register is linearizable exactly if no read precedes its own write, and no two
// clusters must each precede the other.
#pragma once

#include <algorithm>

#include "lab/history/history.h"

namespace dyad::history {

constexpr uint8_t unlimited_attempts = 255;

// The part of a read or a write that lies in one stripe and has one WriteId.
struct Access {
  uint64_t address = 0;  // The volume and the first sector.
  TimePoint issue_time;
  TimePoint completion_time;  // TimePoint::max() for a write that was never acknowledged.
  WriteId write_id = zero_contents;
  uint32_t history_index = 0;
  uint16_t sector_count = 0;
  uint8_t attempt_count = 1;
  bool is_read = false;
};

struct Zone {
  TimePoint earliest_completion = TimePoint::max();
  TimePoint latest_issue = TimePoint::min();

  void add_access(const Access& access) {
    earliest_completion = std::min(earliest_completion, access.completion_time);
    latest_issue = std::max(latest_issue, access.issue_time);
  }
  bool must_precede(const Zone& other) const { return earliest_completion < other.latest_issue; }
};

// For a retried write, this is the cluster of its last effect.
struct Cluster {
  Access write;
  Zone zone;
  TimePoint last_read_issue_time = TimePoint::min();  // Reads that are violations included.
};

using ClusterIndex = uint32_t;

struct ClusterTime {
  TimePoint time = TimePoint::min();
  ClusterIndex cluster_index = 0;

  auto operator<=>(const ClusterTime&) const = default;
};

// The latest times of two different clusters, which give the latest time of all but any one.
class LatestClusterTimes {
 public:
  void add_time(const ClusterTime& entry) {
    if (entry.cluster_index == first_.cluster_index) {
      first_.time = std::max(first_.time, entry.time);
    } else if (entry.time > first_.time) {
      second_ = std::exchange(first_, entry);
    } else if (entry.time > second_.time) {
      second_ = entry;
    }
  }

  const ClusterTime& get_latest_except(ClusterIndex cluster_index) const {
    return first_.cluster_index == cluster_index ? second_ : first_;
  }

 private:
  ClusterTime first_;
  ClusterTime second_;
};

}  // namespace dyad::history
