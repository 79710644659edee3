#include "admin/drive_repair/replaced_drives.h"

#include <bitset>

#include "admin/drive_repair/offline_volume.h"
#include "admin/drive_repair/system_volume.h"
#include "common/config/volume_edits.h"
#include "common/format/journal_pool_layout.h"
#include "common/format/recovery_record.h"

namespace dyad::drive_repair {
namespace {

using FlagSector = std::array<std::byte, sector_bytes>;

// The flag is the start of the drive's write list, which ones make invalid.
uint64_t get_replacement_flag_address(const VolumeLayout& metadata, uint32_t drive_index) {
  return get_write_list_address(metadata, drive_index);
}

// A `damaged` page is still read if it matches its entry, as a page of zeros does.
PageState get_lost_state(PageState state) {
  if (state == PageState::unverified) {
    return PageState::unknown;
  }
  return state == PageState::checksummed ? PageState::damaged : state;
}

class LossRecorder : private OfflineVolume {
 public:
  using OfflineVolume::OfflineVolume;

  Status record_losses(bool has_map) {
    for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
      ASSIGN_OR_RETURN(
          const FlagSector flag,
          read_struct<FlagSector>(metadata_, get_replacement_flag_address(metadata_, drive_index)));
      replaced_drives_[drive_index] =
          std::ranges::all_of(flag, [](std::byte value) { return value == std::byte{0xff}; });
    }
    if (replaced_drives_.none()) {
      return {};
    }
    if (has_map) {
      RETURN_IF_ERROR(update_stored_node(map_root));
      RETURN_IF_ERROR(sync_drives());
    }
    for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
      if (replaced_drives_[drive_index]) {
        RETURN_IF_ERROR(
            write_metadata(get_replacement_flag_address(metadata_, drive_index), FlagSector{}));
      }
    }
    return {};
  }

 private:
  Status sync_drives() {
    for (const std::unique_ptr<enclosure::DriveFile>& drive : drives_) {
      RETURN_IF_ERROR(drive->sync());
    }
    return {};
  }

  PageRange get_slot_pages(MapNodeId id, uint32_t slot) const {
    return id.get_slot_pages(slot).intersect({0, divide_round_up(size_bytes_, page_bytes)});
  }

  bool has_replaced_page(PageRange pages) const {
    const uint64_t first_unit_index =
        data_.get_home_address(pages.first * page_bytes) / stripe_unit_bytes;
    const uint64_t last_unit_index =
        data_.get_home_address((pages.end - 1) * page_bytes) / stripe_unit_bytes;
    for (uint64_t index = first_unit_index; index <= last_unit_index; ++index) {
      if (replaced_drives_[index % drive_count]) {
        return true;
      }
    }
    return false;
  }

  Status update_stored_node(MapNodeId id) {
    ASSIGN_OR_RETURN(const std::optional<MapNode> node, read_node(id));
    if (node) {
      return update_node(id, *node);
    }
    // An owner rebuilds a blank root from its children.
    for (uint32_t slot = 0; id.is_root() && !get_slot_pages(id, slot).empty(); ++slot) {
      RETURN_IF_ERROR(update_stored_node(id.get_child(slot)));
    }
    return {};
  }

  Status update_node(MapNodeId id, MapNode node) {
    bool has_changed = false;
    for (uint32_t slot = 0; slot < map_fanout && !get_slot_pages(id, slot).empty(); ++slot) {
      const PageState state = node.get_state(slot);
      if (state == PageState::mixed) {
        RETURN_IF_ERROR(update_stored_node(id.get_child(slot)));
      } else if (get_lost_state(state) != state && has_replaced_page(get_slot_pages(id, slot))) {
        if (id.level > 0) {
          MapNode child{};
          child.reset_states(state);
          child.seal(checksum_seed_, id.get_child(slot), node.get_sequence());
          RETURN_IF_ERROR(update_node(id.get_child(slot), child));
        }
        has_changed |=
            node.set_state(slot, id.level > 0 ? PageState::mixed : get_lost_state(state));
      }
    }
    if (has_changed && id.level > 0) {
      RETURN_IF_ERROR(sync_drives());  // Children are durable before their parent.
    }
    return has_changed ? write_node(id, node, enclosure::Opcode::write) : Status();
  }

