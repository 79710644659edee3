#pragma once

#include <cstdint>

#include "common/base/bytes.h"
#include "controller/frontend/common/io_request.h"
#include "controller/frontend/common/range_report.h"

namespace dyad {

enum class ReadOutcome : uint8_t {
  ok,
  raced,  // The store changed or moved a sector. The read must begin again at its cache lookup.
  lost,   // A sector is unreadable or does not match its checksum.
  unavailable,  // The connection or the epoch has ended.
};

class StoreReadHandler {
 public:
  virtual ~StoreReadHandler() = default;
  // It never runs inside StoreReader::read, and must neither start nor cancel reads.
  virtual void on_store_read(uint64_t tag, ReadOutcome outcome) = 0;
};

// Reads and verifies sectors of one volume that its log does not cover. Destroying it cancels them.
class StoreReader {
 public:
  virtual ~StoreReader() = default;

  virtual bool can_start_request() const = 0;
  // Call it in the same callback as the cache lookup, with an even `tag`. Returns how often the
  // handler will be called: not at all if `destination` was filled without a drive command. An `ok`
  // outcome confirms the epoch (safety rule 5), so it must follow a command that this call caused.
  virtual uint32_t read(uint64_t offset_bytes, MutableBytes destination, uint64_t tag) = 0;
  // As `read`, for a version that VersionStore::prepare_version has found stored.
  virtual uint32_t read_version(uint32_t /*version_id*/, uint64_t /*offset_bytes*/,
                                MutableBytes /*destination*/, uint64_t /*tag*/) {
    return 0;
  }
  // Fills the empty `report`, without regard to the log, and returns 0. If it must read first, it
  // returns 1, and the handler then gets `raced`. A store that is not thin has only mapped blocks.
  virtual uint32_t find_ranges(const VersionQuery& query, uint64_t first_page_index,
                               RangeReport& report, uint64_t /*tag*/) {
    report.end_page_index = divide_round_up(query.end_offset_bytes, page_bytes);
    report.add_range(first_page_index, report.end_page_index, /*has_data=*/true);
    return 0;
  }
  // No destination is written, and no handler called, for the reads in flight.
  virtual void cancel_reads() = 0;
};

}  // namespace dyad
