#include "controller/frontend/nvme/handshake.h"

namespace dyad::nvme {
namespace {

constexpr uint8_t max_pda = 31;

}  // namespace

Handshake::Handshake(WorkerContext& context, std::unique_ptr<Socket> socket, uint64_t id,
                     uint32_t port_index)
    : Connection(context, std::move(socket), {}), id_(id), port_index_(port_index) {
  timeout_timer_ = context.reactor.create_timer([this] {
    fail(fmt::format("no Connect command within {} ms", to_milliseconds(handshake_timeout)));
  });
  timeout_timer_->start(handshake_timeout);
}

void Handshake::resume_with_refusal(const ConnectRequest& request, const ConnectRefusal& refusal) {
  format_ = request.format;
  state_ = State::awaiting_connect;
  send_refusal(request.command.cid, refusal);
}

size_t Handshake::on_receive(Bytes input) {
  size_t consumed_bytes = 0;
  while (is_open() && state_ != State::detaching) {
    const size_t pdu_bytes = receive_pdu(input.subspan(consumed_bytes));
    if (pdu_bytes == 0) {
      break;
    }
    consumed_bytes += pdu_bytes;
  }
  return consumed_bytes;
}

size_t Handshake::handle_pdu(const PduLayout& layout, Bytes input) {
  if (state_ == State::awaiting_ic_request && layout.common.type == PduType::ic_request) {
    handle_ic_request(layout.get_header<InitializePdu>(input), input);
  } else if (state_ == State::awaiting_connect && layout.common.type == PduType::command) {
    handle_command(layout, input);
  } else {
    terminate_on_unexpected_pdu(layout, input);
    return 0;
  }
  return layout.common.plen;
}

void Handshake::on_stream_destroyed() {
  context_.router.destroy_handshake(context_.worker_index, id_);
}

std::string Handshake::describe_peer() const {
  return fmt::format("new connection on port {}", port_index_);
}

void Handshake::handle_ic_request(const InitializePdu& request, Bytes input) {
  if (request.pfv != 0) {
    terminate({.status = FatalStatus::unsupported_parameter,
               .information = offsetof(InitializePdu, pfv),
               .message = fmt::format("ICReq pfv={} is not 0", request.pfv)},
              input);
    return;
  }
  if (request.pda > max_pda) {
    terminate({.information = offsetof(InitializePdu, pda),
               .message = fmt::format("ICReq hpda={} exceeds {}", request.pda, max_pda)},
              input);
    return;
  }
  send_pdu(InitializePdu{
      .common = {.type = PduType::ic_response},
      .dgst = static_cast<uint8_t>(request.dgst & (enable_header_digest | enable_data_digest)),
      .limit = context_.options.transfer_limit_bytes});
  format_ = get_pdu_format(request);
  state_ = State::awaiting_connect;
}

void Handshake::handle_command(const PduLayout& layout, Bytes input) {
  const auto command = std::bit_cast<ConnectCommand>(layout.get_header<CommandPdu>(input).command);
  Bytes data = layout.get_data(input);
  if (command.opcode != fabrics_opcode || command.fctype != FabricsType::connect) {
    send_refusal(command.cid,
                 {.status = CommandStatus::command_sequence_error,
                  .cause = fmt::format("opcode={:#x} precedes Connect", command.opcode)});
  } else if (data.size() != sizeof(ConnectData)) {
    send_refusal(command.cid, {.status = CommandStatus::invalid_sgl_length,
                               .cause = fmt::format("Connect has {} bytes in its capsule, not {}",
                                                    data.size(), sizeof(ConnectData))});
  } else if (!layout.is_data_digest_valid(input)) {
    send_refusal(command.cid, {.status = CommandStatus::transient_transport_error,
                               .cause = "data digest mismatch in Connect"});
  } else {
    auto request =
        std::make_unique<ConnectRequest>(ConnectRequest{.port_index = port_index_,
                                                        .format = format_,
                                                        .command = command,
                                                        .data = *take_struct<ConnectData>(data)});
    state_ = State::detaching;
    stream_->detach([this, request = std::move(request)](std::unique_ptr<Socket> socket) mutable {
      request->socket = std::move(socket);
      context_.router.route_connect(context_.worker_index, std::move(request));
      close();
    });
  }
}

// Never sets DNR, with which Linux deletes a reconnecting controller for good.
void Handshake::send_refusal(uint16_t cid, const ConnectRefusal& refusal) {
  context_.log_host_error(describe_peer(), fmt::format("refused: {}", refusal.cause));
  ResponsePdu response{.completion = {.result = refusal.result, .cid = cid}};
  response.completion.set_status(refusal.status, false);
  send_pdu(response);
  if (stream_->get_unsent_bytes() > page_bytes) {
    fail("the host does not read its responses");
  }
}

}  // namespace dyad::nvme
