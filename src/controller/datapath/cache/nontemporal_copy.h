#pragma once

#ifdef __x86_64__
#include <emmintrin.h>
#endif

#include "common/base/bytes.h"

namespace dyad {

// Copies whole sectors to a sector-aligned `output` that will not be read soon. The CPU neither
// loads its old contents nor caches the new ones. The copy is ordered before all later stores.
inline void copy_nontemporal(Bytes sectors, std::byte* output) {
#ifdef __x86_64__
  for (size_t offset = 0; offset < sectors.size(); offset += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(output + offset),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(&sectors[offset])));
  }
  _mm_sfence();
#else
  std::copy_n(sectors.data(), sectors.size(), output);
#endif
}

}  // namespace dyad
