// The stored form of the segment table.
//
//   root section -> directory pages -> groups of 27 pages: live counts, then 26 pages of entries
//
// A merge changes the counts of segments everywhere, so they have dense pages of their own. The
// section has the changes that the pages lack, and always the entries of the table's own segments.
// A null pointer stands for a page of zeros, in which every ID is free.
#pragma once

#include <string>
#include <vector>

#include "controller/store/format/segment.h"

namespace dyad {

// A unit's index and drive in 32 bits.
struct PackedUnit {
  uint32_t drive_index : 5 = 0;
  uint32_t unit_index : 27 = 0;

  bool operator==(const PackedUnit&) const = default;
};
constexpr uint32_t unit_index_limit = 1U << 27;

constexpr size_t stream_kind_limit = 8;

// Why the collector must empty a segment, however full it is. The values are stored.
enum class EvacuationCause : uint8_t {
  none,
  // It lacks a column, and no spare unit is free or its live pages are fewer than that would hold.
  sparse,
  damaged,  // It has lost pages.
};

// A free entry keeps its last layout, for the generation and for reads that are still in flight.
struct SegmentEntry {
  std::array<PackedUnit, max_column_count> units{};
  std::array<uint16_t, max_column_count> drive_incarnations{};
  BlockPointer last_summary;
  uint32_t write_time = 0;  // The table's allocation count at the last write. It wraps.
  uint16_t generation = 0;
  uint16_t row_count = 0;
  StreamKind stream{};  // 0 if the ID is free.
  uint8_t data_width = 0;
  uint8_t parity_count = 0;
  EvacuationCause evacuation_cause{};
  // The entry was on abandoned drives. Its ID stays free for good, since pointers may name it.
  uint8_t is_lost = 0;
  std::array<uint8_t, 3> reserved{};

  bool is_free() const { return stream == StreamKind{}; }
  // The entry must be well formed, and in use.
  std::span<const PackedUnit> get_units() const {
    return std::span(units).first(data_width + parity_count);
  }
  bool is_well_formed() const;
  SegmentLayout get_layout(SegmentId id) const;
  void set_unit(uint32_t column_index, const AllocationUnit& unit);

  bool operator==(const SegmentEntry&) const = default;
};
static_assert(sizeof(SegmentEntry) == 104 && WireStruct<SegmentEntry>);

constexpr uint32_t page_entry_count = page_bytes / sizeof(SegmentEntry);
constexpr uint32_t group_entry_page_count = page_bytes / sizeof(uint32_t) / page_entry_count;
constexpr uint32_t group_segment_count = group_entry_page_count * page_entry_count;
constexpr uint32_t group_page_count = 1 + group_entry_page_count;
constexpr uint32_t directory_pointer_count = page_bytes / sizeof(BlockPointer);

constexpr uint32_t get_count_page_index(SegmentId id) {
  return id / group_segment_count * group_page_count;
}
constexpr uint32_t get_entry_page_index(SegmentId id) {
  return get_count_page_index(id) + 1 + id % group_segment_count / page_entry_count;
}
constexpr bool is_count_page(uint32_t page_index) { return page_index % group_page_count == 0; }
constexpr SegmentId get_first_segment_id(uint32_t page_index) {
  return page_index / group_page_count * group_segment_count +
         (is_count_page(page_index) ? 0 : (page_index % group_page_count - 1) * page_entry_count);
}

using TablePage = std::array<std::byte, page_bytes>;

// A page is an array of entries, counts or pointers.
template <WireStruct T>
T get_element(const TablePage& page, size_t index) {
  T value;
  std::memcpy(&value, &page[index * sizeof(T)], sizeof(T));
  return value;
}

template <WireStruct T>
void set_element(TablePage& page, size_t index, const T& value) {
  std::memcpy(&page[index * sizeof(T)], &value, sizeof(T));
}

bool is_table_page_well_formed(uint32_t page_index, const TablePage& page);

// What a new holder needs to know about the pages without reading them.
struct TableTotals {
  SegmentId id_limit = 1;  // No ID from this one on has been used.
  uint32_t allocation_count = 0;
  uint64_t live_page_count = 0;
  std::array<uint32_t, drive_count> used_unit_counts{};
  std::array<uint32_t, stream_kind_limit> data_unit_counts{};  // By stream.
  std::array<uint64_t, 4> reserved{};
};

struct ChangedEntry {
  SegmentId id = 0;
  uint32_t reserved = 0;
  SegmentEntry entry;
};

struct CountChange {
  SegmentId id = 0;
  int32_t page_count = 0;  // It is added to the count in the page.
};

struct TableSection {
  TableTotals totals;
  std::vector<BlockPointer> directory_pointers;
  std::vector<ChangedEntry> entries;
  std::vector<CountChange> count_changes;
  std::vector<PackedUnit> free_units;  // Enough to begin with.
};

// The totals, then each list as a 32-bit length and its elements.
constexpr size_t table_section_overhead_bytes = sizeof(TableTotals) + 4 * sizeof(uint32_t);

std::string encode_table_section(const TableSection& section);
// No bytes are a new table. Returns nullopt if `encoded` is malformed.
std::optional<TableSection> decode_table_section(Bytes encoded);

}  // namespace dyad
