#include "controller/frontend/iscsi/connection.h"

namespace dyad::iscsi {

Connection::Connection(WorkerContext& context, std::unique_ptr<Socket> socket,
                       const Digests& digests, uint32_t max_data_bytes)
    : context_(context),
      digests_(digests),
      stream_(context.reactor.adopt(std::move(socket), *this)),
      max_data_bytes_(max_data_bytes) {}

void Connection::close() {
  is_reading_ = false;
  if (const std::unique_ptr<Stream> closing_stream = std::move(stream_)) {
    on_stop();
  }
}

void Connection::fail(std::string_view cause) {
  if (is_open()) {
    context_.error_log.log_error(describe_peer(), fmt::format("closing: {}", cause));
    close();
  }
}

void Connection::stop_input() {
  is_reading_ = false;
  stream_->set_input_paused(true);
}

void Connection::close_after_output() {
  stop_input();
  linger_timer_ = context_.reactor.create_timer([this] { close(); });
  linger_timer_->start(linger_timeout);
}

size_t Connection::on_receive(Bytes input) {
  size_t consumed_bytes = 0;
  Pdu pdu;
  while (is_reading_) {
    const Status status = parse_pdu(input.subspan(consumed_bytes), digests_, max_data_bytes_, pdu);
    if (!status.ok()) {
      fail(get_message(status));
    }
    if (pdu.total_bytes == 0) {
      break;
    }
    consumed_bytes += pdu.total_bytes;
    handle_pdu(pdu);
  }
  return consumed_bytes;
}

void Connection::on_drain() {
  if (linger_timer_) {
    close();
  }
}

}  // namespace dyad::iscsi
