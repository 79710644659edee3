#pragma once

#include <cstdint>

namespace dyad {

// What became of the first write of a volume's queue.
enum class Admission : uint8_t {
  dequeued,           // The write has started, or has been answered.
  blocked,            // It waits for something of its own volume.
  needs_cache_space,  // It waits for frames or credits, which the shard's volumes share.
};

}  // namespace dyad
