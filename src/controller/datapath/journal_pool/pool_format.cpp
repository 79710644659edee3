#include "controller/datapath/journal_pool/pool_format.h"

#include "common/base/checksum.h"
#include "common/format/lsn_limit.h"
#include "common/format/volume_layout.h"
#include "controller/datapath/journal/commit_mark.h"

namespace dyad {
namespace {

enum class SectorType : uint32_t { segment_header = 1, group_header = 2, index_block = 3 };

struct ChecksumSeed {
  SectorType type;
  uint32_t offset = 0;
  uint64_t nonce = 0;
};

template <WireStruct Sector>
uint32_t compute_sector_checksum(const Sector& sector, const ChecksumSeed& seed) {
  return compute_crc32c(view_struct(sector).subspan(sizeof(sector.checksum)),
                        compute_crc32c(view_struct(seed)));
}

template <WireStruct Sector>
std::optional<Sector> parse_sector(Bytes input, const ChecksumSeed& seed) {
  const auto sector = take_struct<Sector>(input);
  return sector && sector->checksum == compute_sector_checksum(*sector, seed) ? sector
                                                                              : std::nullopt;
}

// A CRC is an affine bijection of any 32 consecutive input bits, so Gaussian elimination finds the
// nonce's low half. A row has a change of those bits, and in its high half that of the checksum.
template <WireStruct Sector>
uint64_t solve_nonce(Bytes input, SectorType type, uint32_t offset) {
  constexpr uint64_t high_half = uint64_t{1} << 32;
  const Sector sector = take_struct<Sector>(input).value_or(Sector());
  const uint32_t base_checksum = compute_sector_checksum(sector, {type, offset, high_half});
  std::array<uint64_t, 32> rows{};
  const auto reduce_row = [&](uint32_t checksum, uint64_t low_half) {
    uint64_t row = uint64_t{checksum ^ base_checksum} << 32 | low_half;
    for (const uint64_t pivot_row : rows) {
      row = std::min(row, row ^ pivot_row);
    }
    return row;
  };
  for (size_t bit_index = 0; bit_index < rows.size(); ++bit_index) {
    const uint64_t bit = uint64_t{1} << bit_index;
    rows[bit_index] =
        reduce_row(compute_sector_checksum(sector, {type, offset, high_half | bit}), bit);
  }
  return high_half | reduce_row(sector.checksum, 0);
}

bool is_valid_index_entry(const RecordDescriptor& descriptor, uint64_t data_offset,
                          uint32_t segment_bytes) {
  if (!descriptor.is_well_formed()) {
    return is_commit_mark(descriptor, descriptor.volume_id, descriptor.lsn) &&
           descriptor.lsn <= lsn_limit;
  }
  const uint32_t payload_bytes = descriptor.get_payload_bytes();
  return data_offset > sector_bytes && data_offset % sector_bytes == 0 &&
         data_offset + payload_bytes <= segment_bytes &&
         data_offset % stripe_unit_bytes + payload_bytes <= stripe_unit_bytes;
}

}  // namespace

uint32_t GroupHeader::get_group_bytes() const {
  uint32_t group_bytes = sector_bytes;
  for (const RecordDescriptor& descriptor : get_descriptors()) {
    group_bytes += descriptor.get_payload_bytes();
  }
  return group_bytes;
}

void update_checksum(SegmentHeader& header) {
  header.checksum = compute_sector_checksum(header, {SectorType::segment_header});
}

void update_checksum(GroupHeader& header, uint64_t nonce, uint32_t offset) {
  header.checksum = compute_sector_checksum(header, {SectorType::group_header, offset, nonce});
}

void update_checksum(IndexBlock& block, uint64_t nonce, uint32_t offset) {
  block.checksum = compute_sector_checksum(block, {SectorType::index_block, offset, nonce});
}

uint64_t derive_group_nonce(Bytes input, uint32_t offset) {
  return solve_nonce<GroupHeader>(input, SectorType::group_header, offset);
}

uint64_t derive_index_nonce(Bytes input, uint32_t offset) {
  return solve_nonce<IndexBlock>(input, SectorType::index_block, offset);
}

std::optional<SegmentHeader> parse_segment_header(Bytes input) {
  return parse_sector<SegmentHeader>(input, {SectorType::segment_header});
}

std::optional<GroupHeader> parse_group_header(Bytes input, uint64_t nonce, uint32_t offset) {
  const auto header = parse_sector<GroupHeader>(input, {SectorType::group_header, offset, nonce});
  if (!header || header->record_count == 0 ||
      header->record_count > GroupHeader::max_record_count ||
      !std::ranges::all_of(header->get_descriptors(), &RecordDescriptor::is_well_formed) ||
      header->get_group_bytes() > input.size()) {
    return std::nullopt;
  }
  return header;
}

std::optional<IndexBlock> parse_index_block(Bytes input, uint64_t nonce, uint32_t offset,
                                            uint32_t segment_bytes) {
  const auto block = parse_sector<IndexBlock>(input, {SectorType::index_block, offset, nonce});
  if (!block || block->entry_count > IndexBlock::max_entry_count) {
    return std::nullopt;
  }
  for (uint32_t index = 0; index < block->entry_count; ++index) {
    if (!is_valid_index_entry(block->descriptors[index], block->data_offsets[index],
                              segment_bytes)) {
      return std::nullopt;
    }
  }
  return block;
}

}  // namespace dyad
