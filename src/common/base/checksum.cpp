#include "common/base/checksum.h"

#include <isa-l/crc.h>

#ifdef __x86_64__
#include <nmmintrin.h>
#endif

#include <array>

#include "common/base/check.h"
#include "common/base/limits.h"

namespace dyad {
namespace {

// For each sector count, x^(8 * byte_count - 33) modulo the polynomial, with its bits reflected.
// The carry-less product and its reduction supply the other x^33.
constexpr auto shift_factors = [] {
  constexpr uint32_t polynomial = 0x82F63B78;
  std::array<uint32_t, page_bytes / sector_bytes> factors{};
  uint32_t power = 1U << 31;
  size_t exponent = 0;
  for (size_t index = 0; index < factors.size(); ++index) {
    for (; exponent < 8 * (index + 1) * sector_bytes - 33; ++exponent) {
      power = (power >> 1) ^ ((power & 1) * polynomial);
    }
    factors[index] = power;
  }
  return factors;
}();

// Each integer product uses every fourth bit, so its carries stay in the bits that are masked out.
uint64_t multiply_carryless(uint32_t first, uint32_t second) {
  constexpr uint64_t mask = 0x1111111111111111;
  uint64_t product = 0;
  for (int first_shift = 0; first_shift < 4; ++first_shift) {
    for (int second_shift = 0; second_shift < 4; ++second_shift) {
      product ^= ((first & (mask << first_shift)) * (second & (mask << second_shift))) &
                 (mask << ((first_shift + second_shift) % 4));
    }
  }
  return product;
}

#ifdef __x86_64__
// ISA-L takes 20 ns for the shortest input, and its vector loads wait for all earlier stores.
constexpr size_t max_short_input_bytes = 64;

[[gnu::target("sse4.2")]] uint32_t compute_short_crc32c(Bytes data, uint32_t previous) {
  uint32_t state = ~previous;
  while (const auto word = take_struct<uint32_t>(data)) {
    state = _mm_crc32_u32(state, *word);
  }
  return ~state;
}
#endif

}  // namespace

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

uint32_t combine_crc32c(uint32_t first_checksum, uint32_t second_checksum, size_t second_bytes) {
  CHECK(second_bytes > 0 && second_bytes <= page_bytes && second_bytes % sector_bytes == 0);
  const uint64_t product =
      multiply_carryless(first_checksum, shift_factors[second_bytes / sector_bytes - 1]);
  return ~compute_crc32c(view_struct(product), ~0U) ^ second_checksum;
}

}  // namespace dyad
