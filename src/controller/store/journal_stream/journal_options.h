#pragma once

#include <functional>

#include "common/base/bytes.h"
#include "common/base/ids.h"
#include "common/base/time.h"

namespace dyad {

// journal/decisions/journal-stream.md has the measurements behind the defaults.
struct JournalStreamOptions {
  // Hosts' writes wait while the journal's segments hold this much, without parity. It bounds a
  // replay, and the index in memory. The limit is at least four segments, and fits the root.
  uint64_t max_length_bytes = 2 * gib;
  // Blank segments that the root names ahead of need.
  uint32_t frontier_segment_count = 2;
  // A summary follows this many bytes of fragments. A replay scans those after the last summary.
  uint64_t summary_interval_bytes = 8 * mib;
  // Under load, a group begins this long after the one before it, or once no record has arrived for
  // gather_idle_timeout.
  Duration gather_interval = 4ms;
  Duration gather_idle_timeout = 1ms;
  // A group's width minimizes its bytes, plus this many for each command.
  uint32_t command_cost_bytes = 6 * kib;
  // The records of a volume whose checkpoint stands still for this long are copied forward.
  Duration stall_timeout = 1s;
};

// Returns whether a replay may need any of these records, as VolumeDirectory::may_replay does. It
// must answer for volumes that are offline here too, and by the persisted checkpoint.
using ReplayTest = std::function<bool(VolumeId, Epoch, Lsn first_lsn, Lsn last_lsn)>;

}  // namespace dyad
