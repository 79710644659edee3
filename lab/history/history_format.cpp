#include "lab/history/history_format.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>

#include "common/base/checksum.h"

namespace dyad::history {
namespace {

template <typename... Values>
void append_varints(std::string& output, Values... values) {
  std::array<uint8_t, 10 * sizeof...(Values)> buffer;
  uint8_t* end = buffer.data();
  ((end = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(
        static_cast<uint64_t>(values), end)),
   ...);
  output.append(reinterpret_cast<const char*>(buffer.data()), end - buffer.data());
}

// After a failure it returns zeros, and is_valid is false.
struct Decoder {
  explicit Decoder(std::string_view body)
      : input(reinterpret_cast<const uint8_t*>(body.data()), static_cast<int>(body.size())) {}

  bool has_more() const { return is_valid && input.BytesUntilLimit() > 0; }

  uint64_t read_value(uint64_t max_value = UINT64_MAX) {
    uint64_t value = 0;
    is_valid = is_valid && input.ReadVarint64(&value) && value <= max_value;
    return is_valid ? value : 0;
  }

  std::string read_text() {
    std::string text;
    is_valid &= input.ReadString(&text, static_cast<int>(read_value(max_block_bytes)));
    return text;
  }

  google::protobuf::io::CodedInputStream input;
  bool is_valid = true;
};

TimePoint add_wrapping(TimePoint time, uint64_t nanoseconds) {
  return TimePoint(Duration(time.time_since_epoch().count() + nanoseconds));
}

}  // namespace

uint32_t BlockHeader::compute_header_checksum() const {
  return compute_crc32c(view_struct(*this).first(offsetof(BlockHeader, header_checksum)));
}

BlockHeader make_block_header(std::string_view body, TimePoint watermark, uint32_t block_index) {
  BlockHeader header{.body_bytes = static_cast<uint32_t>(body.size()),
                     .body_checksum = compute_crc32c(view_bytes(body)),
                     .watermark_ns = watermark.time_since_epoch().count(),
                     .block_index = block_index};
  header.header_checksum = header.compute_header_checksum();
  return header;
}

std::string encode_header(const HistoryHeader& header) {
  std::string body;
  append_varints(body, header.first_write_id, header.has_zeroing_writes, header.clock_id.size());
  body += header.clock_id;
  for (const VolumeIdentity& volume : header.volumes) {
    append_varints(body, volume.key, volume.name.size());
    body += volume.name;
  }
  return body;
}

std::optional<HistoryHeader> decode_header(std::string_view body) {
  Decoder decoder(body);
  HistoryHeader header{.first_write_id = decoder.read_value(),
                       .has_zeroing_writes = decoder.read_value() != 0};
  header.clock_id = decoder.read_text();
  while (decoder.has_more()) {
    header.volumes.push_back({.key = decoder.read_value(), .name = decoder.read_text()});
  }
  return decoder.is_valid ? std::optional(std::move(header)) : std::nullopt;
}

void encode_operation(const Operation& operation, TimePoint previous_time, std::string& body) {
  append_varints(body, operation.type, operation.outcome, operation.nvme_status,
                 operation.volume_index, operation.first_sector, operation.sector_count,
                 operation.attempt_count, (operation.completion_time - previous_time).count(),
                 (operation.completion_time - operation.issue_time).count(),
                 (operation.issue_time - operation.scheduled_time).count());
  if (operation.type == OperationType::write) {
    append_varints(body, operation.write_id);
  }
  for (const SectorRun& run : operation.contents) {
    append_varints(body, run.sector_count, run.write_id);
  }
}

bool decode_operations(std::string_view body, const HistoryHeader& header,
                       OperationVisitor visitor) {
  Decoder decoder(body);
  Operation operation;
  std::vector<SectorRun> contents;
  while (decoder.has_more()) {
    operation.type =
        static_cast<OperationType>(decoder.read_value(static_cast<uint64_t>(OperationType::flush)));
    operation.outcome =
        static_cast<Outcome>(decoder.read_value(static_cast<uint64_t>(Outcome::abandoned)));
    operation.nvme_status = decoder.read_value(UINT16_MAX);
    operation.volume_index = decoder.read_value(UINT32_MAX);
    operation.first_sector = decoder.read_value(INT64_MAX);
    operation.sector_count = decoder.read_value(UINT32_MAX);
    operation.attempt_count = decoder.read_value(UINT32_MAX);
    operation.completion_time = add_wrapping(operation.completion_time, decoder.read_value());
    operation.issue_time = add_wrapping(operation.completion_time, -decoder.read_value(INT64_MAX));
    operation.scheduled_time = add_wrapping(operation.issue_time, -decoder.read_value());
    operation.write_id =
        operation.type == OperationType::write ? decoder.read_value() : zero_contents;

    contents.clear();
    const bool has_contents =
        operation.type == OperationType::read && operation.outcome == Outcome::success;
    for (uint32_t remaining_count = has_contents ? operation.sector_count : 0;
         remaining_count > 0 && decoder.is_valid;) {
      contents.push_back(
          {.sector_count = static_cast<uint32_t>(decoder.read_value(remaining_count)),
           .write_id = decoder.read_value()});
      remaining_count -= contents.back().sector_count;
    }
    operation.contents = contents;
    if (!decoder.is_valid || operation.volume_index >= header.volumes.size()) {
      return false;
    }
    visitor(operation);
  }
  return true;
}

}  // namespace dyad::history
