#pragma once

#include <cstdint>

namespace dyad {

// A bijection that spreads every input bit over the output (the SplitMix64 finalizer).
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9;
  value = (value ^ value >> 27) * 0x94D049BB133111EB;
  return value ^ value >> 31;
}

// A small, seeded generator whose sequence is the same on every platform. It is not secure.
class FastRandom {
 public:
  explicit FastRandom(uint64_t seed) : state_(mix_bits(seed)) {}

  uint64_t draw_bits() { return mix_bits(state_ += 0x9E3779B97F4A7C15); }
  uint64_t draw_below(uint64_t limit) {
    return static_cast<uint64_t>(__uint128_t{draw_bits()} * limit >> 64);
  }
  // Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }

 private:
  uint64_t state_;
};

}  // namespace dyad
