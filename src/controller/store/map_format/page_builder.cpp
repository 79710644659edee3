#include "controller/store/map_format/page_builder.h"

#include "common/base/check.h"
#include "controller/store/map_format/leaf_filter.h"

namespace dyad {
namespace {

uint8_t count_number_bytes(uint64_t value) { return (std::bit_width(value) + 7) / 8; }

uint32_t add_saturating(uint32_t value, uint64_t amount) {
  return static_cast<uint32_t>(std::min<uint64_t>(value + amount, UINT32_MAX));
}

// What decides the size of a leaf.
struct LeafShape {
  MapInterval interval;
  MapPosition last_entry_position = 0;
  size_t entry_count = 0;
  size_t range_count = 0;
  VersionId min_version_id = UINT32_MAX;  // Of the entries.
  VersionId max_version_id = 0;
  bool has_attributes = false;

  void add(const MapEntry& entry) {
    ++entry_count;
    last_entry_position = entry.position;
    min_version_id = std::min(min_version_id, entry.version_id);
    max_version_id = std::max(max_version_id, entry.version_id);
    has_attributes |= entry.attributes != EntryAttributes{};
  }
  void add(const MapRange& range) {
    ++range_count;
    max_version_id = std::max(max_version_id, range.version_id);
  }
  MapPageHeader make_header() const {
    MapPageHeader header{.max_version_id = max_version_id, .interval = interval};
    if (entry_count > 0) {
      header.position_bytes = count_number_bytes(last_entry_position - interval.first);
      header.version_bytes = count_number_bytes(max_version_id - min_version_id);
      header.attribute_bytes = has_attributes ? sizeof(EntryAttributes) : 0;
    }
    return header;
  }
  size_t get_record_count() const { return entry_count + range_count; }
  bool fits_page() const {
    return get_record_count() * sizeof(MapEntry) <= map_payload_bytes ||
           entry_count * make_header().get_entry_bytes() + range_count * sizeof(MapRange) <=
               map_payload_bytes;
  }
};

// Takes leaves from the front of a slice.
class LeafCutter {
 public:
  explicit LeafCutter(const MapSlice& slice) : entries_(slice.entries), ranges_(slice.ranges) {
    std::ranges::sort(ranges_, {}, [](const MapRange& range) { return range.interval.first; });
  }

  bool is_at_end() const { return get_next_position() == UINT64_MAX; }

  LeafPlan take_leaf(size_t max_record_count) {
    const size_t carried_count = carried_ranges_.size();
    LeafShape shape{.interval = {carried_count > 0 ? carried_ranges_.front().interval.first
                                                   : get_next_position()}};
    for (const MapRange& range : carried_ranges_) {
      shape.add(range);
    }
    const size_t first_entry_index = entry_index_;
    const size_t first_range_index = range_index_;
    while (!is_at_end()) {
      const auto indexes = std::pair(entry_index_, range_index_);
      // A leaf takes at least as many records as it repeats, which bounds the repetition.
      const bool may_cut = shape.get_record_count() >= std::max<size_t>(2 * carried_count, 1);
      take_position(shape);
      if (may_cut &&
          (shape.get_record_count() - carried_count > max_record_count || !shape.fits_page())) {
        std::tie(entry_index_, range_index_) = indexes;
        break;
      }
    }
    LeafPlan plan{{shape.interval.first, shape.interval.first},
                  entries_.subspan(first_entry_index, entry_index_ - first_entry_index),
                  std::exchange(carried_ranges_, {})};
    const auto new_ranges = std::span(ranges_).first(range_index_).subspan(first_range_index);
    plan.ranges.insert(plan.ranges.end(), new_ranges.begin(), new_ranges.end());
    cut_ranges(plan);
    return plan;
  }

 private:
  MapPosition get_next_position() const {
    return std::min(
        entry_index_ < entries_.size() ? entries_[entry_index_].position : UINT64_MAX,
        range_index_ < ranges_.size() ? ranges_[range_index_].interval.first : UINT64_MAX);
  }

  void take_position(LeafShape& shape) {
    const MapPosition position = get_next_position();
    while (entry_index_ < entries_.size() && entries_[entry_index_].position == position) {
      shape.add(entries_[entry_index_++]);
    }
    while (range_index_ < ranges_.size() && ranges_[range_index_].interval.first == position) {
      shape.add(ranges_[range_index_++]);
    }
  }

