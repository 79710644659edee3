#include "common/base/checksum.h"

#include <isa-l/crc.h>

#ifdef __x86_64__
#include <nmmintrin.h>
#endif

namespace dyad {

#ifdef __x86_64__
namespace {

// ISA-L takes 20 ns for the shortest input, and its vector loads wait for all earlier stores.
constexpr size_t max_short_input_bytes = 64;

[[gnu::target("sse4.2")]] uint32_t compute_short_crc32c(Bytes data, uint32_t previous) {
  uint32_t state = ~previous;
  while (const auto word = take_struct<uint32_t>(data)) {
    state = _mm_crc32_u32(state, *word);
  }
  return ~state;
}

}  // namespace
#endif

uint32_t compute_crc32c(Bytes data, uint32_t previous) {
#ifdef __x86_64__
  if (data.size() <= max_short_input_bytes && data.size() % sizeof(uint32_t) == 0 &&
      __builtin_cpu_supports("sse4.2")) {
    return compute_short_crc32c(data, previous);
  }
#endif
  // ISA-L takes a mutable pointer but only reads it, and omits the initial and final inversions.
  auto* buffer = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(data.data()));
  return ~crc32_iscsi(buffer, static_cast<int>(data.size()), ~previous);
}

}  // namespace dyad
