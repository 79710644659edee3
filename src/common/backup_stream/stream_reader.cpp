#include "common/backup_stream/stream_reader.h"

namespace dyad::backup {

StatusOr<StreamReader> StreamReader::open(Source source) {
  std::array<std::byte, sizeof(StreamHeader)> bytes{};
  ASSIGN_OR_RETURN(const size_t byte_count, source(bytes));
  ASSIGN_OR_RETURN(const StreamHeader header,
                   decode_stream_header(std::span(bytes).first(byte_count)));
  return StreamReader(std::move(source), header);
}

StatusOr<Record> StreamReader::read_any_record() {
  constexpr size_t header_bytes = sizeof(RecordHeader);
  buffer_.resize(std::max(buffer_.size(), header_bytes));
  ASSIGN_OR_RETURN(size_t byte_count, source_(std::span(buffer_).first(header_bytes)));
  Bytes input = std::span(buffer_).first(byte_count);
  ASSIGN_OR_RETURN(const RecordHeader header, take_record_header(input));
  buffer_.resize(std::max(buffer_.size(), header_bytes + header.payload_bytes));
  ASSIGN_OR_RETURN(byte_count,
                   source_(std::span(buffer_).subspan(header_bytes, header.payload_bytes)));
  input = std::span(buffer_).first(header_bytes + byte_count);
  return take_record(input);
}

StatusOr<std::optional<Record>> StreamReader::read_record() {
  while (true) {
    ASSIGN_OR_RETURN(const Record record, read_any_record());
    if (record.header.kind == RecordKind::end) {
      RETURN_IF_ERROR(sequence_.check_end_record(record));
      break;
    }
    RETURN_IF_ERROR(sequence_.add_record(record.header));
    if (record.header.has_range()) {
      return record;
    }
  }
  ASSIGN_OR_RETURN(const size_t extra_bytes, source_(std::span(buffer_).first(1)));
  if (extra_bytes > 0) {
    return make_input_error("data follows the stream's end record: import one stream at a time");
  }
  return std::nullopt;
}

}  // namespace dyad::backup
