#include "controller/store/journal_stream/record_locator.h"

#include <ranges>

#include "common/base/work_meter.h"

namespace dyad::journal_stream {

std::span<const RecordLocator::Copy> RecordLocator::find_copies(Lsn lsn) {
  if (index_version_ == segments_.get_index_version() && lsn >= first_lsn_ && lsn < end_lsn_) {
    return copies_;
  }
  copies_.clear();
  first_lsn_ = lsn;
  end_lsn_ = UINT64_MAX;
  index_version_ = segments_.get_index_version();
  for (const SegmentHandle& segment : std::views::reverse(segments_.get_segments())) {
    charge_work(record_visit_cost);
    const auto runs = segment->runs.find(volume_id_);
    if (runs == segment->runs.end()) {
      continue;
    }
    for (const RecordRun& run : std::views::reverse(runs->second)) {
      if (lsn < run.first_lsn) {
        end_lsn_ = std::min(end_lsn_, run.first_lsn);
      } else if (lsn < run.get_end_lsn()) {
        end_lsn_ = std::min(end_lsn_, run.get_end_lsn());
        copies_.push_back({segment, &run});
      }
    }
  }
  return copies_;
}

}  // namespace dyad::journal_stream
