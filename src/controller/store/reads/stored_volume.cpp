#include "controller/store/reads/stored_volume.h"

#include "common/base/work_meter.h"
#include "common/format/checksum_table.h"

namespace dyad {

SectorMask decode_stored_page(StoredVolume& volume, uint64_t page_index, const BlockLookup& lookup,
                              const PageRead* read, MutableBytes page) {
  if (read != nullptr && !read->is_lost) {
    volume.cipher.decrypt(page_index * page_bytes, read->destination, page);
    return lookup.value.lost_sectors;
  }
  std::ranges::fill(page, std::byte{});
  charge_work(page_copy_cost);
  return lookup.state == BlockState::unmapped ? 0 : all_sectors;
}

}  // namespace dyad
