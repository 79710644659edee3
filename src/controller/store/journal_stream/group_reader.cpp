#include "controller/store/journal_stream/group_reader.h"

#include <absl/cleanup/cleanup.h>

#include "controller/store/stripe/unit_state.h"

namespace dyad::journal_stream {
namespace {

constexpr uint32_t max_image_count = 8;

}  // namespace

void ColumnReads::read(uint32_t column_index, uint32_t offset_bytes, MutableBytes destination) {
  if (get_unit_state(context_, layout_.units[column_index]) == UnitState::replaced) {
    unreadable_columns_.set(column_index);
    return;
  }
  column_indexes_.push_back(column_index);
  commands_.read(
      layout_.get_range(context_.get_geometry(), column_index, offset_bytes, destination.size()),
      destination);
}

// Doing without a column can drop a group (S5), so a drive that is merely slow is awaited.
bool ColumnReads::can_abandon_pending_reads() const {
  for (uint32_t index = 0; index < column_indexes_.size(); ++index) {
    const AllocationUnit& unit = layout_.units[column_indexes_[index]];
    if (commands_.get_result(index) == CommandResult::pending &&
        get_unit_state(context_, unit) == UnitState::available &&
        context_.drives.get_condition(unit.drive_index) != DriveCondition::unresponsive) {
      return false;
    }
  }
  return is_abandoned(context_, layout_) || unreadable_columns_.count() +
                                                    commands_.get_failed_count() +
                                                    commands_.get_pending_count() <=
                                                layout_.parity_count;
}

Task<ColumnSet> ColumnReads::wait_for_all() {
  co_await context_.condition.wait_until(
      [this] { return commands_.get_pending_count() == 0 || can_abandon_pending_reads(); });
  commands_.cancel_pending();
  for (uint32_t index = 0; index < column_indexes_.size(); ++index) {
    unreadable_columns_[column_indexes_[index]] = commands_.get_result(index) != CommandResult::ok;
  }
  co_return unreadable_columns_;
}

Task<ReadResult> GroupReader::read_payload(SegmentHandle segment, GroupLocation location,
                                           uint32_t offset_bytes, MutableBytes destination,
                                           DriveCause cause) {
  StoreContext& context = segments_.context;
  co_await context.condition.wait_until([this] { return image_count_ < max_image_count; });
  ++image_count_;
  const absl::Cleanup release_image = [this] {
    --image_count_;
    segments_.context.condition.notify();
  };
  const std::optional<SegmentIdentity> identity = segments_.find_identity(*segment);
  if (!identity || !location.is_well_formed(identity->layout, segments_.limits)) {
    co_return ReadResult::lost;
  }
  GroupImage image;
  image.reset(location);
  ColumnReads reads(context, identity->layout, cause);
  for (uint32_t index = 0; index < location.get_fragment_count(); ++index) {
    reads.read(location.column_indexes[index], location.get_offset_bytes(index),
               image.get_fragment(index));
  }
  const ColumnSet unreadable_columns = co_await reads.wait_for_all();
  ColumnSet valid_fragments;
  for (uint32_t index = 0; index < location.get_fragment_count(); ++index) {
    const uint32_t column_index = location.column_indexes[index];
    if (!unreadable_columns[column_index]) {
      const auto header = parse_fragment(image.get_fragment(index), *identity, segments_.limits,
                                         column_index, location.get_offset_bytes(index));
      valid_fragments[index] = header && header->location == location;
    }
  }
  if (image.reconstruct(valid_fragments)) {
    image.read_payload(offset_bytes, destination);
    co_return ReadResult::intact;
  }
  if (is_abandoned(context, identity->layout)) {
    context.report_loss(Loss::journal);
    co_return ReadResult::lost;
  }
  if (valid_fragments.count() + unreadable_columns.count() < location.width) {
    co_return ReadResult::lost;
  }
  co_return unreadable_columns.count() <= location.parity_count ? ReadResult::incomplete
                                                                : ReadResult::unavailable;
}

Task<ReadResult> GroupReader::read_record(SegmentHandle segment, IndexedRecord record,
                                          MutableBytes destination, DriveCause cause) {
  const GroupLocation location = segment->locations[record.location_index];
  const uint32_t offset_bytes = record.stored.payload_offset;
  const auto has_checksum = [&] {
    return compute_store_checksum(destination) == record.stored.checksum;
  };
  if (const auto identity = segments_.find_identity(*segment)) {
    const bool is_read =
        co_await read_directly(identity->layout, location, offset_bytes, destination, cause);
    if (is_read && has_checksum()) {
      co_return ReadResult::intact;
    }
  }
  const ReadResult result =
      co_await read_payload(segment, location, offset_bytes, destination, cause);
  co_return result == ReadResult::intact && !has_checksum() ? ReadResult::lost : result;
}

Task<bool> GroupReader::read_directly(const SegmentLayout& layout, const GroupLocation& location,
                                      uint32_t offset_bytes, MutableBytes destination,
                                      DriveCause cause) {
  struct Part {
    std::vector<std::byte> buffer;  // The aligned range around it.
    uint32_t skipped_bytes = 0;
    uint32_t length_bytes = 0;
  };

  const uint32_t body_bytes = location.get_body_bytes();
  const uint32_t alignment_bytes = segments_.limits.alignment_bytes;
  const uint32_t end_offset = offset_bytes + destination.size();
  std::vector<Part> parts;
  ColumnReads reads(segments_.context, layout, cause);
  while (offset_bytes < end_offset) {
    const uint32_t fragment_index = offset_bytes / body_bytes;
    const uint32_t column_offset = location.get_offset_bytes(fragment_index) +
                                   sizeof(FragmentHeader) + offset_bytes % body_bytes;
    Part& part = parts.emplace_back();
    part.skipped_bytes = column_offset % alignment_bytes;
    part.length_bytes = std::min(end_offset - offset_bytes, body_bytes - offset_bytes % body_bytes);
    part.buffer.resize(round_up(part.skipped_bytes + part.length_bytes, alignment_bytes));
    reads.read(location.column_indexes[fragment_index], column_offset - part.skipped_bytes,
               part.buffer);
    offset_bytes += part.length_bytes;
  }
  const ColumnSet unreadable_columns = co_await reads.wait_for_all();
  auto output = destination.begin();
  for (const Part& part : parts) {
    output = std::copy_n(&part.buffer[part.skipped_bytes], part.length_bytes, output);
  }
  co_return unreadable_columns.none();
}

}  // namespace dyad::journal_stream
