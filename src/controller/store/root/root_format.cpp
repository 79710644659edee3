#include "controller/store/root/root_format.h"

#include <numeric>

#include "common/base/check.h"
#include "common/base/work_meter.h"

namespace dyad {
namespace {

uint64_t get_slot_boundary(const PartitionAssignment& assignment) {
  return assignment.root_extent.offset_bytes + assignment.geometry.root_slot_bytes;
}

uint64_t get_stored_bytes(const RootHeader& header) {
  return round_up(sector_bytes + header.get_payload_bytes(), page_bytes);
}

}  // namespace

RootRank RootRank::from_marker(uint64_t marker) {
  return {static_cast<Epoch>(marker >> sequence_bit_count),
          marker % (uint64_t{1} << sequence_bit_count)};
}

uint64_t RootRank::to_marker() const {
  const uint64_t marker = uint64_t{epoch} << sequence_bit_count | sequence;
  CHECK(from_marker(marker) == *this);
  return marker;
}

uint64_t RootHeader::get_payload_bytes() const {
  return std::accumulate(section_bytes.begin(), section_bytes.end(), uint64_t{0});
}

uint64_t RootHeader::compute_header_checksum() const {
  return compute_store_checksum(view_struct(*this).first(offsetof(RootHeader, header_checksum)));
}

RootImage::RootImage(const PartitionAssignment& assignment, uint64_t sequence,
                     const RootSections& sections)
    : header_{.array_id = assignment.array_id,
              .partition_id = assignment.id,
              .epoch = assignment.epoch,
              .sequence = sequence},
      buffer_(sector_bytes, '\0') {
  std::ranges::transform(sections, header_.section_bytes.begin(), &std::string::size);
  CHECK_LE(header_.get_payload_bytes(), get_max_root_payload_bytes(assignment.geometry));
  const uint64_t stored_bytes = get_stored_bytes(header_);
  buffer_.reserve(stored_bytes + sector_bytes);
  for (const std::string& section : sections) {
    buffer_ += section;
  }
  header_.payload_checksum = compute_store_checksum(view_bytes(buffer_).subspan(sector_bytes));
  header_.header_checksum = header_.compute_header_checksum();
  buffer_.resize(stored_bytes + sector_bytes);
  std::memcpy(buffer_.data(), &header_, sizeof(header_));
  std::memcpy(&buffer_[stored_bytes], &header_, sizeof(header_));
  charge_work(page_copy_cost * (stored_bytes / page_bytes));
}

Bytes RootImage::get_slot_bytes(uint32_t slot_index) const {
  return view_bytes(buffer_).subspan(slot_index == 0 ? sector_bytes : 0, get_stored_bytes(header_));
}

DriveRange get_root_headers_range(const PartitionAssignment& assignment, uint32_t drive_index) {
  return {drive_index, get_slot_boundary(assignment) - sector_bytes,
          root_slot_count * sector_bytes};
}

DriveRange get_root_range(const PartitionAssignment& assignment, uint32_t drive_index,
                          uint32_t slot_index, const RootHeader& header) {
  const uint64_t stored_bytes = get_stored_bytes(header);
  return {drive_index, get_slot_boundary(assignment) - (slot_index == 0 ? stored_bytes : 0),
          stored_bytes};
}

std::optional<RootHeader> decode_root_header(Bytes sector, const PartitionAssignment& assignment) {
  const std::optional<RootHeader> header = take_struct<RootHeader>(sector);
  const bool is_valid =
      header && header->magic == RootHeader::expected_magic &&
      header->header_checksum == header->compute_header_checksum() &&
      header->array_id == assignment.array_id && header->partition_id == assignment.id &&
      header->sequence > 0 && header->sequence < INT64_MAX &&
      header->get_payload_bytes() <= get_max_root_payload_bytes(assignment.geometry);
  return is_valid ? header : std::nullopt;
}

std::optional<RootSections> decode_root_sections(Bytes slot, uint32_t slot_index,
                                                 const RootHeader& header) {
  CHECK_EQ(slot.size(), get_stored_bytes(header));
  Bytes payload = slot.subspan(slot_index == 0 ? 0 : sector_bytes, header.get_payload_bytes());
  charge_work(page_copy_cost * (slot.size() / page_bytes));
  if (compute_store_checksum(payload) != header.payload_checksum) {
    return std::nullopt;
  }
  RootSections sections;
  for (size_t index = 0; index < sections.size(); ++index) {
    sections[index] = view_text(payload.first(header.section_bytes[index]));
    payload = payload.subspan(header.section_bytes[index]);
  }
  return sections;
}

}  // namespace dyad
