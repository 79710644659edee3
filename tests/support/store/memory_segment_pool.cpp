#include "support/store/memory_segment_pool.h"

#include <numeric>

#include "common/base/check.h"

namespace dyad {

MemorySegmentPool::MemorySegmentPool(StoreContext& context, Segments& segments)
    : context_(context), segments_(segments) {
  for (auto& [id, segment] : segments_) {
    segment.is_open = false;
  }
}

Task<SegmentLayout> MemorySegmentPool::allocate_segment(StreamKind stream) {
  co_await context_.condition.sleep_for({});
  const StoreGeometry& geometry = context_.get_geometry();
  SegmentLayout layout{.id = static_cast<SegmentId>(segments_.size() + 1),
                       .generation = 1,
                       .data_width = static_cast<uint8_t>(geometry.data_width),
                       .parity_count = static_cast<uint8_t>(geometry.parity_count)};
  std::array<uint8_t, drive_count> drive_indexes{};
  std::iota(drive_indexes.begin(), drive_indexes.end(), 0);
  std::ranges::rotate(drive_indexes, drive_indexes.begin() + layout.id * 7 % drive_count);
  std::ranges::partition(drive_indexes,
                         [this](uint8_t index) { return !context_.drives.is_suspect(index); });
  for (uint32_t column = 0; column < layout.get_column_count(); ++column) {
    layout.units[column] = {.unit_index = layout.id, .drive_index = drive_indexes[column]};
  }
  segments_[layout.id] = {.layout = layout, .stream = stream};
  co_return layout;
}

void MemorySegmentPool::extend_segment(SegmentId id, const SegmentContents& contents) {
  Segment& segment = segments_.at(id);
  CHECK(segment.is_open);
  CHECK_GT(contents.row_count, segment.contents.row_count);
  segment.contents = contents;
}

void MemorySegmentPool::close_segment(SegmentId id) {
  CHECK(std::exchange(segments_.at(id).is_open, false));
}

void MemorySegmentPool::release_segment(SegmentId id) {
  Segment& segment = segments_.at(id);
  CHECK(!segment.is_open && !segment.is_released && segment.hold_count == 0);
  segment.is_released = true;
}

std::optional<SegmentLayout> MemorySegmentPool::find_layout(SegmentId id) const {
  const auto segment = segments_.find(id);
  return segment != segments_.end() ? std::optional(segment->second.layout) : std::nullopt;
}

}  // namespace dyad
