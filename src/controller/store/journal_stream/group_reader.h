// Reads of groups and records whose locations are known. The caller has a SegmentPin.
#pragma once

#include "controller/store/journal_stream/segment_list.h"
#include "controller/store/runtime/command_batch.h"

namespace dyad::journal_stream {

// Ordered by what later reads may still find.
enum class ReadResult : uint8_t {
  lost,  // Too few fragments are valid, even if every unreadable one is.
  // Too few are valid, and the parity covers the unreadable ones. So the group was never
  // acknowledged, or has more faults than it tolerates (S5).
  incomplete,
  unavailable,  // More are unreadable than the parity covers.
  intact,
};

// Reads of columns. It waits for failed or unresponsive drives only if the parity cannot cover
// them.
class ColumnReads {
 public:
  ColumnReads(StoreContext& context, const SegmentLayout& layout, DriveCause cause)
      : context_(context), layout_(layout), commands_(context, cause) {}

  // At most once for each column.
  void read(uint32_t column_index, uint32_t offset_bytes, MutableBytes destination);
  // Returns the columns that could not be read.
  Task<ColumnSet> wait_for_all();

 private:
  bool can_abandon_pending_reads() const;

  StoreContext& context_;
  const SegmentLayout& layout_;
  CommandBatch commands_;
  absl::InlinedVector<uint8_t, max_column_count> column_indexes_;  // Of each command.
  ColumnSet unreadable_columns_;
};

class GroupReader {
 public:
  explicit GroupReader(SegmentList& segments) : segments_(segments) {}

  // Reads all fragments, and reconstructs `destination` from the payload at `offset_bytes`.
  Task<ReadResult> read_payload(SegmentHandle segment, GroupLocation location,
                                uint32_t offset_bytes, MutableBytes destination, DriveCause cause);
  // Reads and verifies the encrypted data. It reads the rest of the group only after a fault.
  Task<ReadResult> read_record(SegmentHandle segment, IndexedRecord record,
                               MutableBytes destination, DriveCause cause);

 private:
  Task<bool> read_directly(const SegmentLayout& layout, const GroupLocation& location,
                           uint32_t offset_bytes, MutableBytes destination, DriveCause cause);

  SegmentList& segments_;
  uint32_t image_count_ = 0;  // Of read_payload calls that have an image.
};

}  // namespace dyad::journal_stream
