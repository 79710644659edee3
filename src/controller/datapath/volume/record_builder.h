#pragma once

#include "controller/datapath/cache/volume_log.h"
#include "controller/frontend/common/io_request.h"

namespace dyad {

// A slice of a write or zero request runs from Progress::issued_bytes to `end_position`. Both count
// bytes from the request's start.

// Returns the `end_position` of a slice of `slice_bytes`, which is extended to a page boundary.
uint64_t find_slice_end(const IoRequest& request, uint64_t slice_bytes);

// Returns how many records append_records makes of a slice.
size_t count_records(const IoRequest& request, uint64_t end_position);

// Gives a slice its LSNs: one record for each page that it writes, and one for all whole pages that
// it zeroes. The caller has made the frames available.
void append_records(VolumeLog& log, Epoch epoch, const IoRequest& request, uint64_t end_position,
                    bool allows_patterns);
// The caller has made a frame available.
void append_barrier(VolumeLog& log, Epoch epoch, uint32_t frozen_version_id,
                    uint32_t next_version_id);

// Returns the CRC32C of the request's data, if the log's last record has `first_lsn` and all of it.
std::optional<uint32_t> find_page_checksum(VolumeLog& log, const IoRequest& request, Lsn first_lsn);

// Returns the data that `request` would give a `data` record with this descriptor, or nothing.
Bytes find_record_data(const IoRequest& request, const RecordDescriptor& descriptor);

}  // namespace dyad
