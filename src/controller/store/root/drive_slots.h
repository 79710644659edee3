// What a holder knows about the root slots on the drives.
#pragma once

#include "controller/store/root/root_format.h"

namespace dyad {

struct DriveSlots {
  std::array<std::optional<RootHeader>, root_slot_count> headers;  // Empty if known to be invalid.
  bool are_headers_read = false;
  // The older slot may be overwritten: the newest has an intact payload, or neither reaches the
  // marker, or this holder has written a root that supersedes both.
  bool is_writable = false;

  RootRank get_rank(uint32_t slot_index) const {
    return headers[slot_index] ? headers[slot_index]->get_rank() : RootRank{};
  }
  uint32_t get_newest_index() const { return get_rank(1) > get_rank(0) ? 1 : 0; }
  RootRank get_newest_rank() const { return get_rank(get_newest_index()); }
};
using RootSlotTable = std::array<DriveSlots, drive_count>;

// Returns how many devices have a drive whose index satisfies `predicate`.
template <typename Predicate>
size_t count_devices(const DriveSet& drives, Predicate predicate) {
  return count_devices(drives, select_drives(predicate));
}

// A root is written to this many devices.
inline size_t get_root_copy_count(const DriveSet& drives) {
  return std::min<size_t>(max_parity_count + 1, count_devices(drives));
}

}  // namespace dyad
