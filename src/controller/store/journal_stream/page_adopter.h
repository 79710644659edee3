// Gives one volume's journaled pages to destage, which maps them where they are.
//
// Invariants:
// - A page is adopted only from an aligned group whose completion this holder saw (S4). A group
//   that a scan finds may lack its parity.
// - The journal's section says that a segment has adopted pages before any map refers to one. So
//   every holder converts that segment instead of releasing it (S7).
#pragma once

#include "controller/store/journal_stream/record_locator.h"

namespace dyad::journal_stream {

class PageAdopter {
 public:
  PageAdopter(SegmentList& segments, VolumeId volume_id)
      : segments_(segments), locator_(segments, volume_id) {}

  // See JournalStream::create_adopter.
  std::optional<BlockPointer> adopt_page(const RecordDescriptor& descriptor);

 private:
  bool is_worth_adopting(const JournalSegment& segment, const SegmentLayout& layout) const;

  SegmentList& segments_;
  RecordLocator locator_;
};

}  // namespace dyad::journal_stream
