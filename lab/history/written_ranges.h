#pragma once

#include <map>

#include "lab/history/history.h"

namespace dyad::history {

struct SectorInterval {
  uint64_t begin = 0;
  uint64_t end = 0;

  bool operator==(const SectorInterval&) const = default;
};

struct WrittenVolume {
  std::string name;
  std::vector<SectorInterval> intervals;  // In ascending order. No two overlap or touch.
};
using WrittenVolumes = std::map<uint64_t, WrittenVolume>;  // By VolumeIdentity::key.

// Returns the sectors of all writes with data, failed ones included. Its memory grows with the
// number of intervals, not with the number of writes or the volumes' sizes.
StatusOr<WrittenVolumes> collect_written_ranges(HistorySources sources);

}  // namespace dyad::history
