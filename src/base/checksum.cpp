#include "base/checksum.h"

#include <isa-l/crc.h>

namespace dyad {

uint32_t compute_crc32c(Bytes data, uint32_t previous) {
  // ISA-L takes a mutable pointer but only reads it, and omits the initial and final inversions.
  auto* buffer = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(data.data()));
  return ~crc32_iscsi(buffer, static_cast<int>(data.size()), ~previous);
}

}  // namespace dyad
