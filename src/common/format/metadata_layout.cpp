#include "common/format/metadata_layout.h"

namespace dyad {
namespace {

// One kind of sector. A row is one such sector on each drive.
struct MetadataArea {
  uint64_t first_sector_index;  // Within each stripe unit.
  uint64_t rows_per_stripe;

  uint64_t get_address(uint64_t drive_index, uint64_t row_index) const {
    return row_index / rows_per_stripe * stripe_bytes + drive_index * stripe_unit_bytes +
           (first_sector_index + row_index % rows_per_stripe) * sector_bytes;
  }
  uint64_t get_row_index(uint64_t address) const {
    return address / stripe_bytes * rows_per_stripe + address % stripe_unit_bytes / sector_bytes -
           first_sector_index;
  }
  uint64_t count_stripes(uint64_t sector_count) const {
    return divide_round_up(sector_count, rows_per_stripe * drive_count);
  }
};

constexpr MetadataArea node_area{.first_sector_index = 0, .rows_per_stripe = 64};
constexpr MetadataArea table_area{.first_sector_index = 64, .rows_per_stripe = 448};

uint64_t get_preorder_index(MapNodeId id) {
  const uint64_t leaf_index = id.get_pages().first / map_fanout;
  return leaf_index + leaf_index / map_fanout + leaf_index / map_fanout / map_fanout +
         map_root.level - id.level;
}

uint64_t count_metadata_stripes(const VolumeLayout& metadata_layout) {
  uint64_t stripe_count = 0;
  for (const Extent& extent : metadata_layout.extents) {
    stripe_count += extent.length_bytes / stripe_unit_bytes;
  }
  return stripe_count;
}

uint64_t count_table_sectors(uint64_t size_bytes) {
  // The home area need not begin at a stripe unit.
  return divide_round_up(size_bytes, stripe_unit_bytes) + 1;
}

}  // namespace

uint64_t get_entry_address(const VolumeLayout& layout, uint64_t page_index) {
  const uint64_t home_address = layout.get_home_address(page_index * page_bytes);
  const uint64_t unit_index = home_address / stripe_unit_bytes;
  const uint64_t first_unit_index = layout.get_home_address(0) / stripe_unit_bytes;
  return table_area.get_address((unit_index + 1) % drive_count,
                                (unit_index - first_unit_index) / drive_count) +
         home_address % stripe_unit_bytes / page_bytes * page_entry_bytes;
}

std::optional<uint64_t> get_table_copy_address(const VolumeLayout& metadata_layout,
                                               uint64_t size_bytes, uint64_t sector_address,
                                               uint32_t copy_index) {
  if (copy_index == 0) {
    return sector_address;
  }
  const uint64_t stripe_count = count_metadata_stripes(metadata_layout);
  if (stripe_count * stripe_unit_bytes < get_redundant_metadata_bytes(size_bytes)) {
    return std::nullopt;
  }
  return table_area.get_address(
      (sector_address / stripe_unit_bytes + drive_count / 2) % drive_count,
      table_area.get_row_index(sector_address) +
          stripe_count * table_area.rows_per_stripe / table_copy_count);
}

uint64_t get_node_address(MapNodeId id, uint32_t copy_index) {
  const uint64_t sector_index = get_preorder_index(id) * map_copy_count + copy_index;
  return node_area.get_address(sector_index % drive_count, sector_index / drive_count);
}

uint64_t get_probe_address(const VolumeLayout& metadata_layout, uint32_t drive_index) {
  return node_area.get_address(
      drive_index, count_metadata_stripes(metadata_layout) * node_area.rows_per_stripe - 1);
}

uint64_t get_write_list_address(const VolumeLayout& metadata_layout, uint32_t drive_index) {
  return get_probe_address(metadata_layout, drive_index) - write_list_bytes;
}

uint64_t get_required_metadata_bytes(uint64_t size_bytes) {
  const uint64_t node_count =
      get_preorder_index({.level = 0, .index = size_bytes / page_bytes / map_fanout}) + 1;
  return std::max(table_area.count_stripes(count_table_sectors(size_bytes)),
                  node_area.count_stripes(node_count * map_copy_count)) *
         stripe_unit_bytes;
}

uint64_t get_redundant_metadata_bytes(uint64_t size_bytes) {
  return std::max(get_required_metadata_bytes(size_bytes),
                  table_area.count_stripes(count_table_sectors(size_bytes) * table_copy_count) *
                      stripe_unit_bytes);
}

}  // namespace dyad
