#pragma once

#include "common/base/bytes.h"

namespace dyad {

inline bool is_all_zeros(Bytes bytes) {
  return bytes.empty() || (bytes.front() == std::byte{0} &&
                           std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

}  // namespace dyad
