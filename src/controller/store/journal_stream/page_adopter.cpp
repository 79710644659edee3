#include "controller/store/journal_stream/page_adopter.h"

#include "common/base/check.h"
#include "controller/store/stripe/unit_state.h"

namespace dyad::journal_stream {

std::optional<BlockPointer> PageAdopter::adopt_page(const RecordDescriptor& descriptor) {
  for (const RecordLocator::Copy& copy : locator_.find_copies(descriptor.lsn)) {
    const IndexedRecord& record = copy.get_record(descriptor.lsn);
    if (!record.is_adoptable || copy.run->epoch != descriptor.epoch) {
      continue;
    }
    CHECK_EQ(uint64_t{record.stored.page_index}, descriptor.page_index);
    JournalSegment& segment = *copy.segment.lock();
    const SegmentLayout layout = segments_.pool.find_layout(segment.stored.id).value();
    if (!is_worth_adopting(segment, layout)) {
      continue;
    }
    if (std::exchange(segment.stored.has_adopted_pages, 1) == 0) {
      segments_.publish_section();
    }
    return BlockPointer{get_aligned_page_address(layout, segment.locations[record.location_index],
                                                 record.stored.payload_offset),
                        record.stored.checksum};
  }
  return std::nullopt;
}

// A page in a degraded segment is written again, which restores its protection sooner.
bool PageAdopter::is_worth_adopting(const JournalSegment& segment,
                                    const SegmentLayout& layout) const {
  if (find_missing_columns(segments_.context, layout).any()) {
    return false;
  }
  const uint64_t used_bytes =
      uint64_t{segment.locations.back().get_end_offset_bytes()} * layout.data_width;
  return segment.stored.has_adopted_pages != 0 ||
         segments_.adoption_policy.is_worth_adopting(segment.adoptable_page_count, used_bytes);
}

}  // namespace dyad::journal_stream
