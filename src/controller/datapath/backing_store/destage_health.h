#pragma once

#include <cstdint>
#include <optional>

namespace dyad {

// What keeps a volume's checkpoint from advancing. Its functions decide every consequence of that.
struct DestageHealth {
  // The BackingStore reports these three.
  bool is_stalled = false;  // By a drive error or an unreadable record.
  bool is_delayed = false;  // By a slow deallocation.
  // The page of an unreadable record or block. The stall lasts until a host overwrites it.
  std::optional<uint64_t> unreadable_page_index;

  // The volume's owner adds the rest, which are the signs of a stall that may not show yet.
  bool has_corrupt_records = false;
  bool has_failed_load = false;       // No copy has supplied some record so far.
  bool is_journal_exhausted = false;  // See JournalPressure::exhausted.
  bool was_recently_stalled = false;

  // Returns whether the volume would make progress with a share of the drives.
  bool can_use_drives() const;
  // Returns whether a request must wait, unless it overlaps the cause.
  bool blocks_request(bool is_bulk) const;
  // Returns whether further records would keep their journal space indefinitely.
  bool retains_journal_space() const;
  // Returns whether the volume counts as stalled in the statistics and in admission's budgets.
  bool is_reported_stalled() const;
};

}  // namespace dyad
