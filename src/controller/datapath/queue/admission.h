#pragma once

#include <cstdint>

namespace dyad {

class LatencyWindow;

// The terms on which a write is offered to its volume's owner.
struct WriteGrant {
  uint64_t slice_bytes = UINT64_MAX;  // It does not apply to a write-through.
  LatencyWindow* window = nullptr;    // The one that the started bytes occupy, if any.
  bool may_use_cache = true;          // Otherwise the write starts only if it needs no record.
};

// What became of a write that was offered to its volume's owner.
enum class Admission : uint8_t {
  started,
  started_slice,  // Progress::issued_bytes of it have records. The rest must be offered again.
  dequeued,       // It has been answered without a change of the volume.
  blocked,        // It waits for something of its own volume.
  overlaps,       // It waits for a write of the same range. Others may pass it.
  needs_journal_space,
  needs_cache_space,  // It waits for frames or credits, which the shard's volumes share.
};

}  // namespace dyad
