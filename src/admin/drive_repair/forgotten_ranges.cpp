#include "admin/drive_repair/forgotten_ranges.h"

#include "admin/drive_repair/offline_volume.h"
#include "admin/drive_repair/system_volume.h"
#include "common/format/checksum_table.h"

namespace dyad::drive_repair {
namespace {

// Returns whether a page in `state` needs more than zeros on its drive to read as zeros.
bool needs_zero_state(PageState state) {
  return !reads_as_zeros(state) && state != PageState::unverified;
}

// Clears the range beyond the end of one volume. Each change is durable before the next begins.
class TailEraser : private OfflineVolume {
 public:
  using OfflineVolume::OfflineVolume;

  Status clear_tail() {
    if (!metadata_.extents.empty()) {
      RETURN_IF_ERROR(clear_stored_node(map_root));
      RETURN_IF_ERROR(exclude_tail_from_checksum());
    }
    return deallocate_tail();
  }

 private:
  uint64_t get_last_page_index() const { return (size_bytes_ - 1) / page_bytes; }

  // `id` is on the path to the last page, so its address is in the extents that the store knows.
  Status clear_stored_node(MapNodeId id) {
    ASSIGN_OR_RETURN(const std::optional<MapNode> newest, read_node(id));
    if (newest) {
      return clear_node(id, *newest);
    }
    // An owner rebuilds a blank root from its children.
    return id.is_root() ? clear_stored_node(id.get_child(id.get_slot(get_last_page_index())))
                        : Status();
  }

  Status clear_node(MapNodeId id, MapNode node) {
    const uint32_t last_slot = id.get_slot(get_last_page_index());
    const PageState state = node.get_state(last_slot);
    bool has_changed = false;
    if (state == PageState::mixed) {
      RETURN_IF_ERROR(clear_stored_node(id.get_child(last_slot)));
    } else if (needs_zero_state(state) &&
               id.get_slot_pages(last_slot).contains(get_last_page_index() + 1)) {
      MapNode child{};
      child.reset_states(state);
      child.seal(checksum_seed_, id.get_child(last_slot), node.get_sequence());
      RETURN_IF_ERROR(clear_node(id.get_child(last_slot), child));
      has_changed = node.set_state(last_slot, PageState::mixed);
    }
    for (uint32_t slot = last_slot + 1; slot < map_fanout; ++slot) {
      if (needs_zero_state(node.get_state(slot))) {
        has_changed |= node.set_state(slot, PageState::zero);
      }
    }
    return has_changed ? write_node(id, node, enclosure::Opcode::write_fua) : Status();
  }

  // The checksum of a short last page may cover forgotten sectors, which are about to be zeroed.
  Status exclude_tail_from_checksum() {
    const uint64_t page_index = get_last_page_index();
    const uint64_t used_bytes = size_bytes_ - page_index * page_bytes;
    ASSIGN_OR_RETURN(
        const PageBuffer page,
        read_struct<PageBuffer>(data_, data_.get_home_address(page_index * page_bytes)));
    if (std::ranges::all_of(Bytes(page).subspan(used_bytes),
                            [](std::byte value) { return value == std::byte{0}; })) {
      return {};
    }
    const uint64_t entry_address = get_entry_address(data_, page_index);
    const uint64_t sector_address = round_down(entry_address, sector_bytes);
    const PageChecksums checksums(checksum_seed_);
    ASSIGN_OR_RETURN(const TableCopies copies, read_table_copies(sector_address));
    TableVersion version = checksums.merge_copies(sector_address, copies);
    PageEntry& entry = version.sector.get_entry(entry_address);
    const SectorMask tail_sectors = all_sectors & ~make_sector_mask(0, used_bytes / sector_bytes);
    const SectorMask lost_sectors = checksums.find_lost_sectors(page_index, page, entry);
    entry = checksums.make_entry(page_index, page,
                                 (entry.unverified_sectors & ~lost_sectors) | tail_sectors,
                                 lost_sectors & ~tail_sectors);
    version.sequence = get_next_table_sequence(version.sequence);
    return write_table_copies(sector_address, checksums.seal_sector(sector_address, version));
  }

  StatusOr<TableCopies> read_table_copies(uint64_t sector_address) {
    TableCopies copies{};
    for (uint32_t index = 0; index < table_copy_count; ++index) {
      if (const auto address =
              get_table_copy_address(metadata_, size_bytes_, sector_address, index)) {
        ASSIGN_OR_RETURN(copies[index], read_struct<TableSector>(metadata_, *address));
      }
    }
    return copies;
  }

  Status write_table_copies(uint64_t sector_address, const TableSector& sector) {
    for (uint32_t index = 0; index < table_copy_count; ++index) {
      if (const auto address =
              get_table_copy_address(metadata_, size_bytes_, sector_address, index)) {
        RETURN_IF_ERROR(write_metadata(*address, view_struct(sector)));
      }
    }
    return {};
  }

  Status deallocate_tail() {
    uint64_t end_address = 0;
    for (const Extent& extent : data_.extents) {
      end_address += extent.length_bytes * drive_count;
    }
    const uint64_t address = data_.get_home_address(size_bytes_);
    if (address >= end_address) {
      return {};
    }
    for (const DriveRange& range : data_.map_range(address, end_address - address)) {
      enclosure::DriveOperation operation;
      operation.opcode = enclosure::Opcode::deallocate;
      operation.range = range;
      while (operation.range.length_bytes > 0) {
        RETURN_IF_ERROR(execute_operation(operation));
        operation.range.offset_bytes += operation.zero_bytes;
        operation.range.length_bytes -= operation.zero_bytes;
      }
      RETURN_IF_ERROR(drives_[range.drive_index]->sync());
    }
    return {};
  }
};

}  // namespace

Status clear_forgotten_ranges(const ReservationTable& table,
                              std::span<const std::unique_ptr<enclosure::DriveFile>> drives) {
  ASSIGN_OR_RETURN(const wire::ArrayConfig config, parse_system_volume(table));
  for (const wire::VolumeConfig& volume : config.volumes()) {
    RETURN_IF_ERROR(is_in_store(volume) ? Status() : TailEraser(volume, drives).clear_tail());
  }
  return {};
}

}  // namespace dyad::drive_repair
