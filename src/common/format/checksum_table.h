// The checksum table has one entry for each page of a volume. It is never initialized: an entry is
// meaningful only while the allocation map says so.
#pragma once

#include <array>

#include "common/format/metadata_layout.h"
#include "common/format/record.h"

namespace dyad {

constexpr SectorMask all_sectors = make_sector_mask(0, sectors_per_page);

using PageBuffer = std::array<std::byte, page_bytes>;

// Calls `visit(offset_bytes, length_bytes)` for each run of consecutive sectors in `sectors`.
template <typename Visitor>
void visit_sector_runs(SectorMask sectors, Visitor visit) {
  while (sectors != 0) {
    const uint32_t first_sector = std::countr_zero(sectors);
    const uint32_t sector_count = std::countr_one(sectors >> first_sector);
    visit(first_sector * sector_bytes, sector_count * sector_bytes);
    sectors &= ~make_sector_mask(first_sector, sector_count);
  }
}

struct PageEntry {
  // The CRC32C of the page with its masked sectors zeroed, XORed with that of the volume's UUID,
  // the page index and the masks. So an entry does not match at another address or in another
  // volume.
  uint32_t checksum;
  uint16_t unverified_sectors;  // A write of them may be in progress.
  uint16_t lost_sectors;

  bool operator==(const PageEntry&) const = default;
};
static_assert(sizeof(PageEntry) == page_entry_bytes && WireStruct<PageEntry>);

struct TableSector {
  std::array<PageEntry, pages_per_stripe_unit> entries;

  PageEntry& get_entry(uint64_t entry_address) {
    return entries[entry_address % sector_bytes / page_entry_bytes];
  }
};

// Computes and verifies the entries of one volume.
class PageChecksums {
 public:
  // `seed` is the CRC32C of the volume's UUID.
  explicit PageChecksums(uint32_t seed) : seed_(seed) {}

  // Returns the entry, with no masked sector, of a page whose CRC32C is `page_crc`.
  PageEntry make_entry(uint64_t page_index, uint32_t page_crc) const;
  // `page` may be empty if every sector is masked.
  PageEntry make_entry(uint64_t page_index, Bytes page, SectorMask unverified_sectors,
                       SectorMask lost_sectors) const;
  // Returns the sectors that must not be served: all of them if `page` does not match `entry`.
  SectorMask find_lost_sectors(uint64_t page_index, Bytes page, PageEntry entry) const;

 private:
  PageEntry bind_entry(uint64_t page_index, PageEntry entry) const;

  uint32_t seed_;
};

}  // namespace dyad
