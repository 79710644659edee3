// Pure edits that end the retention of snapshots and deleted volumes.
#pragma once

#include "common/config/snapshot_table.h"

namespace dyad {

// Returns when the next of them expires, on the retention clock.
std::optional<uint64_t> find_next_expiry_time(const wire::ArrayConfig& config,
                                              const RecordSet& records);
// Erases some of those whose time has come, and at least one if there is any.
void erase_expired_objects(wire::ArrayConfig& config, RecordEditor& records);

// A deleted volume, or a scheduled snapshot that is not locked. The other ID is 0.
struct EarlyExpiry {
  uint64_t start_time_us = 0;  // Of its retention.
  VolumeId volume_id = 0;
  uint64_t snapshot_id = 0;

  auto operator<=>(const EarlyExpiry&) const = default;
};

// Returns the oldest `max_count` objects that a full pool may erase, oldest first.
std::vector<EarlyExpiry> list_early_expiries(const wire::ArrayConfig& config,
                                             const RecordSet& records, size_t max_count);
// Erases one of those, and notes that for the warning.
void expire_early(wire::ArrayConfig& config, RecordEditor& records, const EarlyExpiry& expiry);

}  // namespace dyad
