// What identifies an enclosure's store, and orders its states. A controller compares these values
// to recognize the drives of another array, and old copies of its own.
#pragma once

#include <span>

#include "common/base/bytes.h"
#include "common/base/status.h"
#include "common/format/reservation.h"

namespace dyad {

// From this format level on, the enclosure's files have version 2, which counts commits and runs.
constexpr uint32_t counted_store_format_level = 3;

// One durable state of the store. File version 1 has no base_generation or run_id, and protocol 1
// has only `generation`.
struct StorePosition {
  uint64_t generation = 0;
  uint64_t base_generation = 0;  // When the store got version 2.
  uint64_t commit_count = 0;
  uint64_t run_id = 0;

  bool operator==(const StorePosition&) const = default;
};

// One enclosure process's commits. They end where the next run's begin. An old copy of the store
// that is used again reaches the same commit counts, but in a run with another ID.
struct StoreRun {
  uint64_t id = 0;
  uint64_t first_commit_count = 0;

  bool operator==(const StoreRun&) const = default;
};

struct StoreSummary {
  uint64_t enclosure_id = 0;  // 0 in protocol 1.
  std::string array_uuid;     // Empty if the drives hold no array.
  StorePosition position;
  std::map<VolumeId, uint64_t> markers;
  std::vector<StoreRun> runs;  // The latest ones, oldest first.
};

// Returns the part of a summary that follows from the table.
StoreSummary summarize_table(const ReservationTable& table);

// Returns the format level in the system volume, or nullopt if `reservations` does not include it.
std::optional<uint32_t> find_format_level(const std::map<VolumeId, Reservation>& reservations);

// The same for the space that the enclosure reserves for dirty data: the cache's size at level 3.
std::optional<uint64_t> find_reserve_bytes(const std::map<VolumeId, Reservation>& reservations);

// The same for whether the store may have keyed records.
std::optional<bool> permits_records(const std::map<VolumeId, Reservation>& reservations);

// These fail with kFailedPrecondition unless the store of `present` is that of `known`, and has
// passed through the state that `known` describes. `known` must have been learned earlier.
Status check_same_store(const StoreSummary& known, const StoreSummary& present);
Status check_position_reached(const StorePosition& known, const StoreSummary& present);
Status check_markers_reached(const StoreSummary& known, const StoreSummary& present);

std::string encode_store_summary(const StoreSummary& summary);
StatusOr<StoreSummary> decode_store_summary(Bytes body);

}  // namespace dyad