  // Carries the rest of each range over to the next leaf, and sets the end of the plan's interval.
  void cut_ranges(LeafPlan& plan) {
    const MapPosition next_position = get_next_position();
    if (!plan.entries.empty()) {
      plan.interval.last = plan.entries.back().position;
    }
    for (MapRange& range : plan.ranges) {
      if (range.interval.last >= next_position) {
        carried_ranges_.emplace_back(range).interval.first = next_position;
        range.interval.last = next_position - 1;
      }
      plan.interval.last = std::max(plan.interval.last, range.interval.last);
    }
    std::ranges::sort(plan.ranges, {}, &MapRange::get_order);
  }

  const std::span<const MapEntry> entries_;
  std::vector<MapRange> ranges_;  // By their first positions.
  std::vector<MapRange> carried_ranges_;
  size_t entry_index_ = 0;
  size_t range_index_ = 0;
};

std::vector<LeafPlan> cut_leaves(const MapSlice& slice, size_t max_record_count) {
  std::vector<LeafPlan> plans;
  for (LeafCutter cutter(slice); !cutter.is_at_end();) {
    plans.push_back(cutter.take_leaf(max_record_count));
  }
  return plans;
}

void store_records(MapPage& page, std::span<const MapEntry> entries,
                   std::span<const MapRange> ranges) {
  const MapPageHeader header = page.header;
  std::byte* const bytes = page.get_bytes().data();
  // Each store of 8 bytes runs over into what is stored after it.
  const auto store_numbers = [&](size_t offset_bytes, size_t number_bytes, auto get_number) {
    for (size_t index = 0; number_bytes > 0 && index < entries.size(); ++index) {
      const uint64_t number = get_number(entries[index]);
      std::memcpy(bytes + offset_bytes + index * number_bytes, &number, sizeof(number));
    }
  };
  store_numbers(sizeof(header), header.position_bytes,
                [&](const MapEntry& entry) { return entry.position - header.interval.first; });
  store_numbers(header.get_versions_offset(), header.version_bytes,
                [&](const MapEntry& entry) { return header.max_version_id - entry.version_id; });
  store_numbers(header.get_attributes_offset(), header.attribute_bytes,
                [](const MapEntry& entry) { return std::bit_cast<uint32_t>(entry.attributes); });
  std::byte* destination = bytes + header.get_pointers_offset();
  for (const MapEntry& entry : entries) {
    std::memcpy(destination, &entry.pointer, sizeof(BlockPointer));
    destination += sizeof(BlockPointer);
  }
  std::ranges::copy(std::as_bytes(ranges), destination);
}

template <typename T>
std::span<const T> take_front(std::span<const T>& values, size_t max_count) {
  const size_t count = std::min(max_count, values.size());
  return std::exchange(values, values.subspan(count)).first(count);
}

// A filter cannot express a range, and saves little if most positions have an entry.
bool needs_filter(const LeafPlan& plan) {
  return plan.interval.get_length() > 2 * plan.entries.size() &&
         (plan.ranges.empty() || plan.ranges.front().kind == RangeKind::sweep);
}

size_t count_fitting_children(std::span<const TreeNode> children, size_t max_child_count) {
  size_t count = 0;
  for (size_t used_bytes = 0; count < std::min(children.size(), max_child_count); ++count) {
    used_bytes += sizeof(ChildReference) + children[count].filter.size();
    if (used_bytes > map_payload_bytes) {
      break;
    }
  }
  return count;
}

TreeNode encode_parent(std::span<const TreeNode> children) {
  TreeNode parent;
  ChildReference& reference = parent.reference;
  reference.height = children.front().reference.height + 1;
  reference.interval = {children.front().reference.interval.first,
                        children.back().reference.interval.last};
  MapPage& page = parent.unwritten_pages.emplace_back();
  size_t filter_offset_bytes = MapPage::get_child_offset(children.size());
  for (size_t index = 0; index < children.size(); ++index) {
    ChildReference child = children[index].reference;
    const Bytes filter = view_bytes(children[index].filter);
    child.filter_offset_bytes = static_cast<uint16_t>(filter_offset_bytes);
    child.filter_block_count = static_cast<uint8_t>(filter.size() / filter_block_bytes);
    std::ranges::copy(filter, page.get_bytes().data() + filter_offset_bytes);
    std::ranges::copy(view_struct(child), &page.get_bytes()[MapPage::get_child_offset(index)]);
    filter_offset_bytes += filter.size();
    reference.max_version_id = std::max(reference.max_version_id, child.max_version_id);
    reference.has_large_discards |= child.has_large_discards;
    reference.has_sweeps |= child.has_sweeps;
    reference.leaf_count = add_saturating(reference.leaf_count, child.leaf_count);
    reference.discarded_block_count =
        add_saturating(reference.discarded_block_count, child.discarded_block_count);
  }
  page.header = {.height = reference.height,
                 .entry_count = static_cast<uint16_t>(children.size()),
                 .max_version_id = reference.max_version_id,
                 .interval = reference.interval};
  return parent;
}

}  // namespace

std::vector<LeafPlan> plan_leaves(const MapSlice& slice, size_t max_record_count) {
  std::vector<LeafPlan> plans = cut_leaves(slice, max_record_count);
  // A nearly empty last leaf would stay so, and every later insert would split off another.
  if (plans.size() > 1) {
    const size_t mean_count = divide_round_up(slice.get_record_count(), plans.size());
    if (2 * (plans.back().entries.size() + plans.back().ranges.size()) < mean_count) {
      return cut_leaves(slice, std::min(mean_count + mean_count / 32, max_record_count));
    }
  }
  return plans;
}

TreeNode encode_leaf(const LeafPlan& plan, size_t max_record_count,
                     uint32_t large_discard_block_count) {
  TreeNode leaf{{.interval = plan.interval}};
  LeafShape shape{.interval = plan.interval};
  for (const MapEntry& entry : plan.entries) {
    shape.add(entry);
  }
  for (const MapRange& range : plan.ranges) {
    shape.add(range);
    leaf.reference.has_sweeps |= range.kind == RangeKind::sweep ? 1 : 0;
    if (range.kind == RangeKind::discard) {
      leaf.reference.discarded_block_count =
          add_saturating(leaf.reference.discarded_block_count, range.interval.get_length());
    }
  }
  if (leaf.reference.discarded_block_count >= large_discard_block_count) {
    leaf.reference.discarded_block_count = 0;
    leaf.reference.has_large_discards = 1;
  }
  const MapPageHeader header = shape.make_header();
  std::span<const MapEntry> entries = plan.entries;
  for (std::span<const MapRange> ranges = plan.ranges; !entries.empty() || !ranges.empty();) {
    const auto page_entries = take_front(
        entries, std::min(max_record_count, map_payload_bytes / header.get_entry_bytes()));
    const size_t free_bytes = map_payload_bytes - page_entries.size() * header.get_entry_bytes();
    const size_t range_capacity =
        std::min(max_record_count - page_entries.size(), free_bytes / sizeof(MapRange));
    const auto page_ranges = take_front(ranges, entries.empty() ? range_capacity : 0);
    MapPage& page = leaf.unwritten_pages.emplace_back();
    page.header = header;
    page.header.entry_count = static_cast<uint16_t>(page_entries.size());
    page.header.range_count = static_cast<uint16_t>(page_ranges.size());
    store_records(page, page_entries, page_ranges);
  }
  CHECK_LE(leaf.unwritten_pages.size(), size_t{UINT16_MAX});
  auto remaining_count = static_cast<uint16_t>(leaf.unwritten_pages.size());
  for (MapPage& page : leaf.unwritten_pages) {
    page.header.continuation_count = --remaining_count;
  }
  leaf.reference.continuation_count = leaf.unwritten_pages.front().header.continuation_count;
  leaf.reference.leaf_count = 1 + leaf.reference.continuation_count;
  leaf.reference.max_version_id = header.max_version_id;
  if (needs_filter(plan)) {
    leaf.filter = build_filter(plan.entries);
  }
  return leaf;
}

void encode_parents(std::span<const TreeNode> children, size_t max_child_count,
                    std::vector<TreeNode>& parents) {
  while (!children.empty()) {
    size_t count = count_fitting_children(children, max_child_count);
    if (count < children.size() && children.size() < 2 * count) {
      count = divide_round_up(children.size(), 2);  // The last two pages share the rest equally.
    }
    parents.push_back(encode_parent(take_front(children, count)));
  }
}

}  // namespace dyad
