// The pages of the block map's trees.
//
//   index: | header | child references | the filters of those that are leaves |
//   leaf:  | header | positions | versions | attributes | pointers | ranges |
//
// A leaf's entries are stored by column. A position is stored as its distance from the header's
// first, and a version as its distance from the header's highest, in as few bytes as the page
// needs. Across a leaf's pages, all entries precede all ranges, and both ascend by get_order.
#pragma once

#include "controller/store/map_format/map_slice.h"

namespace dyad {

constexpr uint8_t map_page_format = 1;

struct MapPageHeader {
  uint8_t format = map_page_format;
  uint8_t height = 0;
  uint8_t position_bytes = 0;
  uint8_t version_bytes = 0;
  uint8_t attribute_bytes = 0;  // 0 if every entry has the default attributes.
  uint8_t reserved = 0;
  uint16_t continuation_count = 0;
  uint16_t entry_count = 0;  // In an index page, of its children.
  uint16_t range_count = 0;
  VersionId max_version_id = 0;
  MapInterval interval;
  BlockPointer continuation;

  size_t get_entry_bytes() const {
    return position_bytes + version_bytes + attribute_bytes + sizeof(BlockPointer);
  }
  // The offsets of a leaf's columns.
  size_t get_versions_offset() const { return sizeof(*this) + entry_count * position_bytes; }
  size_t get_attributes_offset() const {
    return get_versions_offset() + entry_count * version_bytes;
  }
  size_t get_pointers_offset() const {
    return get_attributes_offset() + entry_count * attribute_bytes;
  }
  size_t get_ranges_offset() const { return sizeof(*this) + entry_count * get_entry_bytes(); }
};
static_assert(sizeof(MapPageHeader) == 48 && WireStruct<MapPageHeader>);

constexpr size_t map_payload_bytes = page_bytes - sizeof(MapPageHeader);

// Its accessors require that is_well_formed.
struct MapPage {
  MapPageHeader header;
  std::array<std::byte, map_payload_bytes> payload;

  MutableBytes get_bytes() { return std::as_writable_bytes(std::span(this, 1)); }

  // Checks everything that does not depend on the reference to the page.
  bool is_well_formed() const;
  bool matches(const ChildReference& reference) const {
    return header.height == reference.height && header.interval == reference.interval &&
           header.max_version_id == reference.max_version_id &&
           header.continuation_count == reference.continuation_count;
  }

  ChildReference get_child(size_t index) const {
    return load<ChildReference>(get_child_offset(index));
  }
  Bytes get_filter(const ChildReference& child) const;
  // Returns the index of the first child that does not end before `position`.
  size_t find_child(MapPosition position) const;

  MapPosition get_entry_position(size_t index) const {
    return header.interval.first + load_number(sizeof(header), index, header.position_bytes);
  }
  MapEntry get_entry(size_t index) const;
  MapRange get_range(size_t index) const {
    return load<MapRange>(header.get_ranges_offset() + index * sizeof(MapRange));
  }
  // Returns the index of the first entry that is not before `position`.
  size_t find_entry(MapPosition position) const;
  // Returns the reference to the leaf's next page. It is null after the last.
  ChildReference get_continuation() const;
  // Returns false, and appends nothing, if the page's records do not follow those of `slice`.
  bool append_records(MapSlice& slice) const;

  static constexpr size_t get_child_offset(size_t index) {
    return sizeof(MapPageHeader) + index * sizeof(ChildReference);
  }

 private:
  template <typename T>
  T load(size_t offset_bytes) const {
    T value;
    std::memcpy(&value, reinterpret_cast<const std::byte*>(this) + offset_bytes, sizeof(T));
    return value;
  }
  // It may load 8 bytes from any number, because the pointers follow the columns of numbers.
  uint64_t load_number(size_t column_offset_bytes, size_t index, size_t number_bytes) const {
    const auto bits = load<uint64_t>(column_offset_bytes + index * number_bytes);
    return number_bytes == sizeof(bits) ? bits : bits & ((uint64_t{1} << 8 * number_bytes) - 1);
  }
  bool is_well_formed_index() const;
  bool is_well_formed_leaf() const;
};
static_assert(sizeof(MapPage) == page_bytes && WireStruct<MapPage>);

}  // namespace dyad