  std::bitset<drive_count> replaced_drives_;
};

// Returns the sectors with the copies of each map root's children. If they and the root are blank,
// an owner takes the map for one that was never written. So on a replacement drive they must be
// invalid instead.
StatusOr<std::vector<DriveRange>> list_root_child_sectors(const ReservationTable& table) {
  ASSIGN_OR_RETURN(const wire::ArrayConfig config, parse_system_volume(table));
  std::vector<DriveRange> sectors;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    const VolumeLayout metadata{.extents = list_extents(volume.metadata_extents())};
    const uint32_t last_slot = map_root.get_slot((volume.size_bytes() - 1) / page_bytes);
    for (uint32_t slot = 0; slot <= last_slot && !metadata.extents.empty(); ++slot) {
      for (uint32_t copy_index = 0; copy_index < map_copy_count; ++copy_index) {
        sectors.push_back(metadata.map_prefix(
            get_node_address(map_root.get_child(slot), copy_index), sector_bytes));
      }
    }
  }
  return sectors;
}

// Returns one sector of each drive for each volume with metadata. Ones in it show that
// record_replaced_drives has yet to handle the drive.
StatusOr<std::vector<DriveRange>> list_replacement_flag_sectors(const ReservationTable& table) {
  ASSIGN_OR_RETURN(const wire::ArrayConfig config, parse_system_volume(table));
  std::vector<DriveRange> sectors;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    const VolumeLayout metadata{.extents = list_extents(volume.metadata_extents())};
    for (uint32_t drive_index = 0; drive_index < drive_count && !metadata.extents.empty();
         ++drive_index) {
      sectors.push_back(
          metadata.map_prefix(get_replacement_flag_address(metadata, drive_index), sector_bytes));
    }
  }
  return sectors;
}

// Returns both header sectors of each journal segment. With ones in both, a replay knows that the
// segment is lost. With zeros, it would look unused.
StatusOr<std::vector<DriveRange>> list_segment_header_sectors(const ReservationTable& table) {
  ASSIGN_OR_RETURN(const wire::ArrayConfig config, parse_system_volume(table));
  std::vector<DriveRange> sectors;
  for (const Slot slot : all_slots) {
    const auto reservation = table.reservations.find(get_pool_half_id(slot));
    if (!config.has_journal_pool() || reservation == table.reservations.end()) {
      continue;
    }
    const JournalPoolLayout pool = get_journal_pool_layout(config);
    const VolumeLayout half{.extents = reservation->second.extents};
    for (uint32_t shard_index = 0; shard_index < pool.shard_count; ++shard_index) {
      for (uint32_t index = 0; index < pool.segments_per_shard; ++index) {
        const SegmentLocation location(pool, slot, shard_index, index);
        sectors.push_back(half.map_prefix(location.get_segment_address(0), sector_bytes));
        sectors.push_back(half.map_prefix(location.get_index_address(0), sector_bytes));
      }
    }
  }
  return sectors;
}

}  // namespace

StatusOr<std::vector<DriveRange>> list_invalid_sectors(const ReservationTable& table) {
  std::vector<DriveRange> invalid_sectors;
  for (const auto list_sectors :
       {list_root_child_sectors, list_replacement_flag_sectors, list_segment_header_sectors}) {
    ASSIGN_OR_RETURN(const std::vector<DriveRange> sectors, list_sectors(table));
    invalid_sectors.insert(invalid_sectors.end(), sectors.begin(), sectors.end());
  }
  return invalid_sectors;
}

Status record_replaced_drives(const ReservationTable& table,
                              std::span<const std::unique_ptr<enclosure::DriveFile>> drives) {
  ASSIGN_OR_RETURN(const wire::ArrayConfig config, parse_system_volume(table));
  for (const wire::VolumeConfig& volume : config.volumes()) {
    const auto reservation = table.reservations.find(volume.id());
    if (volume.metadata_extents().empty() || reservation == table.reservations.end()) {
      continue;
    }
    ASSIGN_OR_RETURN(const RecoveryRecord record,
                     decode_recovery_record(reservation->second.value));
    RETURN_IF_ERROR(LossRecorder(volume, drives).record_losses(record.has_home_map));
  }
  return {};
}

}  // namespace dyad::drive_repair
