#pragma once

#include "common/base/checksum.h"
#include "common/config/volume_edits.h"
#include "common/format/map_node.h"
#include "enclosure/server/drive_file.h"
#include "enclosure/server/transfer_buffers.h"

namespace dyad::drive_repair {

// Blocking access to one volume's data and metadata, for the repairs of a stopped enclosure.
class OfflineVolume {
 public:
  OfflineVolume(const wire::VolumeConfig& volume,
                std::span<const std::unique_ptr<enclosure::DriveFile>> drives)
      : drives_(drives),
        size_bytes_(volume.size_bytes()),
        checksum_seed_(compute_crc32c(view_bytes(volume.uuid()))),
        data_{.journal_record_capacity = volume.journal_record_capacity(),
              .extents = list_extents(volume.extents())},
        metadata_{.extents = list_extents(volume.metadata_extents())} {}

 protected:
  Status execute_operation(enclosure::DriveOperation& operation) {
    enclosure::DriveFile& drive = *drives_[operation.range.drive_index];
    drive.execute(operation);
    return operation.status == DriveStatus::ok
               ? Status()
               : make_error(StatusCode::kUnavailable, "cannot access {} at offset_bytes={}",
                            drive.get_name(), operation.range.offset_bytes);
  }

  Status transfer_range(enclosure::Opcode opcode, const DriveRange& range,
                        enclosure::AlignedPage& page) {
    enclosure::DriveOperation operation;
    operation.opcode = opcode;
    operation.range = range;
    operation.output = MutableBytes(page.bytes).first(range.length_bytes);
    operation.input = operation.output;
    return execute_operation(operation);
  }

  template <typename Contents>
  StatusOr<Contents> read_struct(const VolumeLayout& layout, uint64_t address) {
    enclosure::AlignedPage page{};
    RETURN_IF_ERROR(transfer_range(enclosure::Opcode::read,
                                   layout.map_prefix(address, sizeof(Contents)), page));
    Contents contents{};
    std::memcpy(static_cast<void*>(&contents), page.bytes.data(), sizeof(contents));
    return contents;
  }

  Status write_metadata(uint64_t address, Bytes sector,
                        enclosure::Opcode opcode = enclosure::Opcode::write_fua) {
    enclosure::AlignedPage page{};
    std::ranges::copy(sector, page.bytes.begin());
    return transfer_range(opcode, metadata_.map_prefix(address, sector.size()), page);
  }

  // Returns the newest valid copy, if there is one.
  StatusOr<std::optional<MapNode>> read_node(MapNodeId id) {
    std::optional<MapNode> newest;
    for (uint32_t copy_index = 0; copy_index < map_copy_count; ++copy_index) {
      ASSIGN_OR_RETURN(const MapNode copy,
                       read_struct<MapNode>(metadata_, get_node_address(id, copy_index)));
      if (copy.is_valid(checksum_seed_, id) &&
          (!newest || copy.get_sequence() > newest->get_sequence())) {
        newest = copy;
      }
    }
    return newest;
  }

  // Writes both copies, with the sequence after that of `node`.
  Status write_node(MapNodeId id, MapNode node, enclosure::Opcode opcode) {
    MapSequence sequence = node.get_sequence();
    ++sequence.update_count;
    node.seal(checksum_seed_, id, sequence);
    for (uint32_t copy_index = 0; copy_index < map_copy_count; ++copy_index) {
      RETURN_IF_ERROR(write_metadata(get_node_address(id, copy_index), view_struct(node), opcode));
    }
    return {};
  }

  const std::span<const std::unique_ptr<enclosure::DriveFile>> drives_;
  const uint64_t size_bytes_;
  const uint32_t checksum_seed_;
  const VolumeLayout data_;
  const VolumeLayout metadata_;
};

}  // namespace dyad::drive_repair
