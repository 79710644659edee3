#pragma once

#include <cstdint>
#include <optional>

namespace dyad {

// What keeps a volume's checkpoint from advancing.
struct DestageHealth {
  bool is_stalled = false;  // By a drive error or an unreadable record.
  bool is_delayed = false;  // By a slow deallocation.
  // The page of an unreadable record or block. The stall lasts until a host overwrites it.
  std::optional<uint64_t> unreadable_page_index;

  // Returns whether the volume would make progress with a share of the drives.
  bool can_use_drives() const;
};

}  // namespace dyad
