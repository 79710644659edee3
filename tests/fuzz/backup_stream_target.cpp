// The reader of an export's stream returns only ascending ranges within the volume, and accepts no
// stream whose bytes have changed since their checksums.
#include "common/base/check.h"
#include "common/base/crc64.h"
#include "fuzz/targets.h"
#include "support/backup_streams.h"

namespace dyad::fuzz {
namespace {

// Its fields are mutated before the checksums, so that the reader's other checks decide.
std::string build_backup_stream(Input& input) {
  backup::StreamHeader header = input.mutate_struct(backup::make_test_header(mib));
  update_checksum(header);
  std::string stream = encode_message(header);
  backup::StreamDigest digest{.chain = header.checksum};
  uint64_t offset_bytes = 0;
  for (uint32_t count = input.take_index(16); count > 0; --count) {
    const auto kind = input.choose_value(
        {backup::RecordKind::data, backup::RecordKind::zeros, backup::RecordKind::first_optional});
    const uint64_t length_bytes = uint64_t{sector_bytes} * (1 + input.take_index(8));
    offset_bytes += uint64_t{sector_bytes} * input.take_index(8);
    const std::string payload(
        input.mutate_number<uint16_t>(kind == backup::RecordKind::zeros ? 0 : length_bytes), 'd');
    const size_t record_offset = stream.size();
    append_record(stream, input.mutate_number(kind), input.mutate_number(offset_bytes),
                  input.mutate_number(length_bytes), view_bytes(payload));
    offset_bytes += length_bytes;
    Bytes record = view_bytes(stream).subspan(record_offset);
    const uint64_t checksum = take_struct<backup::RecordHeader>(record).value().checksum;
    ++digest.record_count;
    digest.chain =
        compute_crc64(view_struct(std::array{digest.record_count, digest.chain, checksum}));
  }
  append_record(stream, backup::RecordKind::end, 0, 0, view_struct(input.mutate_struct(digest)));
  return stream;
}

}  // namespace

bool fuzz_backup_stream(Input& input) {
  const std::string stream = build_backup_stream(input);
  const std::string mutated = input.mutate_message(stream);
  uint64_t end_offset = 0;
  const Status status = backup::visit_stream(
      mutated, [&](const backup::StreamHeader& header, const backup::Record& record) {
        CHECK(record.header.offset_bytes >= end_offset && record.header.length_bytes > 0);
        end_offset = record.header.get_end_offset();
        CHECK(end_offset > record.header.offset_bytes && end_offset <= header.size_bytes);
        CHECK(record.payload.empty() || record.payload.size() == record.header.length_bytes);
      });
  CHECK(!status.ok() || mutated == stream);
  return status.ok();
}

}  // namespace dyad::fuzz
