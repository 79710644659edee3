#pragma once

#include "common/base/bytes.h"

namespace dyad {

// Returns the CRC32C of `data`. Pass an earlier result as `previous` to continue it.
uint32_t compute_crc32c(Bytes data, uint32_t previous = 0);

// Returns compute_crc32c(second, first_checksum), where `second` has the CRC32C `second_checksum`
// and consists of 1 to 8 sectors. It is its own inverse: given the combined checksum as
// `second_checksum`, it returns that of `second`.
uint32_t combine_crc32c(uint32_t first_checksum, uint32_t second_checksum, size_t second_bytes);

}  // namespace dyad
