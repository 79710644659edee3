#pragma once

#include "common/base/bytes.h"

namespace dyad {

constexpr uint32_t sector_bytes = 512;
constexpr uint32_t page_bytes = 4096;
constexpr uint32_t drive_count = 24;

constexpr uint32_t max_volume_count = 1024;
constexpr uint32_t max_host_count = 256;
constexpr uint64_t max_volume_bytes = 64 * tib;
constexpr uint32_t max_transfer_bytes = 4 * mib;

}  // namespace dyad
