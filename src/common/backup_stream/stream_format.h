// The stream of `dyad snapshot export`. Every later release must read it. See docs/backup.md.
//
//   | StreamHeader | RecordHeader, payload | ... | RecordHeader of kind `end`, StreamDigest |
//
// Integers are little-endian, and checksums are compute_crc64. A writer sets spare fields to 0, and
// a reader ignores them.
#pragma once

#include <array>
#include <string>

#include "common/base/bytes.h"
#include "common/base/status.h"

namespace dyad::backup {

// Identifies one snapshot of one volume, on every array that imports it.
using ContentId = std::array<std::byte, 16>;
using StreamName = std::array<char, 64>;  // Padded with zeros.

constexpr std::array<char, 8> stream_magic{'D', 'Y', 'A', 'D', 'S', 'N', 'A', 'P'};
constexpr uint32_t stream_version = 1;
constexpr uint32_t max_payload_bytes = mib;

struct StreamHeader {
  std::array<char, 8> magic = stream_magic;
  uint32_t version = stream_version;
  uint32_t block_bytes = 0;
  uint64_t required_features = 0;  // A reader refuses a bit that it does not know.
  uint64_t size_bytes = 0;
  int64_t unix_time_ms = 0;  // Of the snapshot.
  ContentId content_id{};
  ContentId base_content_id{};  // Zeros in a whole stream, whose gaps read as zeros.
  StreamName volume_name{};
  StreamName snapshot_name{};
  StreamName base_snapshot_name{};
  std::array<std::byte, 240> spare{};
  uint64_t checksum = 0;  // Of the fields above.

  bool is_incremental() const { return base_content_id != ContentId(); }
  bool operator==(const StreamHeader&) const = default;
};
static_assert(sizeof(StreamHeader) == 512 && WireStruct<StreamHeader>);

enum class RecordKind : uint32_t {
  data = 1,   // The payload is the range's contents.
  zeros = 2,  // The range is discarded.
  end = 3,    // Its range is empty. Nothing follows it.
  // A reader skips this kind and the higher ones if it does not know them, and refuses others.
  first_optional = 1U << 31,
};

struct RecordHeader {
  RecordKind kind = RecordKind::data;
  uint32_t payload_bytes = 0;
  uint64_t offset_bytes = 0;  // The ranges ascend, are disjoint, and consist of whole blocks.
  uint64_t length_bytes = 0;
  uint64_t spare = 0;
  uint64_t payload_checksum = 0;
  uint64_t checksum = 0;  // Of the fields above.

  bool has_range() const { return kind == RecordKind::data || kind == RecordKind::zeros; }
  uint64_t get_end_offset() const { return offset_bytes + length_bytes; }
};
static_assert(sizeof(RecordHeader) == 48 && WireStruct<RecordHeader>);

// It detects a missing, repeated or foreign record.
struct StreamDigest {
  uint64_t record_count = 0;
  // It begins as the stream header's checksum. Each record replaces it with the checksum of three
  // integers: the new record_count, the old value, and the record's `checksum`.
  uint64_t chain = 0;

  bool operator==(const StreamDigest&) const = default;
};

struct Record {
  RecordHeader header;
  Bytes payload;
};

StreamName encode_stream_name(std::string_view name);
std::string decode_stream_name(const StreamName& name);

void update_checksum(StreamHeader& header);
StatusOr<StreamHeader> decode_stream_header(Bytes input);

void append_record(std::string& output, RecordKind kind, uint64_t offset_bytes,
                   uint64_t length_bytes, Bytes payload = {});
// Appends `data`, which begins at a page boundary. Its pages of zeros become records of kind
// `zeros` in an incremental stream, and gaps in a whole one.
void append_data(std::string& output, uint64_t offset_bytes, Bytes data, bool is_incremental);

// Both verify what they return, and remove it from the front of `input`.
StatusOr<RecordHeader> take_record_header(Bytes& input);
StatusOr<Record> take_record(Bytes& input);

// Checks the order and the ranges of consecutive records, and accumulates their digest.
class RecordSequence {
 public:
  explicit RecordSequence(const StreamHeader& header)
      : size_bytes_(header.size_bytes),
        block_bytes_(header.block_bytes),
        digest_{.chain = header.checksum} {}

  // Refuses a record of kind `end`.
  Status add_record(const RecordHeader& record);
  uint64_t get_end_offset() const { return end_offset_; }  // Of the last range.

  void append_end_record(std::string& output) const;
  Status check_end_record(const Record& record) const;

 private:
  const uint64_t size_bytes_;
  const uint32_t block_bytes_;
  uint64_t end_offset_ = 0;
  StreamDigest digest_;
};

}  // namespace dyad::backup
