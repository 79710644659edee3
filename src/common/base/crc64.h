#pragma once

#include "common/base/bytes.h"

namespace dyad {

// Returns the CRC-64 of `data`, with the Jones polynomial. Data that ends in its own CRC32C has the
// same CRC32C in every version, whatever the seed, so only another function tells those apart.
uint64_t compute_crc64(Bytes data);

}  // namespace dyad
