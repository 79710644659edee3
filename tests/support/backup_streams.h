#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "common/backup_stream/stream_reader.h"
#include "common/base/limits.h"

namespace dyad::backup {

inline StreamHeader make_test_header(uint64_t size_bytes, bool is_incremental = false) {
  StreamHeader header{.block_bytes = sector_bytes,
                      .size_bytes = size_bytes,
                      .content_id = {std::byte{2}},
                      .base_content_id = {is_incremental ? std::byte{1} : std::byte{0}},
                      .volume_name = encode_stream_name("volume"),
                      .snapshot_name = encode_stream_name("new"),
                      .base_snapshot_name = encode_stream_name(is_incremental ? "old" : "")};
  update_checksum(header);
  return header;
}

inline Status visit_stream(std::string_view stream,
                           absl::FunctionRef<void(const StreamHeader&, const Record&)> visit) {
  const auto read_bytes = [&stream](MutableBytes output) {
    const size_t byte_count = std::min(output.size(), stream.size());
    std::ranges::copy(view_bytes(stream).first(byte_count), output.begin());
    stream.remove_prefix(byte_count);
    return byte_count;
  };
  ASSIGN_OR_RETURN(StreamReader reader, StreamReader::open(read_bytes));
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<Record> record, reader.read_record());
    if (!record) {
      return {};
    }
    visit(reader.get_header(), *record);
  }
}

}  // namespace dyad::backup
