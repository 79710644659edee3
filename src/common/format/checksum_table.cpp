#include "common/format/checksum_table.h"

#include "common/base/checksum.h"
#include "common/base/crc64.h"

namespace dyad {
namespace {

// A sealed copy has this value in place of a missing digest.
constexpr uint32_t placeholder_digest = (1U << 15) - 1;
constexpr uint32_t max_page_digest = placeholder_digest - 1;
constexpr uint8_t seal_bit = 0x80;  // Of digest_high.

uint32_t compute_binding_crc(uint64_t page_index, PageEntry entry, uint32_t seed) {
  const std::array<uint64_t, 2> binding{page_index, std::bit_cast<uint64_t>(entry) >> 32};
  return compute_crc32c(view_struct(binding), seed);
}

// A CRC is affine, so the change of the checksum depends on neither the page nor its address.
PageEntry replace_digest(PageEntry entry, uint8_t digest_low, uint8_t digest_high) {
  PageEntry result = entry;
  result.digest_low = digest_low;
  result.digest_high = digest_high;
  result.checksum ^= compute_binding_crc(0, entry, 0) ^ compute_binding_crc(0, result, 0);
  return result;
}

void toggle_seal_bits(TableSector& sector, uint64_t seal) {
  static const auto difference = std::bit_cast<uint64_t>(replace_digest({}, 0, seal_bit));
  for (PageEntry& entry : sector.entries) {
    entry = std::bit_cast<PageEntry>(std::bit_cast<uint64_t>(entry) ^ (seal & 1) * difference);
    seal >>= 1;
  }
}

// Exchanges 0 and placeholder_digest in each entry that has `digest`, one of the two, and is not
// blank. The entries have no seal bits.
void toggle_placeholders(TableSector& sector, uint32_t digest) {
  static const auto difference = std::bit_cast<uint64_t>(
      replace_digest({}, placeholder_digest & 0xff, placeholder_digest >> 8));
  for (PageEntry& entry : sector.entries) {
    if ((uint32_t{entry.digest_high} << 8 | entry.digest_low) == digest && entry != PageEntry{}) {
      entry = std::bit_cast<PageEntry>(std::bit_cast<uint64_t>(entry) ^ difference);
    }
  }
}

// No firmware writes a blank entry or overlapping masks, and most damaged entries have one of them.
bool is_well_formed(PageEntry entry) {
  return entry != PageEntry{} && (entry.unverified_sectors & entry.lost_sectors) == 0;
}

bool has_legacy_entry(const TableSector& stored) {
  return std::ranges::any_of(
      stored.entries, [](PageEntry entry) { return !entry.has_digest() && is_well_formed(entry); });
}

}  // namespace

PageEntry PageChecksums::make_entry(uint64_t page_index, Bytes page, uint32_t page_crc) const {
  return complete_entry(page_index, page, {.checksum = page_crc});
}

PageEntry PageChecksums::make_entry(uint64_t page_index, Bytes page, SectorMask unverified_sectors,
                                    SectorMask lost_sectors) const {
  const SectorMask masked_sectors = unverified_sectors | lost_sectors;
  if (masked_sectors == 0) {
    return make_entry(page_index, page, compute_crc32c(page));
  }
  PageBuffer masked_page{};
  visit_sector_runs(all_sectors & ~masked_sectors, [&](size_t offset, size_t length_bytes) {
    std::memcpy(&masked_page[offset], &page[offset], length_bytes);
  });
  return complete_entry(page_index, masked_page,
                        {.checksum = compute_crc32c(masked_page),
                         .unverified_sectors = static_cast<uint8_t>(unverified_sectors),
                         .lost_sectors = static_cast<uint8_t>(lost_sectors)});
}

PageEntry PageChecksums::make_zero_entry(uint64_t page_index) const {
  static constexpr PageBuffer zeros{};
  return make_entry(page_index, zeros, 0, 0);
}

SectorMask PageChecksums::find_lost_sectors(uint64_t page_index, Bytes page,
                                            PageEntry entry) const {
  const PageEntry expected =
      make_entry(page_index, page, entry.unverified_sectors, entry.lost_sectors);
  const bool is_match = entry == (entry.has_digest() ? expected : replace_digest(expected, 0, 0));
  return is_match ? entry.lost_sectors : all_sectors;
}

TableSector PageChecksums::seal_sector(uint64_t address, TableVersion version) const {
  toggle_placeholders(version.sector, 0);
  toggle_seal_bits(version.sector, compute_seal(address, version));
  return version.sector;
}

TableVersion PageChecksums::merge_copies(uint64_t address, const TableCopies& copies) const {
  const TableVersion first = unseal_sector(address, copies[0]);
  TableVersion second = unseal_sector(address, copies[1]);
  if (second.sequence == 0 ||
      (first.sequence != 0 && static_cast<int32_t>(first.sequence - second.sequence) >= 0)) {
    return first;
  }
  if (has_legacy_entry(copies[0])) {
    std::ranges::transform(first.sector.entries, second.sector.entries,
                           second.sector.entries.begin(), [](PageEntry entry, PageEntry fallback) {
                             return is_well_formed(entry) ? entry : fallback;
                           });
  }
  return second;
}

PageEntry PageChecksums::complete_entry(uint64_t page_index, Bytes page, PageEntry entry) const {
  const uint64_t digest = compute_crc64(page) % max_page_digest + 1;
  entry.digest_low = static_cast<uint8_t>(digest);
  entry.digest_high = static_cast<uint8_t>(digest >> 8);
  entry.checksum ^= compute_binding_crc(page_index, entry, seed_);
  return entry;
}

uint64_t PageChecksums::compute_seal(uint64_t address, const TableVersion& version) const {
  const std::array<uint64_t, 2> binding{address, version.sequence};
  return uint64_t{version.sequence} << 32 |
         compute_crc32c(view_struct(version.sector), compute_crc32c(view_struct(binding), seed_));
}

TableVersion PageChecksums::unseal_sector(uint64_t address, const TableSector& stored) const {
  uint64_t seal = 0;
  for (size_t index = 0; index < pages_per_stripe_unit; ++index) {
    seal |= (stored.entries[index].digest_high & seal_bit) != 0 ? uint64_t{1} << index : 0;
  }
  TableVersion version{.sector = stored, .sequence = static_cast<uint32_t>(seal >> 32)};
  toggle_seal_bits(version.sector, seal);
  version.sequence = compute_seal(address, version) == seal ? version.sequence : 0;
  toggle_placeholders(version.sector, placeholder_digest);
  return version;
}

}  // namespace dyad
