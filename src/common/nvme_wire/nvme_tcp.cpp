#include "common/nvme_wire/nvme_tcp.h"

#include <fmt/core.h>

#include <algorithm>

namespace dyad::nvme {
namespace {

struct PduTraits {
  uint8_t header_bytes = 0;  // 0: the type is undefined.
  bool allows_digests = false;
  bool allows_data = false;
};

constexpr PduTraits get_traits(PduType type) {
  switch (type) {
    case PduType::ic_request:
    case PduType::ic_response:
      return {.header_bytes = sizeof(InitializePdu)};
    case PduType::h2c_termination:
    case PduType::c2h_termination:
      return {.header_bytes = sizeof(TerminationPdu), .allows_data = true};
    case PduType::command:
      return {.header_bytes = sizeof(CommandPdu), .allows_digests = true, .allows_data = true};
    case PduType::response:
      return {.header_bytes = sizeof(ResponsePdu), .allows_digests = true};
    case PduType::h2c_data:
    case PduType::c2h_data:
      return {.header_bytes = sizeof(TransferPdu), .allows_digests = true, .allows_data = true};
    case PduType::r2t:
      return {.header_bytes = sizeof(TransferPdu), .allows_digests = true};
  }
  return {};
}

[[gnu::cold]] PduError make_field_error(const CommonHeader& common, uint32_t field_offset,
                                        std::string_view cause) {
  return {.information = field_offset,
          .message = fmt::format("{} in PDU with type={:#x} flags={:#x} hlen={} pdo={} plen={}",
                                 cause, static_cast<uint8_t>(common.type), common.flags,
                                 common.hlen, common.pdo, common.plen)};
}

uint32_t load_digest(Bytes input) { return *take_struct<uint32_t>(input); }

void store_digest(Bytes covered, std::byte* output) {
  const uint32_t digest = compute_crc32c(covered);
  std::memcpy(output, &digest, sizeof(digest));
}

size_t compute_data_offset(size_t header_bytes, const PduFormat& format) {
  const size_t header_end = header_bytes + (format.has_header_digest ? digest_bytes : 0);
  // Every header is a multiple of 4 bytes, so the usual alignment needs no division.
  return format.data_alignment_bytes == 4 ? header_end
                                          : round_up(header_end, format.data_alignment_bytes);
}

// Sets the data range of `layout`, whose header and header digest end at `header_end`.
std::optional<PduError> locate_data(uint32_t header_end, const PduFormat& format,
                                    PduLayout& layout) {
  const CommonHeader& common = layout.common;
  const PduTraits traits = get_traits(common.type);
  if (common.plen < header_end || (common.plen > header_end && !traits.allows_data)) {
    return make_field_error(common, offsetof(CommonHeader, plen), "invalid plen");
  }
  if (common.plen == header_end || !traits.allows_digests) {
    layout.data_offset = header_end;
    layout.data_bytes = common.plen - header_end;
    layout.common.flags &= static_cast<uint8_t>(~pdu_flag_data_digest);
    return std::nullopt;
  }
  if (((common.flags & pdu_flag_data_digest) != 0) != format.has_data_digest) {
    return make_field_error(common, offsetof(CommonHeader, flags),
                            "data digest flag differs from the negotiated value");
  }
  const uint32_t data_end = common.plen - (format.has_data_digest ? digest_bytes : 0);
  if (common.pdo < header_end || common.pdo > data_end) {
    return make_field_error(common, offsetof(CommonHeader, pdo), "invalid pdo");
  }
  layout.data_offset = common.pdo;
  layout.data_bytes = data_end - common.pdo;
  return std::nullopt;
}

}  // namespace

PduFormat get_pdu_format(const InitializePdu& pdu) {
  return {.has_header_digest = (pdu.dgst & enable_header_digest) != 0,
          .has_data_digest = (pdu.dgst & enable_data_digest) != 0,
          .data_alignment_bytes = 4 * ((pdu.pda & 31U) + 1)};
}

bool PduLayout::is_data_digest_valid(Bytes input) const {
  return (common.flags & pdu_flag_data_digest) == 0 ||
         compute_crc32c(get_data(input)) == load_digest(input.subspan(data_offset + data_bytes));
}

std::optional<PduError> parse_pdu_header(Bytes input, const PduFormat& format, PduLayout& layout) {
  layout = {};
  if (input.size() < sizeof(CommonHeader)) {
    return std::nullopt;
  }
  layout.common = layout.get_header<CommonHeader>(input);
  const CommonHeader& common = layout.common;
  const PduTraits traits = get_traits(common.type);
  if (traits.header_bytes == 0) {
    return make_field_error(common, offsetof(CommonHeader, type), "undefined type");
  }
  if (common.hlen != traits.header_bytes) {
    return make_field_error(common, offsetof(CommonHeader, hlen), "invalid hlen");
  }
  const bool has_digest = traits.allows_digests && format.has_header_digest;
  if (traits.allows_digests && ((common.flags & pdu_flag_header_digest) != 0) != has_digest) {
    return make_field_error(common, offsetof(CommonHeader, flags),
                            "header digest flag differs from the negotiated value");
  }
  const uint32_t header_end = common.hlen + (has_digest ? digest_bytes : 0);
  if (input.size() < header_end) {
    return std::nullopt;
  }
  if (has_digest) {
    const uint32_t digest = load_digest(input.subspan(common.hlen));
    if (digest != compute_crc32c(input.first(common.hlen))) {
      PduError error = make_field_error(common, digest, "header digest mismatch");
      error.status = FatalStatus::header_digest_error;
      return error;
    }
  }
  std::optional<PduError> error = locate_data(header_end, format, layout);
  if (input.size() < layout.data_offset) {
    layout.data_offset = 0;
  }
  return error;
}

size_t compute_pdu_bytes(size_t header_bytes, size_t data_bytes, const PduFormat& format) {
  if (data_bytes == 0) {
    return header_bytes + (format.has_header_digest ? digest_bytes : 0);
  }
  return compute_data_offset(header_bytes, format) + data_bytes +
         (format.has_data_digest ? digest_bytes : 0);
}

void encode_pdu_header(Bytes header, size_t data_bytes, const PduFormat& format,
                       MutableBytes output) {
  const bool has_data_digest = format.has_data_digest && data_bytes > 0;
  CommonHeader common;
  std::memcpy(&common, header.data(), sizeof(common));
  common.flags |= static_cast<uint8_t>((format.has_header_digest ? pdu_flag_header_digest : 0) |
                                       (has_data_digest ? pdu_flag_data_digest : 0));
  common.hlen = static_cast<uint8_t>(header.size());
  common.pdo = static_cast<uint8_t>(data_bytes == 0 ? 0 : output.size());
  common.plen =
      static_cast<uint32_t>(output.size() + data_bytes + (has_data_digest ? digest_bytes : 0));
  std::memcpy(output.data(), header.data(), header.size());
  std::memcpy(output.data(), &common, sizeof(common));
  if (format.has_header_digest) {
    store_digest(output.first(header.size()), &output[header.size()]);
  }
  // Without this, the padding would show the peer what the output buffer held before.
  std::ranges::fill(output.subspan(header.size() + (format.has_header_digest ? digest_bytes : 0)),
                    std::byte{0});
}

void encode_pdu(Bytes header, Bytes data, const PduFormat& format, MutableBytes output) {
  const size_t data_offset =
      data.empty() ? output.size() : compute_data_offset(header.size(), format);
  encode_pdu_header(header, data.size(), format, output.first(data_offset));
  if (!data.empty()) {
    std::memcpy(&output[data_offset], data.data(), data.size());
    if (format.has_data_digest) {
      store_digest(data, &output[data_offset + data.size()]);
    }
  }
}

}  // namespace dyad::nvme
