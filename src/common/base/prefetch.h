// Hints that memory will be used soon. They never fault, whatever the address.
#pragma once

#include "common/base/bytes.h"

namespace dyad {

inline void prefetch_line(const void* address) { __builtin_prefetch(address); }

inline void prefetch_bytes(Bytes bytes) {
  constexpr size_t cache_line_bytes = 64;
  for (size_t offset = 0; offset < bytes.size(); offset += cache_line_bytes) {
    prefetch_line(&bytes[offset]);
  }
}

}  // namespace dyad
