#include "controller/datapath/volume/record_builder.h"

#include "common/base/checksum.h"

namespace dyad {
namespace {

constexpr std::array<std::byte, page_bytes> zero_page{};

// Returns the length of the record that starts `position` bytes into the request.
uint64_t get_record_bytes(const IoRequest& request, uint64_t position) {
  const uint64_t offset_in_page = (request.offset_bytes + position) % page_bytes;
  const uint64_t remaining_bytes = request.length_bytes - position;
  if (request.operation == IoOperation::zero && offset_in_page == 0 &&
      remaining_bytes >= page_bytes) {
    return round_down(remaining_bytes, page_bytes);
  }
  return std::min(remaining_bytes, page_bytes - offset_in_page);
}

// The range lies within one page.
Bytes get_written_data(const IoRequest& request, uint64_t position, uint64_t length_bytes) {
  const uint64_t compared_bytes =
      request.operation == IoOperation::compare_and_write ? request.length_bytes : 0;
  return {request.operation == IoOperation::zero ? zero_page.data()
                                                 : request.data + compared_bytes + position,
          length_bytes};
}

}  // namespace

uint64_t find_slice_end(const IoRequest& request, uint64_t slice_bytes) {
  const uint64_t position = request.progress.issued_bytes;
  if (slice_bytes >= request.length_bytes - position) {
    return request.length_bytes;
  }
  const uint64_t end_offset = round_up(request.offset_bytes + position + slice_bytes, page_bytes);
  return std::min(end_offset - request.offset_bytes, request.length_bytes);
}

size_t count_records(const IoRequest& request, uint64_t end_position) {
  size_t record_count = 0;
  for (uint64_t position = request.progress.issued_bytes; position < end_position; ++record_count) {
    position += get_record_bytes(request, position);
  }
  return record_count;
}

void append_records(VolumeLog& log, Epoch epoch, const IoRequest& request, uint64_t end_position,
                    bool allows_patterns) {
  for (uint64_t position = request.progress.issued_bytes; position < end_position;) {
    const uint64_t offset_bytes = request.offset_bytes + position;
    const uint64_t record_bytes = get_record_bytes(request, position);
    const Lsn lsn = log.get_last_lsn() + 1;
    RecordDescriptor descriptor{.lsn = lsn,
                                .volume_id = request.volume_id,
                                .epoch = epoch,
                                .page_index = offset_bytes / page_bytes,
                                .commit_distance = lsn - log.get_commit_lsn()};
    Bytes data;
    if (request.operation == IoOperation::zero && record_bytes >= page_bytes) {
      descriptor.kind = RecordKind::zero_range;
      descriptor.argument = static_cast<uint32_t>(record_bytes / page_bytes);
    } else {
      data = get_written_data(request, position, record_bytes);
      const auto pattern = allows_patterns ? find_pattern(data) : std::nullopt;
      descriptor.kind = pattern ? RecordKind::pattern : RecordKind::data;
      descriptor.first_sector = offset_bytes % page_bytes / sector_bytes;
      descriptor.sector_count = record_bytes / sector_bytes;
      descriptor.argument = pattern ? *pattern : compute_crc32c(data);
    }
    descriptor.update_checksum();
    log.append(descriptor, data.first(descriptor.get_payload_bytes()));
    position += record_bytes;
  }
}

void append_barrier(VolumeLog& log, Epoch epoch, uint32_t frozen_version_id,
                    uint32_t next_version_id) {
  const Lsn lsn = log.get_last_lsn() + 1;
  RecordDescriptor descriptor{.lsn = lsn,
                              .volume_id = log.get_volume_id(),
                              .epoch = epoch,
                              .page_index = frozen_version_id,
                              .kind = RecordKind::barrier,
                              .commit_distance = lsn - log.get_commit_lsn(),
                              .argument = next_version_id};
  descriptor.update_checksum();
  log.append(descriptor, {});
}

std::optional<uint32_t> find_page_checksum(VolumeLog& log, const IoRequest& request,
                                           Lsn first_lsn) {
  const CachedRecord* record =
      log.get_last_lsn() == first_lsn ? log.find_record(first_lsn) : nullptr;
  return record != nullptr && record->descriptor.get_payload_bytes() == request.length_bytes
             ? std::optional(record->descriptor.argument)
             : std::nullopt;
}

Bytes find_record_data(const IoRequest& request, const RecordDescriptor& descriptor) {
  const uint64_t offset_bytes = descriptor.get_volume_offset();
  if (offset_bytes < request.offset_bytes ||
      offset_bytes + descriptor.get_data_bytes() > request.offset_bytes + request.length_bytes) {
    return {};
  }
  const Bytes data =
      get_written_data(request, offset_bytes - request.offset_bytes, descriptor.get_data_bytes());
  return descriptor.matches_data(data) ? data : Bytes();
}

}  // namespace dyad
