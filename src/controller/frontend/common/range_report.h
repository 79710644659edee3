// The answer to IoOperation::report_ranges. It also crosses the mirror link.
#pragma once

#include <array>
#include <span>

#include "common/base/bytes.h"
#include "common/base/limits.h"

namespace dyad {

struct ReportedRange {
  uint64_t first_page_index = 0;
  uint64_t page_count : 63 = 0;
  // 0: the pages read as zeros, which only a report of changes lists. 1: they may have data.
  uint64_t has_data : 1 = 0;

  uint64_t get_end_page_index() const { return first_page_index + page_count; }
  bool operator==(const ReportedRange&) const = default;
};

constexpr uint32_t range_report_bytes = 16 * kib;

// One step of a query, with bounded work. The next step begins at `end_page_index`.
//
// Invariant: the ranges ascend, are disjoint, and end by `end_page_index`.
struct RangeReport {
  static constexpr size_t max_range_count = range_report_bytes / sizeof(ReportedRange) - 1;

  static RangeReport& create_in(std::byte* data) { return *new (data) RangeReport; }
  static const RangeReport& get_from(const std::byte* data) {
    return *std::launder(reinterpret_cast<const RangeReport*>(data));
  }

  std::span<const ReportedRange> get_ranges() const {
    return std::span(ranges).first(std::min<size_t>(range_count, max_range_count));
  }

  // Set `end_page_index` first. A range that does not fit lowers it, and later ones are ignored.
  void add_range(uint64_t first_index, uint64_t end_index, bool has_data) {
    end_index = std::min(end_index, end_page_index);
    if (first_index >= end_index) {
      return;
    }
    ReportedRange* last = range_count > 0 ? &ranges[range_count - 1] : nullptr;
    if (last != nullptr && last->get_end_page_index() == first_index &&
        (last->has_data != 0) == has_data) {
      last->page_count = end_index - last->first_page_index;
    } else if (range_count < max_range_count) {
      ranges[range_count++] = {first_index, end_index - first_index, has_data};
    } else {
      end_page_index = first_index;
    }
  }

  // For a report from the partner (safety rule 13), of a step that began at `first_page_index`.
  bool is_well_formed(uint64_t first_page_index) const {
    uint64_t next_index = first_page_index;
    for (const ReportedRange& range : get_ranges()) {
      if (range.first_page_index < next_index || range.first_page_index >= end_page_index ||
          range.page_count == 0 || range.page_count > end_page_index - range.first_page_index) {
        return false;
      }
      next_index = range.get_end_page_index();
    }
    return range_count <= max_range_count && first_page_index < end_page_index;
  }

  uint64_t end_page_index = 0;
  uint64_t range_count = 0;
  std::array<ReportedRange, max_range_count> ranges{};
};
static_assert(sizeof(RangeReport) == range_report_bytes && WireStruct<RangeReport>);

}  // namespace dyad
