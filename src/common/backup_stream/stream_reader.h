#pragma once

#include <functional>
#include <vector>

#include "common/backup_stream/stream_format.h"

namespace dyad::backup {

// What one request of the API carries at most: data, and records of any kind.
constexpr uint64_t max_chunk_data_bytes = 8 * mib;
constexpr size_t max_chunk_record_count = 4096;
constexpr uint64_t max_chunk_bytes =
    max_chunk_data_bytes + max_chunk_record_count * sizeof(RecordHeader);

// Reads and verifies a stream from front to back, in bounded memory.
class StreamReader {
 public:
  // Fills its argument, and returns a lower count only at the end of the input.
  using Source = std::function<StatusOr<size_t>(MutableBytes)>;

  static StatusOr<StreamReader> open(Source source);

  const StreamHeader& get_header() const { return header_; }
  // Returns the next record that has a range, whose payload is valid until the next call. It
  // returns nullopt once it has verified the end record and the end of the input.
  StatusOr<std::optional<Record>> read_record();

 private:
  StreamReader(Source source, const StreamHeader& header)
      : source_(std::move(source)), header_(header) {}

  StatusOr<Record> read_any_record();

  Source source_;
  StreamHeader header_;
  RecordSequence sequence_{header_};
  std::vector<std::byte> buffer_;
};

}  // namespace dyad::backup
