#pragma once

#include <cstdint>

namespace dyad {

// What became of a write that was offered to its volume's owner.
enum class Admission : uint8_t {
  started,
  dequeued,           // It has been answered without a change of the volume.
  blocked,            // It waits for something of its own volume.
  needs_cache_space,  // It waits for frames or credits, which the shard's volumes share.
};

}  // namespace dyad
