#pragma once

#include <optional>
#include <vector>

#include "common/base/callback.h"
#include "common/base/ids.h"
#include "common/base/status.h"

namespace dyad {

// One part of the list of a volume's sectors that give media errors.
struct LostRanges {
  struct Range {
    uint64_t offset_bytes = 0;
    uint64_t length_bytes = 0;

    bool operator==(const Range&) const = default;
  };

  // `range` follows the others.
  void append_range(Range range) {
    if (!ranges.empty() &&
        ranges.back().offset_bytes + ranges.back().length_bytes == range.offset_bytes) {
      ranges.back().length_bytes += range.length_bytes;
    } else {
      ranges.push_back(range);
    }
  }

  std::vector<Range> ranges;
  std::optional<uint64_t> next_offset_bytes;  // Where the next part begins, if there is one.
};

struct LostRangeQuery {
  VolumeId volume_id = 0;
  uint64_t offset_bytes = 0;  // A multiple of page_bytes.
  // It is never called if the volume's epoch ends first.
  Callback<void(StatusOr<LostRanges>)> on_done;
};

}  // namespace dyad
