#pragma once

#include "common/base/bytes.h"

namespace dyad {

// Returns the checksum of every structure that the store writes: the 64-bit XXH3 of `data`. It is
// not a CRC, so data that contains its own CRC does not have the same checksum in every version.
uint64_t compute_store_checksum(Bytes data);

}  // namespace dyad
