// Data that ends in its own CRC32C has the same CRC32C in every version. So after a torn or lost
// write, a descriptor may match what an earlier record left in the journal. A digest does not.
#pragma once

#include "common/base/crc64.h"

namespace dyad {

// 12 bits. It is 0 in a ring and from earlier firmware, and then matches any data.
using RecordDigest = uint16_t;

inline RecordDigest compute_record_digest(Bytes payload) {
  constexpr RecordDigest max_digest = 0xfff;
  return static_cast<RecordDigest>(compute_crc64(payload) % max_digest + 1);
}

inline bool matches_digest(Bytes payload, RecordDigest digest) {
  return digest == 0 || digest == compute_record_digest(payload);
}

}  // namespace dyad
