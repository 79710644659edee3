#include "controller/frontend/iscsi/handshake.h"

namespace dyad::iscsi {

Handshake::Handshake(WorkerContext& context, std::unique_ptr<Socket> socket, uint64_t id,
                     uint32_t port_index)
    : Connection(context, std::move(socket), {}, max_login_segment_bytes),
      id_(id),
      port_index_(port_index),
      login_(context.reactor, get_portal_group_tag(context.options.slot, port_index)),
      confirmer_(context.options, context.reactor, login_confirmation_timeout),
      timeout_timer_(context.reactor.create_timer([this] {
        fail(fmt::format("no complete login within {} ms", to_milliseconds(login_timeout)));
      })) {
  timeout_timer_->start(login_timeout);
}

void Handshake::refuse_login(LoginResponse& response, const LoginRefusal& refusal) {
  context_.error_log.log_error(describe_peer(), "refusing the login: " + refusal.cause);
  response.set_refusal(refusal.status);
  send_response(response);
  close_after_output();
}

// open-iscsi stops logging in after such a refusal, so it needs a current catalog.
void Handshake::refuse_host(LoginResponse response, LoginRefusal refusal) {
  stop_input();
  confirmer_.confirm_catalog([this, response = std::move(response),
                              refusal = std::move(refusal)](bool is_confirmed) mutable {
    if (!is_confirmed || !login_.get_result().matches_catalog(*context_.catalog->catalog)) {
      refusal = {LoginStatus::service_unavailable, "the configuration may be out of date"};
    }
    if (is_open()) {
      refuse_login(response, refusal);
    }
  });
}

void Handshake::handle_pdu(const Pdu& pdu) {
  if (pdu.header.get_opcode() != Opcode::login_request) {
    fail(fmt::format("PDU with opcode={:#x} before the login", pdu.header.opcode_byte));
    return;
  }
  LoginResponse response;
  if (const auto refusal = login_.handle_request(pdu, *context_.catalog->catalog, response)) {
    if (refusal->status == LoginStatus::authentication_failure ||
        refusal->status == LoginStatus::authorization_failure) {
      refuse_host(std::move(response), *refusal);
    } else {
      refuse_login(response, *refusal);
    }
  } else if (!login_.is_complete()) {
    send_response(response);
  } else {
    stop_input();
    stream_->detach([this, response = std::move(response)](std::unique_ptr<Socket> socket) {
      context_.router.route_login(
          context_.worker_index,
          std::make_unique<SessionRequest>(
              SessionRequest{std::move(socket), port_index_, login_.get_result(), response}));
      close();
    });
  }
}

std::string Handshake::describe_peer() const {
  return fmt::format("host {} port {}", quote_text(login_.get_result().host_iqn), port_index_);
}

void Handshake::send_response(const LoginResponse& response) {
  write_pdu(*stream_, {}, view_struct(response.header), view_bytes(response.text));
}

}  // namespace dyad::iscsi
