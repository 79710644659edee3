#include "lab/initiator/queue_pair.h"

#include "common/base/limits.h"

namespace dyad::host {

using nvme::CommandStatus;
using nvme::PduType;

QueuePair::QueuePair(Reactor& reactor, const Endpoint& portal, const InitiatorOptions& options,
                     Callback<void()> on_initialized, Callback<void(const Status&)> on_failure)
    : stream_(reactor.connect(portal, *this)),
      on_initialized_(std::move(on_initialized)),
      on_failure_(std::move(on_failure)) {
  nvme::InitializePdu request;
  request.dgst = (options.has_header_digest ? nvme::enable_header_digest : 0) |
                 (options.has_data_digest ? nvme::enable_data_digest : 0);
  requested_digests_ = request.dgst;
  nvme::write_pdu(*stream_, format_, request);
}

void QueuePair::cancel_commands() {
  while (!timed_commands_.empty()) {
    nvme::Completion completion;
    completion.set_status(CommandStatus::internal_path_error, false);
    std::exchange(timed_commands_.pop_front().on_completion, nullptr)(completion);
  }
}

void QueuePair::submit_command(nvme::Command command, MutableBytes data, bool is_timed,
                               OnCompletion on_completion) {
  // Bit 0 of an opcode means that data moves to the controller.
  const bool is_to_controller = (command.opcode & 1) != 0;
  const bool is_in_capsule =
      is_to_controller && !data.empty() && data.size() <= capsule_data_limit_bytes_;
  command.cid = static_cast<uint16_t>(commands_.allocate());
  command.sgl = {.length = static_cast<uint32_t>(data.size()),
                 .type = is_in_capsule ? nvme::SglType::in_capsule : nvme::SglType::transport};
  PendingCommand& pending =
      commands_[command.cid] = {.on_completion = std::move(on_completion),
                                .data = data,
                                .is_to_controller = is_to_controller,
                                .is_timed = is_timed,
                                .transferred_bytes = is_in_capsule ? data.size() : 0,
                                .submit_age = age_};
  if (is_timed) {
    timed_commands_.push_back(pending);
  }
  nvme::write_pdu(*stream_, format_, nvme::CommandPdu{.command = command},
                  is_in_capsule ? data : Bytes());
}

Duration QueuePair::advance_age(Duration elapsed) {
  // A command has certainly been outstanding only since the call after its submission.
  const Duration oldest_age =
      timed_commands_.empty() ? Duration() : age_ - timed_commands_.front()->submit_age;
  age_ += elapsed;
  return oldest_age;
}

size_t QueuePair::on_receive(Bytes input) {
  const size_t input_bytes = input.size();
  input_age_ = age_;
  while (stream_ != nullptr) {
    nvme::PduLayout layout;
    Status status;
    if (const auto error = nvme::parse_pdu_header(input, format_, layout)) {
      status = make_input_error("{}", error->message);
    } else if (layout.data_bytes > max_transfer_bytes) {
      status = make_input_error("a PDU has {} data bytes", layout.data_bytes);
    } else if (layout.is_complete(input)) {
      status = handle_pdu(layout, input);
      input = input.subspan(layout.common.plen);
    } else {
      break;
    }
    if (!status.ok()) {
      close();
      on_failure_(status);
    }
  }
  return input_bytes - input.size();
}

Status QueuePair::handle_pdu(const nvme::PduLayout& layout, Bytes input) {
  const PduType type = layout.common.type;
  if (type == PduType::response) {
    return complete_command(layout.get_header<nvme::ResponsePdu>(input).completion);
  }
  if (type == PduType::c2h_data || type == PduType::r2t) {
    return handle_transfer(layout, input);
  }
  if (type != PduType::ic_response || !on_initialized_) {
    return make_input_error("unexpected PDU of type {}", static_cast<int>(type));
  }
  const auto response = layout.get_header<nvme::InitializePdu>(input);
  if (response.pfv != 0 || response.dgst != requested_digests_) {
    return make_input_error("ICResp has pfv={} dgst={}, expected pfv=0 dgst={}", response.pfv,
                            response.dgst, requested_digests_);
  }
  format_ = nvme::get_pdu_format(response);
  max_data_pdu_bytes_ = std::max(response.limit, page_bytes);
  std::exchange(on_initialized_, nullptr)();
  return {};
}

Status QueuePair::handle_transfer(const nvme::PduLayout& layout, Bytes input) {
  const auto transfer = layout.get_header<nvme::TransferPdu>(input);
  const bool is_r2t = layout.common.type == PduType::r2t;
  PendingCommand* command = find_command(transfer.cid);
  if (command == nullptr || command->is_to_controller != is_r2t ||
      transfer.offset_bytes != command->transferred_bytes ||
      transfer.length_bytes > command->data.size() - command->transferred_bytes ||
      (!is_r2t && transfer.length_bytes != layout.data_bytes)) {
    return make_input_error("invalid transfer: cid={} offset_bytes={} length_bytes={}",
                            transfer.cid, transfer.offset_bytes, transfer.length_bytes);
  }
  const MutableBytes data = command->data.subspan(transfer.offset_bytes, transfer.length_bytes);
  command->transferred_bytes += data.size();
  if (is_r2t) {
    send_data(transfer, data);
    return {};
  }
  std::copy_n(layout.get_data(input).data(), data.size(), data.data());
  command->has_digest_error |= !layout.is_data_digest_valid(input);
  return (layout.common.flags & nvme::pdu_flag_success) != 0
             ? complete_command({.cid = transfer.cid})
             : Status();
}

void QueuePair::set_data_paused(bool is_paused) {
  is_data_paused_ = is_paused;
  for (const auto& [request, data] : std::exchange(paused_transfers_, {})) {
    send_data(request, data);
  }
}

void QueuePair::send_data(nvme::TransferPdu request, Bytes data) {
  if (is_data_paused_) {
    paused_transfers_.emplace_back(request, data);
    return;
  }
  for (; !data.empty(); data = data.subspan(request.length_bytes)) {
    request.length_bytes = std::min<uint32_t>(data.size(), max_data_pdu_bytes_);
    request.common = {
        .type = PduType::h2c_data,
        .flags = request.length_bytes == data.size() ? nvme::pdu_flag_last : uint8_t{0}};
    nvme::write_pdu(*stream_, format_, request, data.first(request.length_bytes));
    request.offset_bytes += request.length_bytes;
  }
}

Status QueuePair::complete_command(nvme::Completion completion) {
  PendingCommand* command = find_command(completion.cid);
  const bool is_success = completion.get_status() == CommandStatus::success;
  if (command == nullptr || (is_success && command->transferred_bytes != command->data.size())) {
    return make_input_error("cid={} is not outstanding, or completed without its data",
                            completion.cid);
  }
  if (is_success && command->has_digest_error) {
    completion.set_status(CommandStatus::transient_transport_error, false);
  }
  if (command->is_timed) {
    timed_commands_.erase(*command);
  }
  commands_.release(completion.cid);
  has_completion_ = true;
  std::exchange(command->on_completion, nullptr)(completion);
  return {};
}

QueuePair::PendingCommand* QueuePair::find_command(uint16_t cid) {
  return cid < commands_.size() && commands_[cid].on_completion ? &commands_[cid] : nullptr;
}

}  // namespace dyad::host
