#pragma once

#include "common/base/bytes.h"

namespace dyad {

// Returns the CRC32C of `data`. Pass an earlier result as `previous` to continue it.
uint32_t compute_crc32c(Bytes data, uint32_t previous = 0);

}  // namespace dyad
