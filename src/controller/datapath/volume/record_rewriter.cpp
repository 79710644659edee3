#include "controller/datapath/volume/record_rewriter.h"

#include "common/format/checksum_table.h"
#include "controller/datapath/volume/record_builder.h"

namespace dyad {

bool RecordRewriter::has_unjournaled_record() const {
  const CachedRecord* record = cursor_.get_next();
  return record != nullptr && record->descriptor.lsn < assignment_.record.journal_start_lsn &&
         record->descriptor.lsn <= log_.get_commit_lsn();
}

bool RecordRewriter::rewrite_next_record() {
  CachedRecord& record = *cursor_.get_next();
  const RecordDescriptor descriptor = record.descriptor;
  const auto latest_records = log_.find_latest_records(descriptor.page_index);
  SectorMask live_sectors = 0;
  for (uint32_t sector = 0; sector < sectors_per_page; ++sector) {
    live_sectors |= latest_records[sector] == &record ? make_sector_mask(sector, 1) : 0;
  }
  PageBuffer page;
  // The copy must not overwrite a later write.
  if (live_sectors != 0 &&
      ((live_sectors & find_uncommitted_sectors(descriptor.page_index)) != 0 ||
       !log_.copy_verified_sectors(
           record, 0, {&page[descriptor.get_data_offset()], descriptor.get_data_bytes()}))) {
    return false;
  }
  cursor_.advance();
  visit_sector_runs(live_sectors, [&](size_t offset, size_t length_bytes) {
    IoRequest request;
    request.operation = IoOperation::write;
    request.volume_id = descriptor.volume_id;
    request.offset_bytes = descriptor.page_index * page_bytes + offset;
    request.length_bytes = length_bytes;
    request.data = &page[offset];
    append_records(log_, assignment_.target.epoch, request, length_bytes,
                   assignment_.policy.allows_pattern_records());
  });
  return true;
}

SectorMask RecordRewriter::find_uncommitted_sectors(uint64_t page_index) const {
  SectorMask sectors = 0;
  for (LogCursor cursor(log_, log_.get_last_lsn());
       cursor.get_previous() != nullptr &&
       cursor.get_previous()->descriptor.lsn > log_.get_commit_lsn();
       cursor.retreat()) {
    const RecordDescriptor& descriptor = cursor.get_previous()->descriptor;
    if (PageRange{descriptor.page_index, descriptor.get_end_page_index()}.contains(page_index)) {
      sectors |= descriptor.has_sectors()
                     ? make_sector_mask(descriptor.first_sector, descriptor.sector_count)
                     : all_sectors;
    }
  }
  return sectors;
}

}  // namespace dyad
