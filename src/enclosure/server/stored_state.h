// Everything that the enclosure stores apart from drive contents.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "common/base/limits.h"
#include "common/protocol/drive_use.h"
#include "common/protocol/store_summary.h"

namespace dyad::enclosure {

struct CacheRecord {
  uint64_t max_sequence = 0;
  uint64_t last_use = 0;  // Higher for a more recently used cache ID.

  bool operator==(const CacheRecord&) const = default;
};

// The max_sequence of this cache record counts the store's commits. It exists at both file
// versions, because release 1.2.0 preserves cache records, and refuses new kinds of records.
constexpr CacheId commit_counter_id = UINT64_MAX;

// What file version 2 adds to a drive's label. A label of version 1 has both counts at 0.
struct LabelCounters {
  uint64_t change_count = 0;  // It advances after the drive has changed, and at each start.
  uint64_t commit_count = 0;  // A count that the store has durably reached.

  bool operator==(const LabelCounters&) const = default;
};

struct StoreCounters {
  uint64_t base_generation = 0;  // See StorePosition.
  uint64_t commit_count = 0;
  uint64_t used_bytes = 0;  // No drive offset from this one on has ever been granted.
  // Counts that the labels have durably reached.
  std::array<uint64_t, drive_count> change_counts{};

  bool operator==(const StoreCounters&) const = default;
};

// What file version 2 adds to the store.
struct StoreHistory {
  static constexpr size_t max_run_count = 1024;

  StoreCounters counters;
  std::vector<StoreRun> runs;

  bool operator==(const StoreHistory&) const = default;
};

struct StoredState {
  ReservationTable table;
  std::map<CacheId, CacheRecord> caches;
  uint64_t enclosure_id = 0;
  std::optional<StoreHistory> history;  // Empty at file version 1.
  std::optional<DriveUse> drive_use;    // That of the table's system volume.
};

// An idempotent change to a StoredState. Its fields apply in order.
struct StateUpdate {
  std::optional<uint64_t> generation;
  std::map<VolumeId, Reservation> reservations;  // Their `marker` fields are ignored.
  std::map<VolumeId, uint64_t> markers;          // Includes every new reservation.
  std::vector<VolumeId> removed_volumes;
  std::map<CacheId, CacheRecord> caches;
  std::vector<CacheId> removed_caches;
  std::optional<StoreHistory> history;  // It replaces the state's. Empty only at file version 1.
  bool is_snapshot = false;             // It has the whole state, and first removes what is stored.
  RecordSet records;                    // Only in a snapshot.
  RecordChanges record_changes;
};

void apply_update(const StateUpdate& update, StoredState& state);
// Sets what follows from the system volume: drive_use, and the size of drives that have grown.
void derive_drive_use(StoredState& state);
// Returns the snapshot of `state` after `update`.
StateUpdate make_snapshot(StoredState state, const StateUpdate& update);

// Returns whether `table` may have keyed records once it has `updates`.
bool permits_records_after(const ReservationTable& table,
                           const std::map<VolumeId, Reservation>& updates);

StorePosition get_position(const StoredState& state);
StoreSummary summarize_state(const StoredState& state);

}  // namespace dyad::enclosure
