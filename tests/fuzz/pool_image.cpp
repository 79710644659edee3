#include "fuzz/pool_image.h"

#include "controller/datapath/journal_pool/pool_assignment.h"
#include "controller/datapath/journal_pool/pool_format.h"

namespace dyad::fuzz {
namespace {

constexpr JournalPoolLayout pool_layout{
    .segment_bytes = 64 * kib, .segments_per_shard = 16, .shard_count = 1};
constexpr size_t max_segment_record_count = 12;

void write_segment(Input& input, ShardFixture& fixture, Slot slot, uint32_t segment_index,
                   std::span<const Record> records) {
  const VolumeLayout& half = fixture.assignment.journal_pool->halves[to_index(slot)].layout;
  const auto write_mutated = [&](uint64_t address, std::string data) {
    input.mutate_bytes(std::as_writable_bytes(std::span(data)));
    CHECK(fixture.enclosure.write(half.map_prefix(address, data.size()), view_bytes(data)).ok());
  };
  const SegmentLocation location(pool_layout, slot, 0, segment_index);
  const uint64_t nonce = segment_index + 1;
  for (const uint64_t address : {location.get_segment_address(0), location.get_index_address(0)}) {
    SegmentHeader header{.half_epoch = 1,
                         .sequence = input.mutate_number(nonce),
                         .nonce = input.mutate_number(nonce)};
    update_checksum(header);
    write_mutated(address, encode_message(header));
  }

  uint32_t indexed_group_count = input.take_index(max_segment_record_count);
  for (uint32_t offset = sector_bytes, index_offset = sector_bytes; !records.empty();
       index_offset += sector_bytes) {
    const uint32_t record_count = 1 + input.take_index(records.size());
    GroupHeader group{.record_count = input.mutate_number(record_count)};
    IndexBlock block{.entry_count = input.mutate_number(record_count)};
    const uint32_t group_offset = std::exchange(offset, offset + sector_bytes);
    for (uint32_t index = 0; index < record_count; ++index) {
      const std::string data = records[index].data.substr(0, page_bytes);
      group.descriptors[index] = input.mutate_struct(records[index].descriptor);
      block.descriptors[index] = input.mutate_struct(records[index].descriptor);
      block.data_offsets[index] = input.mutate_number(offset);
      write_mutated(location.get_segment_address(offset), data);
      offset += data.size();
    }
    records = records.subspan(record_count);
    update_checksum(group, nonce, group_offset);
    write_mutated(location.get_segment_address(group_offset), encode_message(group));
    if (indexed_group_count > 0) {
      --indexed_group_count;
      block.is_seal = records.empty() ? input.take_index(2) : 0;
      update_checksum(block, nonce, index_offset);
      write_mutated(location.get_index_address(index_offset), encode_message(block));
    }
  }
}

}  // namespace

void write_journal_pool(Input& input, ShardFixture& fixture, std::span<const Record> records) {
  PoolAssignment pool{.layout = pool_layout};
  for (const Slot slot : all_slots) {
    const Extent extent{(1 + to_index(slot)) * mib, pool_layout.get_extent_bytes()};
    pool.halves[to_index(slot)] = {
        .volume_id = get_pool_half_id(slot), .epoch = 2, .layout = {.extents = {extent}}};
    fixture.enclosure.store_reservation(get_pool_half_id(slot),
                                        {.epoch = 2,
                                         .holder_slot = slot,
                                         .holder_boot_id = slot == Slot::a ? shard_boot_id : 0,
                                         .extents = {extent}});
  }
  fixture.assignment.journal_pool = std::make_shared<PoolAssignment>(pool);
  for (uint32_t segment_index = 0; !records.empty(); ++segment_index) {
    CHECK_LT(segment_index, pool_layout.segments_per_shard);
    const size_t record_count = std::min(records.size(), max_segment_record_count);
    write_segment(input, fixture, input.choose_value({Slot::a, Slot::b}), segment_index,
                  records.first(record_count));
    records = records.subspan(record_count);
  }
}

}  // namespace dyad::fuzz
