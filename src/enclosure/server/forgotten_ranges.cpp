#include "enclosure/server/forgotten_ranges.h"

#include "common/base/checksum.h"
#include "common/config/volume_edits.h"
#include "common/format/checksum_table.h"
#include "common/format/map_node.h"
#include "enclosure/server/system_volume.h"
#include "enclosure/server/transfer_buffers.h"

namespace dyad::enclosure {
namespace {

// Returns whether a page in `state` needs more than zeros on its drive to read as zeros.
bool needs_zero_state(PageState state) {
  return !reads_as_zeros(state) && state != PageState::unverified;
}

// Clears the range beyond the end of one volume. Each change is durable before the next begins.
class TailEraser {
 public:
  TailEraser(const wire::VolumeConfig& volume, std::span<const std::unique_ptr<DriveFile>> drives)
      : drives_(drives),
        size_bytes_(volume.size_bytes()),
        checksum_seed_(compute_crc32c(view_bytes(volume.uuid()))),
        data_{.journal_record_capacity = volume.journal_record_capacity(),
              .extents = list_extents(volume.extents())},
        metadata_{.extents = list_extents(volume.metadata_extents())} {}

  Status clear_tail() {
    if (!metadata_.extents.empty()) {
      RETURN_IF_ERROR(clear_stored_node(map_root));
      RETURN_IF_ERROR(exclude_tail_from_checksum());
    }
    return deallocate_tail();
  }

 private:
  Status execute_operation(DriveOperation& operation) {
    DriveFile& drive = *drives_[operation.range.drive_index];
    drive.execute(operation);
    return operation.status == DriveStatus::ok
               ? Status()
               : make_error(StatusCode::kUnavailable, "cannot access {} at offset_bytes={}",
                            drive.get_name(), operation.range.offset_bytes);
  }

  Status transfer_range(Opcode opcode, const DriveRange& range, AlignedPage& page) {
    DriveOperation operation;
    operation.opcode = opcode;
    operation.range = range;
    operation.output = MutableBytes(page.bytes).first(range.length_bytes);
    operation.input = operation.output;
    return execute_operation(operation);
  }

  template <typename Contents>
  StatusOr<Contents> read_struct(const VolumeLayout& layout, uint64_t address) {
    AlignedPage page{};
    RETURN_IF_ERROR(
        transfer_range(Opcode::read, layout.map_prefix(address, sizeof(Contents)), page));
    Contents contents{};
    std::memcpy(static_cast<void*>(&contents), page.bytes.data(), sizeof(contents));
    return contents;
  }

  Status write_metadata(uint64_t address, Bytes sector) {
    AlignedPage page{};
    std::ranges::copy(sector, page.bytes.begin());
    return transfer_range(Opcode::write_fua, metadata_.map_prefix(address, sector.size()), page);
  }

  uint64_t get_last_page_index() const { return (size_bytes_ - 1) / page_bytes; }

  // `id` is on the path to the last page, so its address is in the extents that the store knows.
  Status clear_stored_node(MapNodeId id) {
    std::optional<MapNode> newest;
    for (uint32_t copy_index = 0; copy_index < map_copy_count; ++copy_index) {
      ASSIGN_OR_RETURN(const MapNode copy,
                       read_struct<MapNode>(metadata_, get_node_address(id, copy_index)));
      if (copy.is_valid(checksum_seed_, id) &&
          (!newest || copy.get_sequence() > newest->get_sequence())) {
        newest = copy;
      }
    }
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
    MapSequence sequence = node.get_sequence();
    bool has_changed = false;
    if (state == PageState::mixed) {
      RETURN_IF_ERROR(clear_stored_node(id.get_child(last_slot)));
    } else if (needs_zero_state(state) &&
               id.get_slot_pages(last_slot).contains(get_last_page_index() + 1)) {
      MapNode child{};
      child.reset_states(state);
      child.seal(checksum_seed_, id.get_child(last_slot), sequence);
      RETURN_IF_ERROR(clear_node(id.get_child(last_slot), child));
      has_changed = node.set_state(last_slot, PageState::mixed);
    }
    for (uint32_t slot = last_slot + 1; slot < map_fanout; ++slot) {
      if (needs_zero_state(node.get_state(slot))) {
        has_changed |= node.set_state(slot, PageState::zero);
      }
    }
    ++sequence.update_count;
    node.seal(checksum_seed_, id, sequence);
    for (uint32_t copy_index = 0; has_changed && copy_index < map_copy_count; ++copy_index) {
      RETURN_IF_ERROR(write_metadata(get_node_address(id, copy_index), view_struct(node)));
    }
    return {};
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
      DriveOperation operation;
      operation.opcode = Opcode::deallocate;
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

  const std::span<const std::unique_ptr<DriveFile>> drives_;
  const uint64_t size_bytes_;
  const uint32_t checksum_seed_;
  const VolumeLayout data_;
  const VolumeLayout metadata_;
};

}  // namespace

Status clear_forgotten_ranges(const ReservationTable& table,
                              std::span<const std::unique_ptr<DriveFile>> drives) {
  ASSIGN_OR_RETURN(const wire::ArrayConfig config, parse_system_volume(table));
  for (const wire::VolumeConfig& volume : config.volumes()) {
    RETURN_IF_ERROR(TailEraser(volume, drives).clear_tail());
  }
  return {};
}

}  // namespace dyad::enclosure
