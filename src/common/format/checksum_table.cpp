#include "common/format/checksum_table.h"

#include "common/base/checksum.h"

namespace dyad {
namespace {

uint32_t compute_masked_crc(Bytes page, SectorMask masked_sectors) {
  if (masked_sectors == 0) {
    return compute_crc32c(page);
  }
  PageBuffer masked_page{};
  visit_sector_runs(all_sectors & ~masked_sectors, [&](size_t offset, size_t length_bytes) {
    std::memcpy(&masked_page[offset], &page[offset], length_bytes);
  });
  return compute_crc32c(masked_page);
}

}  // namespace

PageEntry PageChecksums::make_entry(uint64_t page_index, uint32_t page_crc) const {
  return bind_entry(page_index, {.checksum = page_crc});
}

PageEntry PageChecksums::make_entry(uint64_t page_index, Bytes page, SectorMask unverified_sectors,
                                    SectorMask lost_sectors) const {
  return bind_entry(page_index,
                    {.checksum = compute_masked_crc(page, unverified_sectors | lost_sectors),
                     .unverified_sectors = static_cast<uint16_t>(unverified_sectors),
                     .lost_sectors = static_cast<uint16_t>(lost_sectors)});
}

SectorMask PageChecksums::find_lost_sectors(uint64_t page_index, Bytes page,
                                            PageEntry entry) const {
  const bool is_match =
      entry == make_entry(page_index, page, entry.unverified_sectors, entry.lost_sectors);
  return is_match ? entry.lost_sectors & all_sectors : all_sectors;
}

PageEntry PageChecksums::bind_entry(uint64_t page_index, PageEntry entry) const {
  const std::array<uint64_t, 2> binding{
      page_index, uint64_t{entry.lost_sectors} << 16 | entry.unverified_sectors};
  entry.checksum ^= compute_crc32c(view_struct(binding), seed_);
  return entry;
}

}  // namespace dyad
