#include "controller/store/segments/table_format.h"

#include <algorithm>

namespace dyad {
namespace {

template <WireStruct T>
void append_list(std::string& encoded, const std::vector<T>& list) {
  encoded += view_text(view_struct(static_cast<uint32_t>(list.size())));
  encoded += view_text(std::as_bytes(std::span(list)));
}

template <WireStruct T>
bool take_list(Bytes& encoded, std::vector<T>& list) {
  const std::optional<uint32_t> length = take_struct<uint32_t>(encoded);
  if (!length || *length > encoded.size() / sizeof(T)) {
    return false;
  }
  list.resize(*length);
  std::ranges::generate(list, [&] { return *take_struct<T>(encoded); });
  return true;
}

bool has_valid_drive(PackedUnit unit) { return unit.drive_index < drive_count; }

}  // namespace

bool SegmentEntry::is_well_formed() const {
  return is_free() || (stream <= StreamKind::segment_table && get_layout(1).is_well_formed());
}

SegmentLayout SegmentEntry::get_layout(SegmentId id) const {
  SegmentLayout layout{id, generation, data_width, parity_count};
  for (uint32_t column = 0; column < max_column_count; ++column) {
    layout.units[column] = {.unit_index = units[column].unit_index,
                            .drive_incarnation = drive_incarnations[column],
                            .drive_index = static_cast<uint8_t>(units[column].drive_index)};
  }
  return layout;
}

void SegmentEntry::set_unit(uint32_t column_index, const AllocationUnit& unit) {
  units[column_index] = {.drive_index = unit.drive_index, .unit_index = unit.unit_index};
  drive_incarnations[column_index] = unit.drive_incarnation;
}

bool is_table_page_well_formed(uint32_t page_index, const TablePage& page) {
  for (uint32_t index = 0; index < page_entry_count && !is_count_page(page_index); ++index) {
    if (!get_element<SegmentEntry>(page, index).is_well_formed()) {
      return false;
    }
  }
  return true;
}

std::string encode_table_section(const TableSection& section) {
  std::string encoded(view_text(view_struct(section.totals)));
  append_list(encoded, section.directory_pointers);
  append_list(encoded, section.entries);
  append_list(encoded, section.count_changes);
  append_list(encoded, section.free_units);
  return encoded;
}

std::optional<TableSection> decode_table_section(Bytes encoded) {
  TableSection section;
  if (encoded.empty()) {
    return section;
  }
  const std::optional<TableTotals> totals = take_struct<TableTotals>(encoded);
  if (!totals || !take_list(encoded, section.directory_pointers) ||
      !take_list(encoded, section.entries) || !take_list(encoded, section.count_changes) ||
      !take_list(encoded, section.free_units) || !encoded.empty()) {
    return std::nullopt;
  }
  section.totals = *totals;
  const SegmentId id_limit = totals->id_limit;
  const auto is_valid_id = [&](SegmentId id) { return id != 0 && id < id_limit; };
  // Each ID that was ever used is in a page or in the section, which bounds the work of a scan.
  const uint64_t max_id_limit =
      get_first_segment_id(
          static_cast<uint32_t>(section.directory_pointers.size() * directory_pointer_count) +
          group_page_count) +
      group_segment_count + section.entries.size();
  const bool is_valid =
      id_limit != 0 && id_limit <= std::min<uint64_t>(max_segment_id + 1, max_id_limit) &&
      section.directory_pointers.size() <=
          get_entry_page_index(id_limit - 1) / directory_pointer_count + 1 &&
      std::ranges::all_of(section.entries, is_valid_id, &ChangedEntry::id) &&
      std::ranges::all_of(section.entries, &SegmentEntry::is_well_formed, &ChangedEntry::entry) &&
      std::ranges::all_of(section.count_changes, is_valid_id, &CountChange::id) &&
      std::ranges::all_of(section.free_units, has_valid_drive);
  return is_valid ? std::optional(std::move(section)) : std::nullopt;
}

}  // namespace dyad
