// Where a segment is on the drives.
#pragma once

#include <array>

#include "common/format/extent.h"
#include "common/format/store_geometry.h"
#include "controller/store/format/block_pointer.h"

namespace dyad {

// A segment belongs to one stream. Adoption moves it from the journal to destage. The values are
// stored.
enum class StreamKind : uint8_t {
  journal = 1,  // Commit groups, in the journal's own format. Aligned ones have rows and summaries.
  destage = 2,  // This and the following ones have whole rows, and summaries.
  moved = 3,    // Blocks that the collector has moved.
  map = 4,
  segment_table = 5,
};

struct AllocationUnit {
  uint32_t unit_index = 0;  // Its offset on the drive, divided by unit_bytes.
  // Of the drive when the unit was allocated. After a replacement, the unit's contents are gone.
  uint16_t drive_incarnation = 0;
  uint8_t drive_index = 0;
  uint8_t reserved = 0;

  bool operator==(const AllocationUnit&) const = default;
};

struct SegmentLayout {
  SegmentId id = 0;
  uint16_t generation = 0;  // Rises with each reuse of the ID, and wraps.
  uint8_t data_width = 0;
  uint8_t parity_count = 0;
  std::array<AllocationUnit, max_column_count> units{};  // The data columns, then the parities.

  uint32_t get_column_count() const { return data_width + parity_count; }
  BlockAddress get_address(uint32_t column_index, uint32_t offset_bytes) const {
    return {.sector_offset = offset_bytes / sector_bytes,
            .column_index = column_index,
            .generation = generation,
            .segment_id = id};
  }
  DriveRange get_range(const StoreGeometry& geometry, uint32_t column_index, uint32_t offset_bytes,
                       uint32_t length_bytes) const {
    const AllocationUnit& unit = units[column_index];
    return {unit.drive_index, uint64_t{unit.unit_index} * geometry.unit_bytes + offset_bytes,
            length_bytes};
  }
  // Checks the range of every field of a layout that was read from the drives.
  bool is_well_formed() const;

  bool operator==(const SegmentLayout&) const = default;
};
static_assert(sizeof(SegmentLayout) == 104 && WireStruct<SegmentLayout>);

// The durable stripes of a segment that has summaries. In a segment that the journal has written,
// only the rows with a page that a summary lists are stripes.
struct SegmentContents {
  uint32_t row_count = 0;
  BlockPointer last_summary;  // Each summary page points to the one before it.

  bool operator==(const SegmentContents&) const = default;
};

}  // namespace dyad
