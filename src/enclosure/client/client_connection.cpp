#include "enclosure/client/client_connection.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/protocol/enclosure_protocol.h"
#include "enclosure/client/enclosure_witness.h"
#include "enclosure/client/reservation_client.h"

namespace dyad::enclosure {
namespace {

constexpr Duration min_reconnect_delay = 2ms;
constexpr Duration max_reconnect_delay = 100ms;
constexpr Duration confirmation_poll_interval = 2ms;
constexpr int max_silent_interval_count = 4;

}  // namespace

// One channel. Its events are ignored once it is no longer the current attempt.
struct ClientConnection::Attempt final : ChannelHandler {
  explicit Attempt(ClientConnection& connection) : owner(connection) {}

  void on_input(size_t /*byte_count*/) override {
    if (owner.attempt_.get() == this) {
      owner.silent_interval_count_ = 0;
    }
  }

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
  // What the witness knew before the enclosure could summarize its store for this connection. Other
  // connections may learn of later commits while the summary is on its way.
  StoreSummary expected_summary;
  std::optional<ReservationClient> table_reader;
  std::unique_ptr<Timer> confirmation_timer;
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
      witness_(access.witness),
      reconnect_timer_(reactor.create_timer([this] { connect(); })),
      reply_timer_(reactor.create_timer([this] { check_reply_timeout(); })) {
  connect();
}

ClientConnection::~ClientConnection() = default;

void ClientConnection::reconnect(BootId new_boot_id) {
  if (ready_ && new_boot_id != 0 && get_enclosure_boot_id() == new_boot_id) {
    return;
  }
  if (ready_) {
    fail_connection(absl::UnavailableError("the enclosure may have restarted"));
  } else if (attempt_ != nullptr) {
    connect();
  }
}

BootId ClientConnection::get_enclosure_boot_id() const {
  return attempt_->channel->get_peer().boot_id;
}

uint16_t ClientConnection::get_protocol_version() const { return attempt_->channel->get_version(); }

void ClientConnection::send_control_request(Bytes body) {
  expect_reply();
  attempt_->channel->send_message(control_request_message, body);
}

void ClientConnection::send_drive_command(Bytes header, Bytes data) {
  expect_reply();
  attempt_->channel->send_message(drive_command_message, header, data);
}

void ClientConnection::expect_reply() {
  CHECK(ready_);
  if (!reply_timer_->is_pending()) {
    start_reply_timer();
  }
}

void ClientConnection::connect() {
  attempt_ = std::make_unique<Attempt>(*this);
  if (witness_) {
    attempt_->expected_summary = witness_->get_known_summary();
  }
  attempt_->channel = Channel::connect(reactor_, endpoint_, options_, *attempt_);
  start_reply_timer();
}

Status ClientConnection::handle_message(uint16_t type, Bytes body) {
  DEBUG_ONLY(check_invariants());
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
  if (!witness_) {
    mark_ready();
  } else if (get_protocol_version() < verified_enclosure_protocol) {
    request_table_summary();
  } else {
    return verify_enclosure(decode_store_summary(body));
  }
  return {};
}

// Protocol 1 has no summary, and a drive connection cannot read the table. A second connection
// reaches the same enclosure process, or a later one, in which case this connection is dead.
void ClientConnection::request_table_summary() {
  attempt_->table_reader.emplace(reactor_,
                                 EnclosureAccess{.endpoint = endpoint_, .secret = options_.secret});
  attempt_->table_reader->read_table([this](const StatusOr<ReservationTable>& table) {
    attempt_->table_reader.reset();
    const Status status = table.ok() ? verify_enclosure(summarize_table(*table)) : table.status();
    if (!status.ok()) {
      fail_connection(status);
    }
  });
}

Status ClientConnection::verify_enclosure(StatusOr<StoreSummary> summary) {
  RETURN_IF_ERROR(summary.status());
  RETURN_IF_ERROR(witness_->verify_enclosure(std::exchange(attempt_->expected_summary, {}),
                                             *std::move(summary), get_protocol_version(),
                                             get_enclosure_boot_id()));
  mark_ready_if_confirmed();
  return {};
}

// The heartbeats decide whether an enclosure process is confirmed, on another reactor.
void ClientConnection::mark_ready_if_confirmed() {
  if (get_connection_kind(options_.identity.channel_index) == ConnectionKind::heartbeat ||
      witness_->is_process_usable(get_enclosure_boot_id())) {
    mark_ready();
    return;
  }
  if (!attempt_->confirmation_timer) {
    attempt_->confirmation_timer = reactor_.create_timer([this] { mark_ready_if_confirmed(); });
  }
  attempt_->confirmation_timer->start(confirmation_poll_interval);
}

void ClientConnection::mark_ready() {
  ready_ = true;
  reconnect_delay_ = {};
  timed_out_attempt_.reset();
  handler_.on_ready();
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

void ClientConnection::check_invariants() const {
  DCHECK_NE(attempt_ != nullptr, reconnect_timer_->is_pending());
  DCHECK(!ready_ || (attempt_ != nullptr && timed_out_attempt_ == nullptr));
}

}  // namespace dyad::enclosure
