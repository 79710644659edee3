#include "enclosure/server/connection.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/log.h"
#include "common/protocol/enclosure_protocol.h"

namespace dyad::enclosure {
namespace {

constexpr size_t max_unsent_bytes = 4 * mib;

bool is_administrative(const LinkIdentity& client) { return client.boot_id == 0; }

// A controller replaces its slot's connection. A tool replaces only its own, when it reconnects.
bool is_replacement(const LinkIdentity& earlier, const LinkIdentity& later) {
  return earlier.slot == later.slot && earlier.channel_index == later.channel_index &&
         is_administrative(earlier) == is_administrative(later) &&
         (!is_administrative(later) || earlier.session_id == later.session_id);
}

}  // namespace

Connection::Connection(ConnectionSet& set, AcceptedChannel accepted)
    : set_(set),
      client_(accepted.channel.peer),
      protocol_version_(accepted.channel.version),
      ready_body_(std::move(accepted.ready_body)),
      channel_(Channel::adopt(set.reactor_, std::move(accepted.channel), *this)),
      keep_alive_timer_(set.reactor_.create_timer([this] { send_keep_alive(); })) {
  keep_alive_timer_->start(keep_alive_interval);
}

void Connection::send_message(uint16_t type, Bytes header, Bytes payload) {
  if (is_open()) {
    channel_->send_message(type, header, payload);
  }
}

void Connection::update_flow_control() {
  if (!is_open()) {
    return;
  }
  const bool is_paused = channel_->get_unsent_bytes() > max_unsent_bytes || is_saturated();
  if (std::exchange(is_input_paused_, is_paused) != is_paused) {
    channel_->set_input_paused(is_paused);
  }
}

void Connection::end_operation() {
  CHECK(operation_count_ > 0);
  if (--operation_count_ == count_ordered_operations() && !is_open()) {
    set_.update_call_->schedule();
  }
}

void Connection::release_replacement() {
  delays_replacement_ = false;
  set_.update_call_->schedule();
}

Status Connection::on_message(uint16_t type, Bytes body) {
  const Status status = is_ready_
                            ? handle_message(type, body)
                            : make_input_error("message type={} precedes the ready message", type);
  if (!status.ok()) {
    log_warning("closing the connection with slot={} boot_id={:x} channel_index={:#x}: {}",
                to_string(client_.slot), client_.boot_id, client_.channel_index,
                get_message(status));
    close_channel(/*is_closed_by_client=*/false);
    return {};
  }
  if (has_pending_replies() && !keep_alive_timer_->is_pending()) {
    keep_alive_timer_->start(keep_alive_interval);
  }
  update_flow_control();
  DEBUG_ONLY(check_invariants());
  return {};
}

void Connection::on_close(const Status& cause) {
  // This end closes a channel whose secret was rotated, or that delivered a corrupt frame.
  close_channel(/*is_closed_by_client=*/!absl::IsUnauthenticated(cause) &&
                !absl::IsDataLoss(cause));
}

void Connection::close_channel(bool is_closed_by_client) {
  channel_.reset();
  keep_alive_timer_->cancel();
  handle_close(is_closed_by_client);
  set_.update_call_->schedule();
}

void Connection::send_keep_alive() {
  if (is_ready_ && !has_pending_replies()) {
    return;
  }
  if (channel_->get_unsent_bytes() == 0) {
    send_message(keep_alive_message);
  }
  keep_alive_timer_->start(keep_alive_interval);
}

void ConnectionSet::add_connection(std::unique_ptr<Connection> connection) {
  if (!update_call_) {  // The constructor may run on another reactor.
    update_call_ = reactor_.create_deferred_call([this] { update_connections(); });
  }
  size_t administrative_count = is_administrative(connection->client_) ? 1 : 0;
  for (auto position = connections_.rbegin(); position != connections_.rend(); ++position) {
    Connection& earlier = **position;
    if (earlier.is_open() && (is_replacement(earlier.client_, connection->client_) ||
                              (is_administrative(earlier.client_) &&
                               ++administrative_count > max_administrative_count))) {
      earlier.close_channel(/*is_closed_by_client=*/false);
    }
  }
  connections_.push_back(std::move(connection));
  update_call_->schedule();
}

void ConnectionSet::notify_write_rate_change() {
  for (const auto& connection : connections_) {
    connection->on_write_rate_change();
  }
}

void ConnectionSet::update_connections() {
  std::erase_if(connections_, [](const auto& connection) {
    return !connection->is_open() && connection->operation_count_ == 0;
  });
  for (auto position = connections_.begin(); position != connections_.end(); ++position) {
    Connection& connection = **position;
    const auto is_replaced = [&](const auto& earlier) {
      return earlier->delays_replacement_ &&
             (earlier->is_open() ||
              earlier->operation_count_ > earlier->count_ordered_operations()) &&
             is_replacement(earlier->client_, connection.client_);
    };
    if (!connection.is_ready_ && std::none_of(connections_.begin(), position, is_replaced)) {
      connection.is_ready_ = true;
      connection.send_message(ready_message, view_bytes(std::exchange(connection.ready_body_, {})));
    }
  }
}

void Connection::check_invariants() const {
  DCHECK(is_ready_ || operation_count_ == 0);
  DCHECK(!has_pending_replies() || keep_alive_timer_->is_pending());
}

}  // namespace dyad::enclosure
