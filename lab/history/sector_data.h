// Self-describing sectors. A sector starts with its volume's key, its index and its write's ID, 8
// bytes each. The other 488 bytes are a pseudorandom function of those three.
#pragma once

#include <vector>

#include "common/base/bytes.h"
#include "lab/history/history.h"

namespace dyad::history {

struct SectorAddress {
  uint64_t volume_key = 0;
  uint64_t sector_index = 0;
};

// Fills `output`, whose size is a multiple of sector_bytes, with the sectors from `first` on.
void generate_sectors(SectorAddress first, WriteId write_id, MutableBytes output);

// Verifies every byte of `input` and replaces `contents` with what it holds. With
// `allow_foreign_data`, a sector that does not start with the volume's key is identified by its
// checksum instead of being corrupt.
void identify_sectors(SectorAddress first, Bytes input, std::vector<SectorRun>& contents,
                      bool allow_foreign_data = false);

}  // namespace dyad::history
