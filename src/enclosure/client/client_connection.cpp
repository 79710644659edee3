#include "enclosure/client/client_connection.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/protocol/enclosure_protocol.h"

namespace dyad::enclosure {
namespace {

constexpr Duration min_reconnect_delay = 2ms;
constexpr Duration max_reconnect_delay = 100ms;
constexpr int max_silent_interval_count = 4;

}  // namespace

// One channel. Its events are ignored once it is no longer the current attempt.
struct ClientConnection::Attempt final : ChannelHandler {
  explicit Attempt(ClientConnection& connection) : owner(connection) {}

  Status on_message(uint16_t type, Bytes body) override {
    return owner.attempt_.get() == this ? owner.handle_message(type, body) : Status();
  }

  void on_close(const Status& cause) override {
    if (owner.attempt_.get() == this) {
      owner.fail_connection(cause);
    }
  }

  ClientConnection& owner;
  std::unique_ptr<Channel> channel;
};

ClientConnection::ClientConnection(Reactor& reactor, const EnclosureAccess& access,
                                   uint32_t channel_index, uint32_t max_body_bytes,
                                   ClientConnectionHandler& handler)
    : reactor_(reactor),
      handler_(handler),
      endpoint_(access.endpoint),
      options_{.service = LinkService::enclosure,
               .secret = access.secret,
               .versions = enclosure_protocol_versions,
               .identity = {.slot = access.slot,
                            .channel_index = channel_index,
                            .boot_id = access.boot_id,
                            .session_id = reactor.generate_id()},
               .max_body_bytes = max_body_bytes,
               .handshake_timeout = 500ms},
      reconnect_timer_(reactor.create_timer([this] { connect(); })),
      reply_timer_(reactor.create_timer([this] { check_reply_timeout(); })) {
  connect();
}

ClientConnection::~ClientConnection() = default;

MutableBytes ClientConnection::append_request(uint16_t type, size_t body_bytes) {
  CHECK(ready_);
  if (!reply_timer_->is_pending()) {
    start_reply_timer();
  }
  return attempt_->channel->append_message(type, body_bytes);
}

void ClientConnection::connect() {
  attempt_ = std::make_unique<Attempt>(*this);
  attempt_->channel = Channel::connect(reactor_, endpoint_, options_, *attempt_);
  start_reply_timer();
}

Status ClientConnection::handle_message(uint16_t type, Bytes body) {
  silent_interval_count_ = 0;
  if (type == keep_alive_message) {
    return {};
  }
  if (ready_) {
    return handler_.on_reply(type, body);
  }
  if (type != ready_message) {
    return make_input_error("message type={} arrived before the ready message", type);
  }
  ready_ = true;
  reconnect_delay_ = {};
  timed_out_attempt_.reset();
  handler_.on_ready();
  return {};
}

void ClientConnection::start_reply_timer() {
  silent_interval_count_ = 0;
  reply_timer_->start(keep_alive_interval);
}

void ClientConnection::check_reply_timeout() {
  if (ready_ && !handler_.is_awaiting_reply()) {
    return;
  }
  if (++silent_interval_count_ < max_silent_interval_count) {
    reply_timer_->start(keep_alive_interval);
    return;
  }
  if (ready_) {
    timed_out_attempt_ = std::move(attempt_);
  }
  fail_connection(make_error(StatusCode::kDeadlineExceeded, "no reply within {} ms",
                             max_silent_interval_count * keep_alive_interval / 1ms));
}

void ClientConnection::fail_connection(const Status& cause) {
  // These two codes tell a caller that its transaction was refused, which is not known here.
  const bool is_reserved_code =
      cause.code() == StatusCode::kAborted || cause.code() == StatusCode::kInvalidArgument;
  const Status error = make_error(is_reserved_code ? StatusCode::kUnavailable : cause.code(),
                                  "enclosure at {}: {}", to_string(endpoint_), get_message(cause));
  attempt_.reset();
  ready_ = false;
  reply_timer_->cancel();
  reconnect_delay_ = std::clamp(2 * reconnect_delay_, min_reconnect_delay, max_reconnect_delay);
  reconnect_timer_->start(reconnect_delay_);
  handler_.on_failure(error);
}

}  // namespace dyad::enclosure
