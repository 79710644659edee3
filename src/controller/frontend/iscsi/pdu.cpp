#include "controller/frontend/iscsi/pdu.h"

#include <algorithm>

#include "common/base/checksum.h"

namespace dyad::iscsi {
namespace {

constexpr size_t word_bytes = 4;

// Returns the size of a header or data segment with its padding and digest.
size_t get_segment_bytes(size_t content_bytes, bool has_digest) {
  return round_up(content_bytes, word_bytes) + (has_digest && content_bytes > 0 ? word_bytes : 0);
}

// In both functions, the digest is the last word of `segment`.
bool is_digest_valid(Bytes segment) {
  Bytes digest = segment.last(word_bytes);
  return take_struct<uint32_t>(digest) ==
         compute_crc32c(segment.first(segment.size() - word_bytes));
}

void store_digest(MutableBytes segment) {
  const uint32_t digest = compute_crc32c(segment.first(segment.size() - word_bytes));
  std::memcpy(segment.last(word_bytes).data(), &digest, word_bytes);
}

}  // namespace

Status parse_pdu(Bytes input, const Digests& digests, uint32_t max_data_bytes, Pdu& pdu) {
  pdu.total_bytes = 0;
  if (input.size() < header_bytes) {
    return {};
  }
  std::memcpy(&pdu.header, input.data(), header_bytes);
  const size_t data_offset = get_segment_bytes(
      header_bytes + word_bytes * pdu.header.additional_header_words, digests.header);
  if (input.size() < data_offset) {
    return {};
  }
  if (digests.header && !is_digest_valid(input.first(data_offset))) {
    return make_input_error("header digest mismatch");
  }
  const uint32_t data_bytes = pdu.header.data_bytes;
  if (data_bytes > max_data_bytes) {
    return make_input_error("DataSegmentLength={} exceeds {}", data_bytes, max_data_bytes);
  }
  const size_t segment_bytes = get_segment_bytes(data_bytes, digests.data);
  if (input.size() < data_offset + segment_bytes) {
    return {};
  }
  if (digests.data && data_bytes > 0 &&
      !is_digest_valid(input.subspan(data_offset, segment_bytes))) {
    return make_input_error("data digest mismatch");
  }
  pdu.data = input.subspan(data_offset, data_bytes);
  pdu.total_bytes = data_offset + segment_bytes;
  return {};
}

void write_pdu(Stream& stream, const Digests& digests, Bytes header, Bytes data) {
  const size_t data_offset = get_segment_bytes(header_bytes, digests.header);
  const MutableBytes output =
      stream.append_output(data_offset + get_segment_bytes(data.size(), digests.data));
  const BigEndian<3> data_bytes = data.size();
  std::memcpy(output.data(), header.data(), header_bytes);
  std::memcpy(&output[offsetof(ResponseHeader, data_bytes)], &data_bytes, sizeof(data_bytes));
  if (digests.header) {
    store_digest(output.first(data_offset));
  }
  const MutableBytes segment = output.subspan(data_offset);
  std::fill(std::copy(data.begin(), data.end(), segment.begin()), segment.end(), std::byte{0});
  if (digests.data && !data.empty()) {
    store_digest(segment);
  }
}

}  // namespace dyad::iscsi
