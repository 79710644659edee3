// A drive's copy of the enclosure's store. It is a log, whose records begin at page boundaries:
//
//   | snapshot of commit N | update N+1 | update N+2 | ...
//
// The log ends before the first record that is invalid, of another run, or not of the next commit.
// So it is never torn, and what an earlier log has left behind it does not count.
#pragma once

#include <absl/functional/function_ref.h>

#include "common/base/status.h"
#include "enclosure/server/stored_state.h"
#include "enclosure/server/transfer_buffers.h"

namespace dyad::enclosure {

// It is followed by a wire::StoreUpdate, and zeros up to the next page.
struct CopyRecordHeader {
  static constexpr uint32_t snapshot_flag = 1;

  std::array<char, 8> magic{'D', 'Y', 'A', 'D', 'C', 'O', 'P', 'Y'};
  uint32_t version = 1;
  uint32_t flags = 0;
  uint64_t enclosure_id = 0;
  uint64_t run_id = 0;
  uint64_t commit_count = 0;
  uint32_t payload_bytes = 0;
  uint32_t payload_checksum = 0;
  std::array<uint32_t, 19> spare{};
  uint32_t header_checksum = 0;  // Of the fields above.

  uint32_t compute_header_checksum() const;
};
static_assert(sizeof(CopyRecordHeader) == 128);

// `update` has a history. Unless it is a snapshot, its runs are those of the preceding record.
AlignedBuffer encode_copy_record(const StateUpdate& update, uint64_t enclosure_id);

// Returns the log of an area of `area_bytes`, which `read_area` reads in whole pages. It includes
// an invalid first page, so it is empty only if that page has only zeros.
using CopyAreaReader = absl::FunctionRef<Status(uint64_t offset_bytes, MutableBytes output)>;
StatusOr<std::string> read_copy_log(uint64_t area_bytes, CopyAreaReader read_area);

// Returns the state after the last valid record, or nullopt if there is none. Its table has no
// drive_bytes, unless a DriveUse gives it, and its records lack their base (record_base.h).
std::optional<StoredState> decode_copy_log(Bytes log);

}  // namespace dyad::enclosure
