#pragma once

#include "common/base/bytes.h"

namespace dyad {

// Returns the CRC-32 of IEEE 802.3, for external formats. Dyad's own formats use CRC32C.
uint32_t compute_crc32(Bytes data);

}  // namespace dyad
