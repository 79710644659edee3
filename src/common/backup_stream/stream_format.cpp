#include "common/backup_stream/stream_format.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/crc64.h"
#include "common/base/zero_check.h"
#include "common/config/names.h"
#include "common/config/volume_edits.h"

namespace dyad::backup {
namespace {

static_assert(sizeof(StreamName) >= max_name_length);

template <typename Header>
uint64_t compute_header_checksum(const Header& header) {
  return compute_crc64(view_struct(header).first(offsetof(Header, checksum)));
}

Status validate_stream_header(const StreamHeader& header) {
  RETURN_IF_ERROR(validate_volume_size(header.size_bytes, header.block_bytes));
  if (header.size_bytes % header.block_bytes != 0 || header.content_id == ContentId()) {
    return make_input_error("the stream has size_bytes={} and block_bytes={}, or no content ID",
                            header.size_bytes, header.block_bytes);
  }
  RETURN_IF_ERROR(validate_name("volume", decode_stream_name(header.volume_name)));
  RETURN_IF_ERROR(validate_name("snapshot", decode_stream_name(header.snapshot_name)));
  return header.is_incremental()
             ? validate_name("snapshot", decode_stream_name(header.base_snapshot_name))
             : Status();
}

}  // namespace

StreamName encode_stream_name(std::string_view name) {
  StreamName field{};
  name.copy(field.data(), field.size());
  return field;
}

std::string decode_stream_name(const StreamName& name) {
  return {name.begin(), std::ranges::find(name, '\0')};
}

void update_checksum(StreamHeader& header) { header.checksum = compute_header_checksum(header); }

StatusOr<StreamHeader> decode_stream_header(Bytes input) {
  if (!view_text(input).starts_with({stream_magic.data(), stream_magic.size()})) {
    return make_input_error("the input is not a stream of 'dyad snapshot export'");
  }
  const std::optional<StreamHeader> header = take_struct<StreamHeader>(input);
  if (!header) {
    return make_input_error("the stream is truncated within its header");
  }
  if (header->checksum != compute_header_checksum(*header)) {
    return make_input_error("the stream is corrupt: its header has a wrong checksum");
  }
  if (header->version != stream_version || header->required_features != 0) {
    return make_input_error(
        "the stream has version={} and required_features={:#x}, and needs a later release",
        header->version, header->required_features);
  }
  RETURN_IF_ERROR(validate_stream_header(*header));
  return *header;
}

void append_record(std::string& output, RecordKind kind, uint64_t offset_bytes,
                   uint64_t length_bytes, Bytes payload) {
  CHECK_LE(payload.size(), max_payload_bytes);
  RecordHeader header{.kind = kind,
                      .payload_bytes = static_cast<uint32_t>(payload.size()),
                      .offset_bytes = offset_bytes,
                      .length_bytes = length_bytes,
                      .payload_checksum = compute_crc64(payload)};
  header.checksum = compute_header_checksum(header);
  output.append(view_text(view_struct(header))).append(view_text(payload));
}

void append_data(std::string& output, uint64_t offset_bytes, Bytes data, bool is_incremental) {
  const auto is_zero_page = [&data](size_t offset) {
    return is_all_zeros(data.subspan(offset, std::min<size_t>(page_bytes, data.size() - offset)));
  };
  while (!data.empty()) {
    const bool is_hole = is_zero_page(0);
    const size_t max_bytes = std::min<size_t>(data.size(), max_payload_bytes);
    size_t length_bytes = page_bytes;
    while (length_bytes < max_bytes && is_zero_page(length_bytes) == is_hole) {
      length_bytes += page_bytes;
    }
    length_bytes = std::min(length_bytes, max_bytes);
    if (!is_hole) {
      append_record(output, RecordKind::data, offset_bytes, length_bytes, data.first(length_bytes));
    } else if (is_incremental) {
      append_record(output, RecordKind::zeros, offset_bytes, length_bytes);
    }
    offset_bytes += length_bytes;
    data = data.subspan(length_bytes);
  }
}

StatusOr<RecordHeader> take_record_header(Bytes& input) {
  const std::optional<RecordHeader> header = take_struct<RecordHeader>(input);
  if (!header) {
    return make_input_error("the stream is truncated: it has no end record");
  }
  if (header->checksum != compute_header_checksum(*header) ||
      header->payload_bytes > max_payload_bytes) {
    return make_input_error("the stream is corrupt: a record has a wrong checksum or size");
  }
  return *header;
}

StatusOr<Record> take_record(Bytes& input) {
  ASSIGN_OR_RETURN(const RecordHeader header, take_record_header(input));
  if (input.size() < header.payload_bytes) {
    return make_input_error("the stream is truncated within the record for offset_bytes={}",
                            header.offset_bytes);
  }
  const Bytes payload = input.first(header.payload_bytes);
  input = input.subspan(payload.size());
  if (compute_crc64(payload) != header.payload_checksum) {
    return make_input_error(
        "the stream is corrupt: the data for offset_bytes={} has a wrong checksum",
        header.offset_bytes);
  }
  return Record{header, payload};
}

Status RecordSequence::add_record(const RecordHeader& record) {
  if (record.has_range()) {
    if (record.offset_bytes < end_offset_ || record.offset_bytes >= size_bytes_ ||
        record.length_bytes == 0 || record.length_bytes > size_bytes_ - record.offset_bytes ||
        (record.offset_bytes | record.length_bytes) % block_bytes_ != 0 ||
        record.payload_bytes != (record.kind == RecordKind::data ? record.length_bytes : 0)) {
      return make_input_error(
          "the stream is corrupt: a record has offset_bytes={} length_bytes={} payload_bytes={}, "
          "after one that ends at {}, in a volume of {} bytes",
          record.offset_bytes, record.length_bytes, record.payload_bytes, end_offset_, size_bytes_);
    }
    end_offset_ = record.get_end_offset();
  } else if (record.kind < RecordKind::first_optional) {
    return make_input_error("the stream has an unexpected record of kind={}",
                            static_cast<uint32_t>(record.kind));
  }
  ++digest_.record_count;
  digest_.chain =
      compute_crc64(view_struct(std::array{digest_.record_count, digest_.chain, record.checksum}));
  return {};
}

void RecordSequence::append_end_record(std::string& output) const {
  append_record(output, RecordKind::end, size_bytes_, 0, view_struct(digest_));
}

Status RecordSequence::check_end_record(const Record& record) const {
  Bytes payload = record.payload;
  if (take_struct<StreamDigest>(payload) != digest_) {
    return make_input_error(
        "the stream is corrupt: its end record does not match its {} records, of which some are "
        "missing or from another stream",
        digest_.record_count);
  }
  return {};
}

}  // namespace dyad::backup
