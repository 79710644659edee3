#pragma once

#include <cstdlib>
#include <numeric>
#include <string>
#include <vector>

namespace dyad {

// DYAD_FIRST_SEED and DYAD_SEED_COUNT select other seeds, for a longer run or to repeat a failure.
inline std::vector<uint64_t> list_seeds(uint64_t default_count) {
  const char* first_text = std::getenv("DYAD_FIRST_SEED");
  const char* count_text = std::getenv("DYAD_SEED_COUNT");
  std::vector<uint64_t> seeds(count_text != nullptr ? std::stoull(count_text) : default_count);
  std::iota(seeds.begin(), seeds.end(), first_text != nullptr ? std::stoull(first_text) : 0);
  return seeds;
}

}  // namespace dyad
