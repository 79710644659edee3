// NVMe/TCP PDUs, and their framing for both the host and the controller. A PDU is a header, an
// optional header digest, padding, data and an optional data digest. Digests are CRC32C.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/base/checksum.h"
#include "common/nvme_wire/nvme.h"

namespace dyad::nvme {

enum class PduType : uint8_t {
  ic_request = 0x00,
  ic_response = 0x01,
  h2c_termination = 0x02,
  c2h_termination = 0x03,
  command = 0x04,
  response = 0x05,
  h2c_data = 0x06,
  c2h_data = 0x07,
  r2t = 0x09,
};

constexpr uint8_t pdu_flag_header_digest = 1U << 0;
constexpr uint8_t pdu_flag_data_digest = 1U << 1;
constexpr uint8_t pdu_flag_last = 1U << 2;     // The last data PDU of a command or an R2T.
constexpr uint8_t pdu_flag_success = 1U << 3;  // C2HData that also completes its command.

// Bits of InitializePdu::dgst.
constexpr uint8_t enable_header_digest = 1U << 0;
constexpr uint8_t enable_data_digest = 1U << 1;

constexpr uint32_t digest_bytes = 4;
constexpr uint32_t admin_capsule_data_bytes = 8192;
constexpr uint32_t max_termination_data_bytes = 128;

struct CommonHeader {
  PduType type = PduType::ic_request;
  uint8_t flags = 0;
  uint8_t hlen = 0;   // The header's length, without its digest.
  uint8_t pdo = 0;    // The data's offset, or 0 if there is no data.
  uint32_t plen = 0;  // The whole PDU's length.
};

// ICReq and ICResp.
struct InitializePdu {
  CommonHeader common{.type = PduType::ic_request};
  uint16_t pfv = 0;
  uint8_t pda = 0;  // The sender needs data aligned to 4 * (pda + 1) bytes.
  uint8_t dgst = 0;
  uint32_t limit = 0;  // ICReq: MAXR2T. ICResp: MAXH2CDATA.
  Reserved<112> reserved16{};
};

// The FES field of a termination request.
enum class FatalStatus : uint16_t {
  invalid_header_field = 1,
  sequence_error = 2,
  header_digest_error = 3,
  data_out_of_range = 4,
  data_limit_exceeded = 5,
  unsupported_parameter = 6,
};

// H2CTermReq and C2HTermReq. The data is the header of the offending PDU.
struct TerminationPdu {
  CommonHeader common{.type = PduType::c2h_termination};
  FatalStatus fes = FatalStatus::invalid_header_field;
  uint16_t fei_low = 0;
  uint16_t fei_high = 0;
  Reserved<10> reserved14{};
};

struct CommandPdu {
  CommonHeader common{.type = PduType::command};
  Command command;
};

struct ResponsePdu {
  CommonHeader common{.type = PduType::response};
  Completion completion;
};

// H2CData, C2HData and R2T.
struct TransferPdu {
  CommonHeader common;
  uint16_t cid = 0;
  uint16_t ttag = 0;  // Chosen in R2T, repeated in H2CData, and reserved in C2HData.
  uint32_t offset_bytes = 0;
  uint32_t length_bytes = 0;
  Reserved<4> reserved20{};
};

static_assert(sizeof(InitializePdu) == 128 && sizeof(TerminationPdu) == 24);
static_assert(sizeof(CommandPdu) == 72 && sizeof(ResponsePdu) == 24 && sizeof(TransferPdu) == 24);

// What ICReq and ICResp negotiated. It does not apply to those two or to termination requests,
// which are encoded with the default.
struct PduFormat {
  bool has_header_digest = false;
  bool has_data_digest = false;
  uint32_t data_alignment_bytes = 4;  // Of the PDUs sent.
};

// Returns the format for a connection whose peer sent `pdu`.
PduFormat get_pdu_format(const InitializePdu& pdu);

// A violation of the transport protocol, which ends the connection.
struct PduError {
  FatalStatus status = FatalStatus::invalid_header_field;
  uint32_t information = 0;  // FEI: the offset of the offending field, or the received digest.
  std::string message;
};

// The validated layout of a PDU. Its functions take input that starts with that PDU.
struct PduLayout {
  CommonHeader common;
  uint32_t data_offset = 0;  // The length of everything before the data. 0: incomplete.
  uint32_t data_bytes = 0;

  bool has_header() const { return data_offset != 0; }
  bool is_complete(Bytes input) const { return has_header() && input.size() >= common.plen; }

  // `Header` is the struct for common.type.
  template <WireStruct Header>
  Header get_header(Bytes input) const {
    return *take_struct<Header>(input);
  }
  // These two need is_complete(input). A PDU without a data digest counts as valid.
  Bytes get_data(Bytes input) const { return input.subspan(data_offset, data_bytes); }
  bool is_data_digest_valid(Bytes input) const;
};

// Validates the type, lengths, digest flags and header digest of the PDU that starts `input`, and
// fills `layout`. layout.has_header() is false if `input` ends before the PDU's data starts. The
// caller must limit layout.data_bytes before it waits for the data.
[[nodiscard]] std::optional<PduError> parse_pdu_header(Bytes input, const PduFormat& format,
                                                       PduLayout& layout);

size_t compute_pdu_bytes(size_t header_bytes, size_t data_bytes, const PduFormat& format);

// Writes a PDU to `output`, whose size is compute_pdu_bytes(). Sets the lengths and digest flags in
// the CommonHeader that starts `header`.
void encode_pdu(Bytes header, Bytes data, const PduFormat& format, MutableBytes output);
// As encode_pdu, for only the bytes that precede the data.
void encode_pdu_header(Bytes header, size_t data_bytes, const PduFormat& format,
                       MutableBytes output);

// Encodes a PDU at the end of `output`, such as a Stream.
template <typename Output, WireStruct Header>
void write_pdu(Output& output, const PduFormat& format, const Header& header, Bytes data = {}) {
  encode_pdu(view_struct(header), data, format,
             output.append_output(compute_pdu_bytes(sizeof(Header), data.size(), format)));
}

// As write_pdu, but `output` may retain `owner` instead of copying `data`, which is not empty.
template <typename Output, WireStruct Header>
void write_shared_pdu(Output& output, const PduFormat& format, const Header& header, Bytes data,
                      const std::shared_ptr<const void>& owner) {
  const size_t trailer_bytes = format.has_data_digest ? digest_bytes : 0;
  const size_t data_offset =
      compute_pdu_bytes(sizeof(Header), data.size(), format) - data.size() - trailer_bytes;
  encode_pdu_header(view_struct(header), data.size(), format, output.append_output(data_offset));
  output.write_shared(data, owner);
  if (format.has_data_digest) {
    output.write(view_struct(compute_crc32c(data)));
  }
}

}  // namespace dyad::nvme
