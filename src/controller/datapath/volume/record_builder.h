#pragma once

#include "controller/datapath/cache/volume_log.h"
#include "controller/frontend/common/io_request.h"

namespace dyad {

// Returns how many records append_records makes of a write or zero request.
size_t count_records(const IoRequest& request);

// Gives a write or zero request its LSNs: one record for each page that it writes, and one for all
// whole pages that it zeroes. The caller has made the frames available.
void append_records(VolumeLog& log, Epoch epoch, const IoRequest& request, bool allows_patterns);

}  // namespace dyad
