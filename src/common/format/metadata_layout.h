// Where a volume's checksum table and allocation map live at format level 3.
//
// Its metadata extents form a second address space, striped like the first (volume_layout.h). Each
// stripe unit of it has 64 sectors for map nodes, then 448 table sectors. A resize only appends
// extents, and moves neither the map nor the table's first copy.
#pragma once

#include <optional>

#include "common/format/volume_layout.h"

namespace dyad {

constexpr uint32_t page_entry_bytes = 8;
constexpr uint32_t pages_per_stripe_unit = stripe_unit_bytes / page_bytes;
static_assert(pages_per_stripe_unit * page_entry_bytes == sector_bytes);

constexpr uint32_t table_copy_count = 2;

constexpr uint32_t map_level_count = 4;
constexpr uint32_t map_fanout_bits = 10;
constexpr uint32_t map_fanout = 1U << map_fanout_bits;
constexpr uint32_t map_copy_count = 2;
constexpr uint32_t write_list_bytes = 6 * sector_bytes;

// The pages from `first` up to but excluding `end`.
struct PageRange {
  uint64_t first = 0;
  uint64_t end = 0;

  bool operator==(const PageRange&) const = default;
  bool empty() const { return first >= end; }
  uint64_t size() const { return end - first; }
  bool contains(uint64_t page_index) const { return first <= page_index && page_index < end; }
  bool overlaps(PageRange other) const { return !intersect(other).empty(); }
  PageRange intersect(PageRange other) const {
    return {std::max(first, other.first), std::min(end, other.end)};
  }
};

// A node of the allocation map. A leaf has level 0, and each of its slots is one page.
struct MapNodeId {
  uint32_t level = 0;
  uint64_t index = 0;  // Among the nodes of its level.

  bool operator==(const MapNodeId&) const = default;
  bool is_root() const { return level == map_level_count - 1; }
  PageRange get_pages() const {
    return {get_slot_pages(0).first, get_slot_pages(map_fanout).first};
  }
  PageRange get_slot_pages(uint32_t slot) const {
    const uint64_t child_index = index * map_fanout + slot;
    return {child_index << level * map_fanout_bits, (child_index + 1) << level * map_fanout_bits};
  }
  uint32_t get_slot(uint64_t page_index) const {
    return (page_index >> level * map_fanout_bits) % map_fanout;
  }
  MapNodeId get_child(uint32_t slot) const { return {level - 1, index * map_fanout + slot}; }
};

constexpr MapNodeId map_root{.level = map_level_count - 1};

// Returns the metadata address of a page's entry. The entries of one stripe unit of the home area
// fill one sector on the next drive.
uint64_t get_entry_address(const VolumeLayout& layout, uint64_t page_index);

// Returns the address of a copy of the table sector at `sector_address`. The second copy is 12
// drives further, in the second half of the table's rows, so it is lost when the extents grow. It
// does not exist while a volume of `size_bytes` needs that half for first copies.
std::optional<uint64_t> get_table_copy_address(const VolumeLayout& metadata_layout,
                                               uint64_t size_bytes, uint64_t sector_address,
                                               uint32_t copy_index);

// Returns the metadata address of a node's copy. The two copies are on consecutive drives.
uint64_t get_node_address(MapNodeId id, uint32_t copy_index);

// The map never reaches the last node sectors of a volume's last stripe, so earlier firmware
// ignores them. Returns the address of the one with which a drive is tested.
uint64_t get_probe_address(const VolumeLayout& metadata_layout, uint32_t drive_index);
// Returns the address of the write_list_bytes before that one.
uint64_t get_write_list_address(const VolumeLayout& metadata_layout, uint32_t drive_index);

// Returns the total length of the metadata extents, on each drive, that a volume needs.
uint64_t get_required_metadata_bytes(uint64_t size_bytes);
// Returns the length that also has room for the table's second copy.
uint64_t get_redundant_metadata_bytes(uint64_t size_bytes);

}  // namespace dyad
