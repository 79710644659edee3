// Sectors that repeat one 32-bit word, such as the zeros with which a database or a hypervisor
// preallocates a file. A pattern record stores the word instead of the sectors.
#pragma once

#include "common/base/bytes.h"

namespace dyad {

// `sectors` is not empty. Ordinary data is rejected by its first 12 bytes.
inline std::optional<uint32_t> find_pattern(Bytes sectors) {
  uint32_t pattern = 0;
  const std::byte* shifted = sectors.data() + sizeof(pattern);
  if (std::memcmp(sectors.data(), shifted, sizeof(uint64_t)) != 0 ||
      std::memcmp(sectors.data(), shifted, sectors.size() - sizeof(pattern)) != 0) {
    return std::nullopt;
  }
  std::memcpy(&pattern, sectors.data(), sizeof(pattern));
  return pattern;
}

inline void fill_with_pattern(MutableBytes sectors, uint32_t pattern) {
  for (size_t offset = 0; offset < sectors.size(); offset += sizeof(pattern)) {
    std::memcpy(&sectors[offset], &pattern, sizeof(pattern));
  }
}

}  // namespace dyad
