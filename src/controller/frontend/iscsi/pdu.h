// The PDUs of iSCSI (RFC 7143, section 11).
#pragma once

#include "common/base/status.h"
#include "common/io/stream.h"
#include "controller/frontend/scsi/command.h"

namespace dyad::iscsi {

using scsi::BigEndian;

enum class Opcode : uint8_t {
  nop_out = 0x00,
  scsi_command = 0x01,
  task_management_request = 0x02,
  login_request = 0x03,
  text_request = 0x04,
  data_out = 0x05,
  logout_request = 0x06,
  nop_in = 0x20,
  scsi_response = 0x21,
  task_management_response = 0x22,
  login_response = 0x23,
  text_response = 0x24,
  data_in = 0x25,
  logout_response = 0x26,
  r2t = 0x31,
  async_message = 0x32,
  reject = 0x3F,
};

constexpr uint8_t opcode_immediate = 0x40;
constexpr uint8_t flag_final = 0x80;     // In a login PDU, the transit bit.
constexpr uint8_t flag_continue = 0x40;  // Login and text.
constexpr uint8_t flag_read = 0x40;      // SCSI command.
constexpr uint8_t flag_write = 0x20;
constexpr uint8_t flag_overflow = 0x04;  // SCSI response and Data-In.
constexpr uint8_t flag_underflow = 0x02;
constexpr uint8_t flag_status = 0x01;  // Data-In.

constexpr uint32_t reserved_tag = 0xFFFFFFFF;

// The basic header segment of every PDU from an initiator.
struct RequestHeader {
  uint8_t opcode_byte = 0;
  uint8_t flags = flag_final;
  uint8_t max_version = 0;
  uint8_t min_version = 0;
  uint8_t additional_header_words = 0;
  BigEndian<3> data_bytes;
  BigEndian<8> lun;  // In a login, the ISID and the TSIH.
  BigEndian<4> task_tag;
  // A command's expected transfer length, a referenced task tag, or a target transfer tag.
  BigEndian<4> argument;
  BigEndian<4> cmd_sn;
  BigEndian<4> exp_stat_sn;
  scsi::Cdb tail{};  // A command's CDB.

  Opcode get_opcode() const { return static_cast<Opcode>(opcode_byte & 0x3F); }
  bool is_immediate() const { return (opcode_byte & opcode_immediate) != 0; }
  bool has_flag(uint8_t flag) const { return (flags & flag) != 0; }
  uint32_t get_ref_cmd_sn() const { return scsi::load_field<4>(view_struct(tail), 0); }
  uint32_t get_data_sn() const { return scsi::load_field<4>(view_struct(tail), 4); }
  uint32_t get_buffer_offset() const { return scsi::load_field<4>(view_struct(tail), 8); }
};

// The basic header segment of every PDU from the target.
struct ResponseHeader {
  Opcode opcode = Opcode::reject;
  uint8_t flags = flag_final;
  uint8_t response = 0;
  scsi::StatusByte status = scsi::StatusByte::good;
  uint8_t additional_header_words = 0;
  BigEndian<3> data_bytes;
  BigEndian<8> lun;
  BigEndian<4> task_tag = reserved_tag;
  BigEndian<4> transfer_tag;
  BigEndian<4> stat_sn;
  BigEndian<4> exp_cmd_sn;
  BigEndian<4> max_cmd_sn;
  BigEndian<4> data_sn;  // Also R2TSN, ExpDataSN, and in its high half the status of a login.
  BigEndian<4> buffer_offset;
  BigEndian<4> byte_count;  // The residual count, or the length that an R2T requests.
};

constexpr size_t header_bytes = 48;
static_assert(sizeof(RequestHeader) == header_bytes && sizeof(ResponseHeader) == header_bytes);

// The data segment of a SCSI response or an asynchronous message.
struct SenseSegment {
  BigEndian<2> length = sizeof(scsi::FixedSenseData);
  scsi::FixedSenseData sense;
};

struct Digests {
  bool header = false;
  bool data = false;
};

// A PDU inside a connection's input.
struct Pdu {
  RequestHeader header;
  Bytes data;
  size_t total_bytes = 0;  // 0 if the PDU is incomplete.
};

// Parses the PDU that starts `input`. Fails on a wrong digest or too long a data segment.
Status parse_pdu(Bytes input, const Digests& digests, uint32_t max_data_bytes, Pdu& pdu);

// Appends a PDU to the output. `header` has header_bytes, and its data length is filled in.
void write_pdu(Stream& stream, const Digests& digests, Bytes header, Bytes data);

}  // namespace dyad::iscsi
