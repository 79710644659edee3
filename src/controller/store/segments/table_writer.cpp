#include "controller/store/segments/table_writer.h"

namespace dyad {
namespace {

// Every root carries about half of this. It is about 70 allocations or releases.
constexpr size_t max_unwritten_change_bytes = 8 * kib;
// It bounds the time of the callback that applies a step.
constexpr size_t max_step_page_count = 32;

}  // namespace

Task<> TableWriter::run_writes() {
  release_empty_segments();
  for (;;) {
    co_await context_.condition.wait_until([this] { return is_write_due(); });
    co_await write_pages(catalog_.list_changed_pages());
    co_await evacuate_segments();
    co_await collect_segments();
  }
}

uint32_t TableWriter::get_reserve_segment_count() const {
  const uint32_t last_page_index = get_entry_page_index(catalog_.get_totals().id_limit);
  const uint32_t page_count = last_page_index + 1 + last_page_index / directory_pointer_count + 1;
  const uint64_t growth_count = subtract_saturating(2 * get_max_segment_count(page_count),
                                                    catalog_.get_table_segment_count());
  return static_cast<uint32_t>(growth_count) + count_segments(page_count) + 1;
}

bool TableWriter::is_write_due() const {
  const size_t change_bytes = catalog_.get_change_bytes();
  return change_bytes > std::min(max_unwritten_change_bytes, max_section_bytes_ / 3) ||
         (change_bytes > 0 && !does_section_fit()) ||
         units_.get_drain_count() != evacuated_drain_count_;
}

uint32_t TableWriter::count_segments(uint64_t page_count) const {
  return static_cast<uint32_t>(divide_round_up(
      page_count,
      get_page_capacity(context_.get_geometry(), std::max(units_.get_degraded_data_width(), 1U))));
}

// Each segment enlarges every root, so a third of their pages are kept live, or as many as keep
// their entries within half of the section.
uint32_t TableWriter::get_max_segment_count(uint64_t page_count) const {
  return std::min(count_segments(3 * page_count),
                  static_cast<uint32_t>(max_section_bytes_ / 2 / sizeof(ChangedEntry)));
}

Task<> TableWriter::write_pages(std::vector<uint32_t> page_indexes) {
  for (std::span<const uint32_t> rest = page_indexes; !rest.empty();) {
    const size_t page_count = std::min(rest.size(), max_step_page_count);
    co_await catalog_.write_pages(stream_, rest.first(page_count));
    rest = rest.subspan(page_count);
    release_empty_segments();
  }
}

Task<> TableWriter::evacuate_segments() {
  evacuated_drain_count_ = units_.get_drain_count();
  if (units_.must_evacuate(catalog_.get_entry(stream_.get_open_segment_id()))) {
    stream_.end_segment();
    release_empty_segments();
  }
  for (const SegmentId id : catalog_.list_table_segments()) {
    if (units_.must_evacuate(catalog_.get_entry(id))) {
      co_await write_pages(catalog_.get_pages().list_pages_in_segment(id));
    }
  }
}

// One pass moves no more segments than it found in excess, because moving also fills segments.
Task<> TableWriter::collect_segments() {
  const TablePages& pages = catalog_.get_pages();
  const auto& page_counts = pages.get_segment_page_counts();
  const size_t max_segment_count = 1 + get_max_segment_count(pages.get_stored_page_count());
  for (size_t count = page_counts.size(); std::min(count, page_counts.size()) > max_segment_count;
       --count) {
    const auto victim = std::ranges::min_element(page_counts, {}, [this](const auto& segment) {
      return std::pair(segment.first == stream_.get_open_segment_id(), segment.second);
    });
    co_await write_pages(pages.list_pages_in_segment(victim->first));
  }
}

// No write is in flight, so every other segment is closed and its pages are counted.
void TableWriter::release_empty_segments() {
  for (const SegmentId id : catalog_.list_table_segments()) {
    if (id != stream_.get_open_segment_id() &&
        !catalog_.get_pages().get_segment_page_counts().contains(id)) {
      pool_.release_segment(id);
    }
  }
}

}  // namespace dyad
