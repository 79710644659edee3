#include "controller/frontend/nvme/connection.h"

namespace dyad::nvme {

Connection::Connection(WorkerContext& context, std::unique_ptr<Socket> socket,
                       const PduFormat& format)
    : context_(context),
      format_(format),
      stream_(context.reactor.adopt(std::move(socket), *this)),
      close_timer_(context.reactor.create_timer([this] { destroy_stream(); })) {}

void Connection::close() {
  if (is_open_) {
    destroy_stream();
  }
}

void Connection::fail(std::string_view cause) {
  if (is_open_) {
    context_.log_host_error(describe_peer(), fmt::format("closing: {}", cause));
    destroy_stream();
  }
}

size_t Connection::receive_pdu(Bytes input) {
  PduLayout layout;
  if (const auto error = parse_pdu_header(input, format_, layout)) {
    terminate(*error, input);
    return 0;
  }
  if (!layout.has_header()) {
    return 0;
  }
  if (layout.common.type == PduType::h2c_termination) {
    fail(fmt::format("the host sent H2CTermReq with fes={}",
                     static_cast<uint16_t>(layout.get_header<TerminationPdu>(input).fes)));
    return 0;
  }
  if (layout.common.type != PduType::command) {
    return handle_pdu(layout, input);
  }
  if (layout.data_bytes > max_capsule_data_bytes) {
    terminate({.status = FatalStatus::data_limit_exceeded,
               .message = fmt::format("data_bytes={} exceeds max_capsule_data_bytes={}",
                                      layout.data_bytes, max_capsule_data_bytes)},
              input);
    return 0;
  }
  return layout.is_complete(input) ? handle_pdu(layout, input) : 0;
}

void Connection::terminate(const PduError& error, Bytes input) {
  context_.log_host_error(describe_peer(), fmt::format("terminating: {}", error.message));
  const size_t header_bytes =
      std::clamp<size_t>(std::to_integer<size_t>(input[offsetof(CommonHeader, hlen)]),
                         sizeof(CommonHeader), max_termination_data_bytes);
  const TerminationPdu pdu{.fes = error.status,
                           .fei_low = static_cast<uint16_t>(error.information),
                           .fei_high = static_cast<uint16_t>(error.information >> 16)};
  write_pdu(*stream_, {}, pdu, input.first(std::min(header_bytes, input.size())));
  stream_->set_input_paused(true);
  close_after(linger_timeout);
  stop();
}

void Connection::terminate_on_unexpected_pdu(const PduLayout& layout, Bytes input) {
  terminate({.status = FatalStatus::sequence_error,
             .message = fmt::format("unexpected PDU with type={:#x}",
                                    static_cast<uint8_t>(layout.common.type))},
            input);
}

void Connection::on_close(const Status& /*cause*/) { destroy_stream(); }

void Connection::on_drain() {
  if (!is_open_) {
    destroy_stream();
  }
}

void Connection::stop() {
  if (std::exchange(is_open_, false)) {
    on_stop();
  }
}

void Connection::destroy_stream() {
  // The association must end before the host can see the connection close and retry elsewhere.
  stop();
  if (stream_) {
    stream_.reset();
    on_stream_destroyed();
  }
}

}  // namespace dyad::nvme
