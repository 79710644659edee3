#include "sim/array/journal_media.h"

#include "common/config/volume_edits.h"
#include "common/format/journal_pool_layout.h"
#include "controller/datapath/journal/ring_format.h"
#include "controller/datapath/journal_pool/pool_format.h"

namespace dyad::sim {
namespace {

class JournalSectorFinder {
 public:
  explicit JournalSectorFinder(SimulatedArray& array) : array_(array) {}

  std::vector<JournalSector> find_sectors() {
    const wire::ArrayConfig config = array_.get_stored_config();
    for (const wire::VolumeConfig& volume : config.volumes()) {
      const RecoveryRecord record = get_recovery_record(array_, volume.id());
      if (record.has_journal()) {
        first_lsns_[volume.id()] =
            std::max(record.journal_start_lsn, array_.get_reservation(volume.id()).marker + 1);
      }
      if (record.has_journal() && !record.uses_journal_pool) {
        search_ring(volume);
      }
    }
    for (const Slot slot : all_slots) {
      if (config.has_journal_pool()) {
        search_half(get_journal_pool_layout(config), slot);
      }
    }
    return std::move(sectors_);
  }

 private:
  std::vector<std::byte> read_bytes(uint64_t address, uint64_t length_bytes) {
    std::vector<std::byte> bytes(length_bytes);
    array_.get_enclosure().get_media().drives.read_range(layout_.map_prefix(address, length_bytes),
                                                         bytes);
    return bytes;
  }

  void add_sector(JournalSector::Kind kind, uint64_t address, const RecordDescriptor& descriptor) {
    const auto first_lsn = first_lsns_.find(descriptor.volume_id);
    if (first_lsn != first_lsns_.end() && descriptor.lsn >= first_lsn->second &&
        descriptor.is_well_formed() &&
        (kind != JournalSector::data || descriptor.get_payload_bytes() > 0)) {
      sectors_.push_back(
          {kind, layout_.map_prefix(address, sector_bytes), descriptor.volume_id, descriptor.lsn});
    }
  }

  void search_ring(const wire::VolumeConfig& volume) {
    layout_ = {.journal_record_capacity = volume.journal_record_capacity(),
               .extents = array_.get_reservation(volume.id()).extents};
    for (Lsn lsn = first_lsns_.at(volume.id());; ++lsn) {
      const uint64_t address =
          layout_.get_descriptor_address(round_down(lsn, descriptors_per_sector));
      DescriptorSector sector;
      std::memcpy(sector.data(), read_bytes(address, sector_bytes).data(), sector_bytes);
      const RecordDescriptor& descriptor = sector[lsn % descriptors_per_sector];
      if (descriptor.lsn != lsn || !descriptor.is_well_formed()) {
        return;
      }
      add_sector(JournalSector::descriptor, address, descriptor);
      add_sector(JournalSector::data, layout_.get_journal_page_address(lsn), descriptor);
    }
  }

  void search_half(const JournalPoolLayout& pool, Slot slot) {
    layout_ = {.extents = array_.get_reservation(get_pool_half_id(slot)).extents};
    for (uint32_t shard_index = 0; shard_index < pool.shard_count; ++shard_index) {
      for (uint32_t index = 0; index < pool.segments_per_shard; ++index) {
        const SegmentLocation location(pool, slot, shard_index, index);
        const auto header =
            parse_segment_header(read_bytes(location.get_segment_address(0), sector_bytes));
        if (header && header->nonce != 0) {
          search_groups(pool, location, header->nonce);
          search_index(pool, location, header->nonce);
        }
      }
    }
  }

  void search_groups(const JournalPoolLayout& pool, const SegmentLocation& location,
                     uint64_t nonce) {
    std::vector<std::byte> chunk;
    for (uint32_t offset = 0; offset < pool.segment_bytes; offset += sector_bytes) {
      const uint64_t address = location.get_segment_address(offset);
      const uint32_t chunk_offset = offset % pool.get_chunk_bytes();
      if (chunk_offset == 0) {
        chunk = read_bytes(address, pool.get_chunk_bytes());
      }
      const auto group = parse_group_header(Bytes(chunk).subspan(chunk_offset), nonce, offset)
                             .value_or(GroupHeader());
      for (uint64_t data_address = address + sector_bytes;
           const RecordDescriptor& descriptor : group.get_descriptors()) {
        add_sector(JournalSector::segment_header, location.get_segment_address(0), descriptor);
        add_sector(JournalSector::segment_header, location.get_index_address(0), descriptor);
        add_sector(JournalSector::descriptor, address, descriptor);
        add_sector(JournalSector::data, data_address, descriptor);
        data_address += descriptor.get_payload_bytes();
      }
    }
  }

  void search_index(const JournalPoolLayout& pool, const SegmentLocation& location,
                    uint64_t nonce) {
    for (uint32_t offset = sector_bytes; offset < pool.get_index_bytes(); offset += sector_bytes) {
      const uint64_t address = location.get_index_address(offset);
      const auto block =
          parse_index_block(read_bytes(address, sector_bytes), nonce, offset, pool.segment_bytes);
      if (!block) {
        return;
      }
      for (const RecordDescriptor& descriptor :
           std::span(block->descriptors).first(block->entry_count)) {
        add_sector(JournalSector::index_entry, address, descriptor);
      }
    }
  }

  SimulatedArray& array_;
  std::map<VolumeId, Lsn> first_lsns_;  // Of the volumes that have a journal.
  VolumeLayout layout_;                 // Of the ring or half that is being searched.
  std::vector<JournalSector> sectors_;
};

}  // namespace

RecoveryRecord get_recovery_record(const SimulatedArray& array, VolumeId volume_id) {
  return decode_recovery_record(array.get_reservation(volume_id).value).value();
}

std::vector<JournalSector> list_journal_sectors(SimulatedArray& array) {
  return JournalSectorFinder(array).find_sectors();
}

void damage_sector(SimulatedArray& array, const JournalSector& sector, SectorDamage damage) {
  constexpr std::array kind_names{"descriptor", "data", "index entry", "segment header"};
  constexpr std::array damage_names{"bit_flip", "zeros", "random_bytes"};
  array.get_simulation().record_fault("damage the journal's {} of volume {} at lsn={}: {}",
                                      kind_names.at(sector.kind), sector.volume_id, sector.lsn,
                                      damage_names.at(static_cast<size_t>(damage)));
  SimulatedDrives& drives = array.get_enclosure().get_media().drives;
  Random& random = array.get_simulation().get_random();
  if (damage == SectorDamage::bit_flip) {
    drives.corrupt_range(sector.range, random);
    return;
  }
  std::array<std::byte, sector_bytes> contents{};
  if (damage == SectorDamage::random_bytes) {
    random.fill_bytes(contents);
  }
  drives.write_range(sector.range, contents);
  drives.sync_range(sector.range);
}

}  // namespace dyad::sim
