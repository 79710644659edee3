#include "controller/datapath/volume/cached_ranges.h"

#include <numeric>

#include "controller/datapath/cache/log_cursor.h"

namespace dyad {
namespace {

// The cache's index is a hash table. So a step visits a whole short log, or probes each page.
constexpr size_t max_visited_record_count = 1024;
constexpr uint64_t max_probed_page_count = 4096;

// Returns the pages at which the state can change, ascending, with the step's first and its end.
std::vector<uint64_t> list_boundaries(VolumeLog& log, uint64_t first_page_index,
                                      const RangeReport& report) {
  std::vector<uint64_t> boundaries;
  if (log.get_record_count() > max_visited_record_count) {
    boundaries.resize(std::min(report.end_page_index - first_page_index, max_probed_page_count) +
                      1);
    std::iota(boundaries.begin(), boundaries.end(), first_page_index);
    return boundaries;
  }
  const auto add_range = [&](uint64_t first_index, uint64_t end_index) {
    for (const uint64_t page_index : {first_index, end_index}) {
      boundaries.push_back(std::clamp(page_index, first_page_index, report.end_page_index));
    }
  };
  add_range(first_page_index, report.end_page_index);
  for (const ReportedRange& range : report.get_ranges()) {
    add_range(range.first_page_index, range.get_end_page_index());
  }
  for (LogCursor cursor(log, 0); cursor.get_next() != nullptr; cursor.advance()) {
    const RecordDescriptor& descriptor = cursor.get_next()->descriptor;
    add_range(descriptor.page_index, descriptor.get_end_page_index());
  }
  std::ranges::sort(boundaries);
  boundaries.erase(std::unique(boundaries.begin(), boundaries.end()), boundaries.end());
  return boundaries;
}

}  // namespace

void apply_cached_ranges(VolumeLog& log, uint64_t first_page_index, RangeReport& report) {
  const std::vector<uint64_t> boundaries = list_boundaries(log, first_page_index, report);
  const std::vector stored_ranges(report.get_ranges().begin(), report.get_ranges().end());
  report.range_count = 0;
  report.end_page_index = boundaries.back();
  auto stored = stored_ranges.begin();
  for (size_t index = 0; index + 1 < boundaries.size(); ++index) {
    const uint64_t page_index = boundaries[index];
    while (stored != stored_ranges.end() && stored->get_end_page_index() <= page_index) {
      ++stored;
    }
    const bool is_stored = stored != stored_ranges.end() && stored->first_page_index <= page_index;
    if ((is_stored && !log.is_page_discarded(page_index)) ||
        std::ranges::count(log.find_latest_records(page_index), nullptr) < sectors_per_page) {
      report.add_range(page_index, boundaries[index + 1], /*has_data=*/true);
    }
  }
}

}  // namespace dyad
