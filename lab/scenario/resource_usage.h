#pragma once

#include <array>
#include <map>

#include "lab/array/array_status.h"

namespace dyad::scenario {

constexpr std::array measured_nodes{lab::Node::a, lab::Node::b, lab::Node::enclosure};

struct CpuTime {
  Duration user{};
  Duration kernel{};

  Duration get_total() const { return user + kernel; }
  CpuTime& operator+=(const CpuTime& other) {
    user += other.user;
    kernel += other.kernel;
    return *this;
  }
};

struct NodeUsage {
  CpuTime cpu_time;
  // By name. In each interval, only the busiest thread of a name counts.
  std::map<std::string, CpuTime> thread_times;
  // Of its largest process. It excludes the cache, which is a file, and includes the map cache.
  uint64_t peak_anonymous_bytes = 0;
};

// Of the whole block device that holds the drive files.
struct DiskUsage {
  lab::IoTotals totals;
  Duration busy_time{};
  Duration queue_time{};     // The sum over all requests.
  int64_t growth_bytes = 0;  // Of its file system's used space.
};

// What the array used in one or more intervals.
struct ResourceUsage {
  Duration duration{};
  std::array<NodeUsage, measured_nodes.size()> nodes;
  std::optional<DiskUsage> disk;  // Unset if the drive files are on no block device.

  ResourceUsage& operator+=(const ResourceUsage& other);
};

}  // namespace dyad::scenario
