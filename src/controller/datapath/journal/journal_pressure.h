#pragma once

#include <cstdint>

namespace dyad {

// How much of the journal space that volumes share is in use. Each value includes the lower ones.
enum class JournalPressure : uint8_t {
  low,
  filling,  // Segments are in use beyond those that may wait for an ordinary destage.
  over_half_full,
  over_three_quarters_full,
  // Only a reserve is left, and it is for other volumes, since this one's checkpoint lags. So only
  // a volume's JournalSink reports this value.
  exhausted,
};

}  // namespace dyad
