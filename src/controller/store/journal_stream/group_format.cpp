#include "controller/store/journal_stream/group_format.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/work_meter.h"

namespace dyad::journal_stream {
namespace {

uint64_t compute_fragment_checksum(Bytes fragment) {
  charge_work(page_copy_cost * divide_round_up(fragment.size(), page_bytes));
  return compute_store_checksum(fragment.subspan(sizeof(FragmentHeader::checksum)));
}

}  // namespace

uint32_t GroupLocation::get_end_offset_bytes() const {
  return std::ranges::max(sector_offsets) * sector_bytes + get_fragment_bytes();
}

bool GroupLocation::is_well_formed(const SegmentLayout& layout,
                                   const FragmentLimits& limits) const {
  if (width == 0 || width > layout.data_width || parity_count != layout.parity_count ||
      fragment_sector_count == 0 || get_fragment_bytes() > limits.max_fragment_bytes ||
      get_fragment_bytes() % limits.alignment_bytes != 0 ||
      payload_bytes > width * get_body_bytes() || get_end_offset_bytes() > limits.unit_bytes) {
    return false;
  }
  ColumnSet columns;
  for (uint32_t index = 0; index < get_fragment_count(); ++index) {
    const uint32_t column_index = column_indexes[index];
    if (column_index >= layout.get_column_count() || columns[column_index] ||
        get_offset_bytes(index) % limits.alignment_bytes != 0) {
      return false;
    }
    columns.set(column_index);
  }
  return true;
}

std::optional<FragmentHeader> parse_fragment(Bytes input, const SegmentIdentity& segment,
                                             const FragmentLimits& limits, uint32_t column_index,
                                             uint32_t offset_bytes) {
  Bytes rest = input;
  const auto header = take_struct<FragmentHeader>(rest);
  if (!header || header->nonce != segment.nonce) {
    return std::nullopt;
  }
  const GroupLocation& location = header->location;
  const bool is_valid =
      location.is_well_formed(segment.layout, limits) &&
      header->listing_bytes <= std::min(location.payload_bytes, limits.get_max_listing_bytes()) &&
      header->fragment_index < location.get_fragment_count() &&
      location.column_indexes[header->fragment_index] == column_index &&
      location.get_offset_bytes(header->fragment_index) == offset_bytes &&
      location.get_fragment_bytes() <= input.size() &&
      header->checksum == compute_fragment_checksum(input.first(location.get_fragment_bytes()));
  return is_valid ? header : std::nullopt;
}

void GroupImage::reset(const GroupLocation& location) {
  location_ = location;
  const size_t image_bytes = size_t{location.get_fragment_count()} * location.get_fragment_bytes();
  if (image_bytes > fragments_.size()) {
    fragments_ = std::vector<std::byte>(image_bytes);  // A resize would double the capacity.
  }
}

MutableBytes GroupImage::get_fragment(uint32_t fragment_index) {
  DCHECK_LT(fragment_index, location_.get_fragment_count());
  const size_t fragment_bytes = location_.get_fragment_bytes();
  return std::span(fragments_).subspan(fragment_index * fragment_bytes, fragment_bytes);
}

MutableBytes GroupImage::get_payload_part(uint32_t offset_bytes) {
  const uint32_t body_bytes = location_.get_body_bytes();
  return get_body(offset_bytes / body_bytes).subspan(offset_bytes % body_bytes);
}

void GroupImage::write_payload(uint32_t offset_bytes, Bytes source) {
  DCHECK_LE(offset_bytes + source.size(), location_.payload_bytes);
  for (size_t copied_bytes = 0; copied_bytes < source.size();) {
    const MutableBytes part = get_payload_part(offset_bytes + copied_bytes);
    const size_t length_bytes = std::min(part.size(), source.size() - copied_bytes);
    std::memcpy(part.data(), &source[copied_bytes], length_bytes);
    copied_bytes += length_bytes;
  }
}

void GroupImage::read_payload(uint32_t offset_bytes, MutableBytes destination) {
  DCHECK_LE(offset_bytes + destination.size(), location_.payload_bytes);
  for (size_t copied_bytes = 0; copied_bytes < destination.size();) {
    const Bytes part = get_payload_part(offset_bytes + copied_bytes);
    const size_t length_bytes = std::min(part.size(), destination.size() - copied_bytes);
    std::memcpy(&destination[copied_bytes], part.data(), length_bytes);
    copied_bytes += length_bytes;
  }
}

void GroupImage::seal(uint64_t nonce, uint32_t listing_bytes) {
  const uint32_t width = location_.width;
  for (uint32_t offset = location_.payload_bytes; offset < width * location_.get_body_bytes();) {
    const MutableBytes padding = get_payload_part(offset);
    std::ranges::fill(padding, std::byte{});
    offset += padding.size();
  }
  if (location_.parity_count > 0) {
    const auto bodies = get_bodies();
    compute_parity(std::span(bodies).first(width), get_body(width), get_body(width + 1));
  }
  FragmentHeader header{.nonce = nonce, .location = location_, .listing_bytes = listing_bytes};
  for (uint32_t index = 0; index < location_.get_fragment_count(); ++index) {
    header.fragment_index = index;
    const MutableBytes fragment = get_fragment(index);
    std::ranges::copy(view_struct(header), fragment.begin());
    const uint64_t checksum = compute_fragment_checksum(fragment);
    std::ranges::copy(view_struct(checksum), fragment.begin());
  }
}

bool GroupImage::reconstruct(ColumnSet valid_fragments) {
  if (valid_fragments.count() < location_.width) {
    return false;
  }
  const uint32_t fragment_count = location_.get_fragment_count();
  const ColumnSet missing = ~valid_fragments & ColumnSet((1U << fragment_count) - 1);
  const auto bodies = get_bodies();
  for (uint32_t index = 0; index < location_.width; ++index) {
    if (missing[index]) {
      reconstruct_column(std::span(bodies).first(fragment_count), missing, index, get_body(index));
    }
  }
  return true;
}

std::array<Bytes, max_column_count> GroupImage::get_bodies() {
  std::array<Bytes, max_column_count> bodies;
  for (uint32_t index = 0; index < location_.get_fragment_count(); ++index) {
    bodies[index] = get_body(index);
  }
  return bodies;
}

}  // namespace dyad::journal_stream
