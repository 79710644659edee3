#include "controller/store/map_format/map_page.h"

#include "controller/store/map_format/leaf_filter.h"

namespace dyad {
namespace {

// Returns the number of leading indexes below `count` for which `predicate` holds. It has no branch
// that depends on the data.
size_t count_leading(size_t count, auto predicate) {
  size_t base = 0;
  for (; count > 1; count -= count / 2) {
    base += predicate(base + count / 2 - 1) ? count / 2 : 0;
  }
  return base + (count == 1 && predicate(base) ? 1 : 0);
}

bool is_within(MapInterval interval, VersionId version_id, const MapPageHeader& header) {
  return interval.is_well_formed() && header.interval.contains(interval.first) &&
         header.interval.contains(interval.last) && version_id <= header.max_version_id;
}

}  // namespace

bool MapPage::is_well_formed() const {
  return header.format == map_page_format && header.interval.is_well_formed() &&
         (header.continuation_count == 0) == header.continuation.is_null() &&
         (header.height > 0 ? is_well_formed_index() : is_well_formed_leaf());
}

bool MapPage::is_well_formed_index() const {
  if (header.entry_count == 0 || get_child_offset(header.entry_count) > page_bytes ||
      header.continuation_count != 0 || header.height > max_tree_height) {
    return false;
  }
  MapPosition next_position = 0;
  for (size_t index = 0; index < header.entry_count; ++index) {
    const ChildReference child = get_child(index);
    if (child.is_null() || child.height != header.height - 1 || child.leaf_count == 0 ||
        !is_within(child.interval, child.max_version_id, header) ||
        child.interval.first < next_position ||
        child.filter_offset_bytes + child.filter_block_count * filter_block_bytes > page_bytes) {
      return false;
    }
    next_position = child.interval.last + 1;
  }
  return get_child(0).interval.first == header.interval.first;
}

bool MapPage::is_well_formed_leaf() const {
  if (header.position_bytes > sizeof(MapPosition) || header.version_bytes > sizeof(VersionId) ||
      (header.attribute_bytes != 0 && header.attribute_bytes != sizeof(EntryAttributes)) ||
      header.get_ranges_offset() + header.range_count * sizeof(MapRange) > page_bytes) {
    return false;
  }
  std::pair<MapPosition, VersionId> previous_order;
  for (size_t index = 0; index < header.entry_count; ++index) {
    const MapEntry entry = get_entry(index);
    if (entry.version_id == all_versions || entry.get_order() <= previous_order ||
        !is_within({entry.position, entry.position}, entry.version_id, header)) {
      return false;
    }
    previous_order = entry.get_order();
  }
  for (size_t index = 0; index < header.range_count; ++index) {
    const MapRange range = get_range(index);
    if (range.kind < RangeKind::discard || range.kind > RangeKind::sweep ||
        !is_within(range.interval, range.version_id, header) ||
        (index > 0 && range.get_order() <= get_range(index - 1).get_order())) {
      return false;
    }
  }
  return true;
}

Bytes MapPage::get_filter(const ChildReference& child) const {
  return view_struct(*this).subspan(child.filter_offset_bytes,
                                    child.filter_block_count * filter_block_bytes);
}

size_t MapPage::find_child(MapPosition position) const {
  return count_leading(header.entry_count,
                       [&](size_t index) { return get_child(index).interval.last < position; });
}

MapEntry MapPage::get_entry(size_t index) const {
  const uint64_t version_distance =
      load_number(header.get_versions_offset(), index, header.version_bytes);
  return {get_entry_position(index),
          load<BlockPointer>(header.get_pointers_offset() + index * sizeof(BlockPointer)),
          static_cast<VersionId>(header.max_version_id - version_distance),
          header.attribute_bytes == 0 ? EntryAttributes{}
                                      : load<EntryAttributes>(header.get_attributes_offset() +
                                                              index * sizeof(EntryAttributes))};
}

size_t MapPage::find_entry(MapPosition position) const {
  return count_leading(header.entry_count,
                       [&](size_t index) { return get_entry_position(index) < position; });
}

ChildReference MapPage::get_continuation() const {
  if (header.continuation_count == 0) {
    return {};
  }
  return {.pointer = header.continuation,
          .interval = header.interval,
          .max_version_id = header.max_version_id,
          .continuation_count = static_cast<uint16_t>(header.continuation_count - 1)};
}

bool MapPage::append_records(MapSlice& slice) const {
  if (header.entry_count > 0 && !slice.entries.empty() &&
      get_entry(0).get_order() <= slice.entries.back().get_order()) {
    return false;
  }
  slice.entries.reserve(slice.entries.size() + header.entry_count);
  for (size_t index = 0; index < header.entry_count; ++index) {
    slice.entries.push_back(get_entry(index));
  }
  for (size_t index = 0; index < header.range_count; ++index) {
    slice.ranges.push_back(get_range(index));
  }
  return true;
}

}  // namespace dyad
