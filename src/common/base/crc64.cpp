#include "common/base/crc64.h"

#include <isa-l/crc64.h>

namespace dyad {

uint64_t compute_crc64(Bytes data) {
  return crc64_jones_norm(0, reinterpret_cast<const unsigned char*>(data.data()), data.size());
}

}  // namespace dyad
