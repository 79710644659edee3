#include "conformance/iscsi/initiator.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"
#include "controller/frontend/iscsi/text.h"

namespace dyad::iscsi {
namespace {

// Every target accepts this much in one PDU.
constexpr size_t segment_bytes = 4 * kib;
constexpr uint8_t simple_task_attribute = 0x01;

constexpr uint8_t to_byte(Opcode opcode) { return static_cast<uint8_t>(opcode); }

scsi::Outcome get_outcome(const ResponseHeader& header, Bytes data) {
  const scsi::FixedSenseData sense = take_struct<SenseSegment>(data).value_or(SenseSegment()).sense;
  return {header.status, sense.sense_key, static_cast<uint16_t>(sense.sense_code)};
}

}  // namespace

scsi::Cdb make_block_cdb(uint8_t opcode, uint64_t first_block, uint32_t block_count) {
  struct Fields {
    uint8_t opcode;
    uint8_t flags;
    BigEndian<8> first_block;
    BigEndian<4> block_count;
    BigEndian<2> group_and_control;
  };
  return std::bit_cast<scsi::Cdb>(Fields{opcode, 0, first_block, block_count});
}

void InitiatorSession::start_login() {
  constexpr uint8_t operational_to_full_feature = 0x87;
  if (stream_) {
    return;
  }
  std::string text;
  append_key(text, "InitiatorName", options_.host_iqn);
  append_key(text, "TargetName", options_.target_iqn);
  append_key(text, "SessionType", "Normal");
  append_key(text, "HeaderDigest", options_.digests.header ? "CRC32C" : "None");
  append_key(text, "DataDigest", options_.digests.data ? "CRC32C" : "None");
  append_key(text, "ImmediateData", "Yes");
  stream_ = reactor_.connect(options_.portal, *this);
  send_request({.opcode_byte = to_byte(Opcode::login_request) | opcode_immediate,
                .flags = operational_to_full_feature,
                .lun = options_.isid << 16},
               view_bytes(text));
}

void InitiatorSession::close() {
  stream_.reset();
  is_logged_in_ = false;
  queued_tags_.clear();
  paused_r2ts_.clear();
  for (uint32_t task_tag = 0; task_tag < commands_.size(); ++task_tag) {
    if (commands_[task_tag] != nullptr) {
      complete_command(task_tag, std::nullopt);
    }
  }
}

void InitiatorSession::submit_command(InitiatorCommand& command) {
  CHECK(is_logged_in_);
  if (free_tags_.empty()) {
    free_tags_.push_back(static_cast<uint32_t>(commands_.size()));
    commands_.emplace_back();
  }
  commands_[free_tags_.back()] = &command;
  queued_tags_.push_back(free_tags_.back());
  free_tags_.pop_back();
  send_queued_commands();
}

void InitiatorSession::send_nop_out(uint32_t transfer_tag) {
  send_request({.opcode_byte = to_byte(Opcode::nop_out) | opcode_immediate,
                .task_tag = reserved_tag,
                .argument = transfer_tag});
}

void InitiatorSession::set_data_paused(bool is_paused) {
  is_data_paused_ = is_paused;
  for (const ResponseHeader& r2t : std::exchange(paused_r2ts_, {})) {
    send_data_out(r2t);
  }
}

size_t InitiatorSession::on_receive(Bytes input) {
  size_t consumed_bytes = 0;
  for (Pdu pdu; stream_ != nullptr; consumed_bytes += pdu.total_bytes) {
    const Digests digests = is_logged_in_ ? options_.digests : Digests();
    CHECK(parse_pdu(input.subspan(consumed_bytes), digests, 8 * kib, pdu).ok());
    if (pdu.total_bytes == 0) {
      break;
    }
    handle_response(std::bit_cast<ResponseHeader>(pdu.header), pdu.data);
  }
  send_queued_commands();
  return consumed_bytes;
}

void InitiatorSession::handle_response(const ResponseHeader& header, Bytes data) {
  max_cmd_sn_ = header.max_cmd_sn;
  switch (header.opcode) {
    case Opcode::login_response:
      handle_login_response(header);
      break;
    case Opcode::nop_in:
      send_nop_out(header.transfer_tag);
      break;
    case Opcode::r2t:
      send_data_out(header);
      break;
    case Opcode::data_in: {
      const MutableBytes buffer = commands_.at(header.task_tag)->data_in;
      CHECK(header.buffer_offset + data.size() <= buffer.size());
      std::memcpy(&buffer[header.buffer_offset], data.data(), data.size());
      if ((header.flags & flag_status) != 0) {
        exp_stat_sn_ = header.stat_sn + 1;
        complete_command(header.task_tag, get_outcome(header, {}));
      }
      break;
    }
    case Opcode::scsi_response:
      exp_stat_sn_ = header.stat_sn + 1;
      complete_command(header.task_tag, get_outcome(header, data));
      break;
    case Opcode::task_management_response:
      exp_stat_sn_ = header.stat_sn + 1;
      complete_command(header.task_tag,
                       header.response == 0 ? scsi::outcomes::good : scsi::outcomes::busy);
      break;
    default:
      CHECK(header.opcode == Opcode::async_message);
  }
}

void InitiatorSession::handle_login_response(const ResponseHeader& header) {
  exp_stat_sn_ = header.stat_sn + 1;
  is_logged_in_ = header.data_sn == 0 && (header.flags & flag_final) != 0;
  if (!is_logged_in_) {
    close();
  }
}

void InitiatorSession::send_request(RequestHeader header, Bytes data) {
  header.cmd_sn = cmd_sn_;
  header.exp_stat_sn = exp_stat_sn_;
  write_pdu(*stream_, is_logged_in_ ? options_.digests : Digests(), view_struct(header), data);
}

void InitiatorSession::send_queued_commands() {
  auto tag = queued_tags_.begin();
  for (; tag != queued_tags_.end() && static_cast<int32_t>(max_cmd_sn_ - cmd_sn_) >= 0; ++tag) {
    const InitiatorCommand& command = *commands_[*tag];
    if (command.management_function != 0) {
      send_request({.opcode_byte = to_byte(Opcode::task_management_request) | opcode_immediate,
                    .flags = static_cast<uint8_t>(flag_final | command.management_function),
                    .lun = scsi::encode_lun(command.lun),
                    .task_tag = *tag,
                    .argument = reserved_tag});
      continue;
    }
    const int direction =
        (command.data_in.empty() ? 0 : flag_read) | (command.data_out.empty() ? 0 : flag_write);
    send_request(
        {.opcode_byte = static_cast<uint8_t>(to_byte(Opcode::scsi_command) |
                                             (command.is_immediate ? opcode_immediate : 0)),
         .flags = static_cast<uint8_t>(flag_final | simple_task_attribute | direction),
         .lun = scsi::encode_lun(command.lun),
         .task_tag = *tag,
         .argument = command.data_in.size() + command.data_out.size(),
         .tail = command.cdb},
        command.data_out.first(
            std::min(command.data_out.size(), is_data_paused_ ? 0 : segment_bytes)));
    cmd_sn_ += command.is_immediate ? 0 : 1;
  }
  queued_tags_.erase(queued_tags_.begin(), tag);
}

void InitiatorSession::send_data_out(const ResponseHeader& r2t) {
  if (is_data_paused_) {
    paused_r2ts_.push_back(r2t);
    return;
  }
  Bytes rest = commands_.at(r2t.task_tag)->data_out.subspan(r2t.buffer_offset, r2t.byte_count);
  for (uint32_t data_sn = 0; !rest.empty(); ++data_sn) {
    const Bytes data = rest.first(std::min(rest.size(), segment_bytes));
    rest = rest.subspan(data.size());
    const std::array<BigEndian<4>, 4> tail{0, data_sn, r2t.buffer_offset + data_sn * segment_bytes,
                                           0};
    send_request({.opcode_byte = to_byte(Opcode::data_out),
                  .flags = rest.empty() ? flag_final : uint8_t{0},
                  .lun = r2t.lun,
                  .task_tag = r2t.task_tag,
                  .argument = r2t.transfer_tag,
                  .tail = std::bit_cast<scsi::Cdb>(tail)},
                 data);
  }
}

void InitiatorSession::complete_command(uint32_t task_tag, std::optional<scsi::Outcome> outcome) {
  InitiatorCommand* command = std::exchange(commands_.at(task_tag), nullptr);
  CHECK(command != nullptr);
  free_tags_.push_back(task_tag);
  std::exchange(command->on_complete, nullptr)(outcome);
}

}  // namespace dyad::iscsi
