#include "common/base/check.h"
#include "common/base/checksum.h"
#include "enclosure/server/store_copy_format.h"
#include "fuzz/targets.h"
#include "support/store_updates.h"

namespace dyad::fuzz {
namespace {

using enclosure::CopyRecordHeader;

// Returns the record with valid checksums of mutated contents.
std::string mutate_copy_record(Input& input, const enclosure::AlignedBuffer& pages) {
  Bytes record = std::as_bytes(std::span(pages));
  CopyRecordHeader header = *take_struct<CopyRecordHeader>(record);
  const std::string payload =
      input.mutate_message(std::string(view_text(record.first(header.payload_bytes))));
  header.payload_bytes = static_cast<uint32_t>(payload.size());
  header.payload_checksum = compute_crc32c(view_bytes(payload));
  header = input.mutate_struct(header);
  header.header_checksum = header.compute_header_checksum();
  std::string result = encode_message(header, payload);
  result.resize(round_up(result.size(), page_bytes));
  return result;
}

}  // namespace

bool fuzz_store_copy(Input& input) {
  std::mt19937_64 random(input.take_value<uint32_t>());
  enclosure::StoredState state{.enclosure_id = 7};
  std::string area;
  for (uint32_t count = 1 + input.take_index(6); count > 0; --count) {
    const enclosure::StateUpdate update = draw_state_update(random, state);
    area += mutate_copy_record(
        input, encode_copy_record(area.empty() ? make_snapshot(state, update) : update,
                                  state.enclosure_id));
    apply_update(update, state);
  }
  const StatusOr<std::string> log =
      enclosure::read_copy_log(area.size(), [&](uint64_t offset, MutableBytes output) {
        CHECK_LE(offset + output.size(), area.size());
        std::memcpy(output.data(), &area[offset], output.size());
        return Status();
      });
  CHECK(log.ok());
  const std::optional<enclosure::StoredState> decoded =
      enclosure::decode_copy_log(view_bytes(*log));
  CHECK(input.get_mutation_count() > 0 || (decoded && are_states_equal(*decoded, state)));
  CHECK(!decoded || get_position(*decoded).run_id == decoded->history->runs.back().id);
  return decoded && get_position(*decoded) == get_position(state);
}

bool fuzz_record_set(Input& input) {
  RecordSet records;
  for (uint32_t count = input.take_index(12); count > 0; --count) {
    const RecordTable table{input.take_value<uint8_t>()};
    const std::string key = qualify_key(table, std::to_string(input.take_index(20)));
    // Most values are short, so that mutations reach the lengths and the keys.
    const size_t value_bytes = input.take_index(32) == 0 ? 8 * kib : input.take_index(4);
    records.apply_changes({{key, std::string(value_bytes, 'v')}});
  }
  std::string encoded;
  records.visit_records([&](const KeyedRecord& record) {
    RecordSet single;
    single.apply_changes({{std::string(record.key), std::string(record.value)}});
    encoded += input.mutate_message(single.encode_records(/*is_mirrored_only=*/false));
  });
  const StatusOr<RecordSet> decoded = RecordSet::decode_records(encoded);
  CHECK(input.get_mutation_count() > 0 || (decoded.ok() && *decoded == records));
  if (decoded.ok()) {
    decoded->check_invariants();
    CHECK(decoded->encode_records(/*is_mirrored_only=*/false) == encoded);
  }
  return decoded.ok();
}

}  // namespace dyad::fuzz
