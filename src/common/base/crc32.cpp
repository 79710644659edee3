#include "common/base/crc32.h"

#include <isa-l/crc.h>

namespace dyad {

uint32_t compute_crc32(Bytes data) {
  return crc32_gzip_refl(0, reinterpret_cast<const unsigned char*>(data.data()), data.size());
}

}  // namespace dyad
