// The checksum table has one entry for each page of a volume. It is never initialized: an entry is
// meaningful only while the allocation map says so.
//
// The first firmware of format level 3 has no digests, no seals and no second copy. It takes their
// bits for parts of the masks, which it covers by the checksum and otherwise ignores, and it clears
// them in each entry that it writes. Two invariants let the firmwares alternate:
//
// - The first copy alone is complete: no update takes effect before that copy has it.
// - A sealed copy has a placeholder for each missing digest. So a stored entry whose digest bits
//   are all 0 shows that the earlier firmware has written the first copy last.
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
  // the page index and the other fields. So an entry does not match at another address or in
  // another volume.
  uint32_t checksum;
  uint8_t unverified_sectors;  // A write of them may be in progress.
  // The digest, of 15 bits and never 0, is derived from the CRC-64 of the same data.
  uint8_t digest_low;
  uint8_t lost_sectors;
  uint8_t digest_high;  // On the drives, its top bit is one bit of the sector's seal.

  bool has_digest() const { return (digest_low | digest_high) != 0; }
  bool operator==(const PageEntry&) const = default;
};
static_assert(sizeof(PageEntry) == page_entry_bytes && WireStruct<PageEntry>);

struct TableSector {
  std::array<PageEntry, pages_per_stripe_unit> entries;

  PageEntry& get_entry(uint64_t entry_address) {
    return entries[entry_address % sector_bytes / page_entry_bytes];
  }
};

// A stored copy has a seal: 64 bits, one in each entry, with a sequence and a CRC32C.
using TableCopies = std::array<TableSector, table_copy_count>;

constexpr uint32_t get_next_table_sequence(uint32_t sequence) { return std::max(sequence + 1, 1U); }

struct TableVersion {
  TableSector sector{};   // Without its seal.
  uint32_t sequence = 0;  // It wraps around, and is 0 only if no copy has a valid seal.
};

// Computes and verifies the entries of one volume.
class PageChecksums {
 public:
  // `seed` is the CRC32C of the volume's UUID.
  explicit PageChecksums(uint32_t seed) : seed_(seed) {}

  // Returns the entry, with no masked sector, of a page whose CRC32C is `page_crc`.
  PageEntry make_entry(uint64_t page_index, Bytes page, uint32_t page_crc) const;
  // `page` may be empty if every sector is masked.
  PageEntry make_entry(uint64_t page_index, Bytes page, SectorMask unverified_sectors,
                       SectorMask lost_sectors) const;
  // Returns the entry of a page of zeros.
  PageEntry make_zero_entry(uint64_t page_index) const;
  // Returns the sectors that must not be served: all of them if `page` does not match `entry`.
  SectorMask find_lost_sectors(uint64_t page_index, Bytes page, PageEntry entry) const;

  // In these two, `address` is that of the sector's first copy.
  TableSector seal_sector(uint64_t address, TableVersion version) const;
  // Returns the newest intact copy, or else the first. An absent copy is blank. If earlier firmware
  // has written the first copy last, all its well-formed entries count, whatever the seals say.
  TableVersion merge_copies(uint64_t address, const TableCopies& copies) const;

 private:
  // Adds the digest of `page` to `entry`, and binds its checksum.
  PageEntry complete_entry(uint64_t page_index, Bytes page, PageEntry entry) const;
  uint64_t compute_seal(uint64_t address, const TableVersion& version) const;
  TableVersion unseal_sector(uint64_t address, const TableSector& stored) const;

  uint32_t seed_;
};

}  // namespace dyad
