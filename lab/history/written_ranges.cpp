#include "lab/history/written_ranges.h"

#include <algorithm>

namespace dyad::history {
namespace {

void merge_intervals(std::vector<SectorInterval>& intervals) {
  std::ranges::sort(intervals, {}, &SectorInterval::begin);
  size_t merged_count = 0;
  for (const SectorInterval interval : intervals) {
    if (merged_count > 0 && interval.begin <= intervals[merged_count - 1].end) {
      intervals[merged_count - 1].end = std::max(intervals[merged_count - 1].end, interval.end);
    } else {
      intervals[merged_count++] = interval;
    }
  }
  intervals.resize(merged_count);
}

void add_interval(std::vector<SectorInterval>& intervals, SectorInterval interval) {
  if (intervals.size() == intervals.capacity()) {
    merge_intervals(intervals);
    intervals.reserve(2 * intervals.size());
  }
  intervals.push_back(interval);
}

}  // namespace

StatusOr<WrittenVolumes> collect_written_ranges(HistorySources sources) {
  WrittenVolumes volumes;
  for (const HistorySource* source : sources) {
    std::vector<WrittenVolume*> volumes_by_index;
    for (const VolumeIdentity& identity : source->get_header().volumes) {
      volumes_by_index.emplace_back(&volumes[identity.key])->name = identity.name;
    }
    RETURN_IF_ERROR(source->read_operations([&](const Operation& operation) {
      if (operation.type == OperationType::write) {
        add_interval(volumes_by_index.at(operation.volume_index)->intervals,
                     {operation.first_sector, operation.first_sector + operation.sector_count});
      }
    }));
  }
  for (auto& [key, volume] : volumes) {
    merge_intervals(volume.intervals);
  }
  return volumes;
}

}  // namespace dyad::history
