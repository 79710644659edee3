#include "controller/store/format/store_checksum.h"

#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Redirects XXH3_64bits to the widest vectors that the CPU has.
#else
#include <xxhash.h>
#endif

namespace dyad {

uint64_t compute_store_checksum(Bytes data) { return XXH3_64bits(data.data(), data.size()); }

}  // namespace dyad
