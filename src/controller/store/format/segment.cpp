#include "controller/store/format/segment.h"

namespace dyad {

bool SegmentLayout::is_well_formed() const {
  bool are_drives_valid = true;
  for (const AllocationUnit& unit : units) {
    are_drives_valid &= unit.drive_index < drive_count;
  }
  return id != 0 && id <= max_segment_id && data_width >= 1 && data_width <= max_data_width &&
         (parity_count == 0 || parity_count == max_parity_count) && are_drives_valid;
}

}  // namespace dyad
