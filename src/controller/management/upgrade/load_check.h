#pragma once

#include "common/protocol/obstacle.h"
#include "controller/control_plane/control_plane.h"

namespace dyad::upgrade {

// Returns the picoseconds of CPU time that a solo controller needs for requests, in full batches.
constexpr uint64_t estimate_solo_work_ps(uint64_t request_count, uint64_t read_bytes,
                                         uint64_t write_bytes) {
  constexpr uint64_t ps_per_request = 3'000'000;
  constexpr uint64_t ps_per_read_byte = 250;
  constexpr uint64_t ps_per_written_byte = 1400;
  return ps_per_request * request_count + ps_per_read_byte * read_bytes +
         ps_per_written_byte * write_bytes;
}

// Adds load_too_high if one controller may not carry the present load while its partner restarts.
void check_load(const ArrayView& view, Obstacles& obstacles);

}  // namespace dyad::upgrade
