#include "common/link/channel.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/checksum.h"
#include "common/link/handshake.h"

namespace dyad {

Channel::Channel(ChannelHandler& handler) : handler_(handler) {}
Channel::~Channel() = default;

std::unique_ptr<Channel> Channel::connect(Reactor& reactor, const Endpoint& endpoint,
                                          const ChannelOptions& options, ChannelHandler& handler) {
  std::unique_ptr<Channel> channel(new Channel(handler));
  channel->stream_ = reactor.connect(endpoint, *channel);
  channel->start_handshake(reactor, options, /*is_connector=*/true);
  return channel;
}

std::unique_ptr<Channel> Channel::accept(Reactor& reactor, std::unique_ptr<Socket> socket,
                                         const ChannelOptions& options, ChannelHandler& handler) {
  std::unique_ptr<Channel> channel(new Channel(handler));
  channel->stream_ = reactor.adopt(std::move(socket), *channel);
  channel->start_handshake(reactor, options, /*is_connector=*/false);
  return channel;
}

std::unique_ptr<Channel> Channel::adopt(Reactor& reactor, DetachedChannel channel,
                                        ChannelHandler& handler) {
  std::unique_ptr<Channel> adopted(new Channel(handler));
  adopted->stream_ = reactor.adopt(std::move(channel.socket), *adopted);
  adopted->state_ = State::open;
  adopted->peer_ = channel.peer;
  adopted->version_ = channel.version;
  adopted->max_body_bytes_ = channel.max_body_bytes;
  adopted->checksum_seed_ = channel.checksum_seed;
  adopted->watch_secret(reactor, std::move(channel.secret_watch));
  return adopted;
}

const LinkIdentity& Channel::get_peer() const { return peer_; }
uint16_t Channel::get_version() const { return version_; }

void Channel::send_message(uint16_t type, Bytes header, Bytes payload) {
  send_frame(type, header, payload, std::nullopt);
}

void Channel::send_sectors(uint16_t type, Bytes header, Bytes payload, uint32_t payload_checksum) {
  send_frame(type, header, payload, payload_checksum);
}

uint32_t Channel::derive_payload_checksum(Bytes payload) const {
  const auto& [header, checksum, body] = received_frame_;
  CHECK(payload.size() <= body.size() && payload.data() == body.last(payload.size()).data());
  if (!checksum_seed_) {
    return compute_crc32c(payload);
  }
  return combine_crc32c(compute_checksum(header, body.first(body.size() - payload.size())),
                        checksum, payload.size());
}

void Channel::send_frame(uint16_t type, Bytes header, Bytes payload,
                         std::optional<uint32_t> payload_checksum) {
  CHECK_LE(header.size() + payload.size(), UINT32_MAX);
  CHECK(handshake_ == nullptr);
  if (state_ == State::closed) {
    return;
  }
  const FrameHeader frame{.body_bytes = static_cast<uint32_t>(header.size() + payload.size()),
                          .type = type};
  uint32_t checksum = compute_checksum(frame, header);
  if (checksum_seed_ && !payload.empty()) {
    checksum = payload_checksum ? combine_crc32c(checksum, *payload_checksum, payload.size())
                                : compute_crc32c(payload, checksum);
  }
  const size_t body_offset = sizeof(frame) + (checksum_seed_ ? sizeof(checksum) : 0);
  const MutableBytes output = stream_->append_output(body_offset + frame.body_bytes);
  std::memcpy(output.data(), &frame, sizeof(frame));
  if (checksum_seed_) {
    std::memcpy(&output[sizeof(frame)], &checksum, sizeof(checksum));
  }
  std::copy_n(header.data(), header.size(), output.data() + body_offset);
  std::copy_n(payload.data(), payload.size(), output.data() + body_offset + header.size());
}

uint32_t Channel::compute_checksum(const FrameHeader& frame, Bytes body_prefix) const {
  return checksum_seed_
             ? compute_crc32c(body_prefix, compute_crc32c(view_struct(frame), *checksum_seed_))
             : 0;
}

size_t Channel::get_unsent_bytes() const { return stream_ ? stream_->get_unsent_bytes() : 0; }

void Channel::set_input_paused(bool paused) {
  is_paused_ = paused;
  if (stream_) {
    stream_->set_input_paused(paused);
  }
}

void Channel::detach(Callback<void(DetachedChannel)> on_detached) {
  CHECK(state_ == State::open);
  state_ = State::detached;
  secret_timer_.reset();
  stream_->detach([this,
                   callback = std::move(on_detached)](std::unique_ptr<Socket> socket) mutable {
    callback({std::move(socket), peer_, version_, max_body_bytes_, checksum_seed_, secret_watch_});
  });
}

void Channel::start_handshake(Reactor& reactor, const ChannelOptions& options, bool is_connector) {
  max_body_bytes_ = options.max_body_bytes;
  handshake_ = std::make_unique<Handshake>(reactor, *stream_, options, is_connector);
  handshake_timer_ = reactor.create_timer([this, timeout = options.handshake_timeout] {
    close(make_error(StatusCode::kDeadlineExceeded, "the handshake timed out after {} ms",
                     to_milliseconds(timeout)));
  });
  handshake_timer_->start(options.handshake_timeout);
}

void Channel::watch_secret(Reactor& reactor,
                           std::optional<std::weak_ptr<const void>> secret_watch) {
  static constexpr Duration check_interval = 1s;
  secret_watch_ = std::move(secret_watch);
  if (secret_watch_) {
    secret_timer_ = reactor.create_timer([this] {
      if (!close_if_secret_expired()) {
        secret_timer_->start(check_interval);
      }
    });
    secret_timer_->start(check_interval);
  }
}

bool Channel::close_if_secret_expired() {
  const bool has_expired = secret_watch_ && secret_watch_->expired();
  if (has_expired) {
    close(make_error(StatusCode::kUnauthenticated, "the peer's array secret has been rotated"));
  }
  return has_expired;
}

size_t Channel::on_receive(Bytes input) {
  DEBUG_ONLY(check_invariants());
  if (close_if_secret_expired()) {
    return input.size();
  }
  const size_t offered_bytes = input.size();
  if (state_ == State::open && offered_bytes > unconsumed_bytes_) {
    handler_.on_input(offered_bytes - unconsumed_bytes_);
  }
  const LifetimeObserver observer(lifetime_);
  if (state_ == State::handshaking) {
    receive_handshake(input);
  }
  if (observer.is_alive() && state_ == State::refusing) {
    return offered_bytes;
  }
  while (observer.is_alive() && state_ == State::open && !is_paused_ && receive_message(input)) {
  }
  if (observer.is_alive()) {
    unconsumed_bytes_ = input.size();
  }
  return offered_bytes - input.size();
}

void Channel::receive_handshake(Bytes& input) {
  const StatusOr<bool> is_complete = handshake_->receive(input);
  if (!is_complete.ok()) {
    state_ = State::refusing;
    handshake_error_ = is_complete.status();
    if (stream_->get_unsent_bytes() == 0) {
      close(handshake_error_);
    }
  } else if (*is_complete) {
    state_ = State::open;
    peer_ = handshake_->get_peer();
    version_ = handshake_->get_version();
    secret_watch_ = handshake_->get_secret_watch();
    checksum_seed_ = handshake_->get_checksum_seed();
    handshake_.reset();
    handshake_timer_.reset();
    handler_.on_open();
  }
}

bool Channel::receive_message(Bytes& input) {
  Bytes remaining = input;
  const std::optional<FrameHeader> header = take_struct<FrameHeader>(remaining);
  if (!header) {
    return false;
  }
  if (header->body_bytes > max_body_bytes_) {
    close(make_input_error("message of type {} has body_bytes={}, which exceeds max_body_bytes={}",
                           header->type, header->body_bytes, max_body_bytes_));
    return false;
  }
  const std::optional<uint32_t> checksum = checksum_seed_ ? take_struct<uint32_t>(remaining) : 0;
  if (!checksum || remaining.size() < header->body_bytes) {
    return false;
  }
  const Bytes body = remaining.first(header->body_bytes);
  if (*checksum != compute_checksum(*header, body)) {
    close(make_error(StatusCode::kDataLoss,
                     "a frame with type={} and body_bytes={} has a wrong checksum", header->type,
                     header->body_bytes));
    return false;
  }
  input = remaining.subspan(header->body_bytes);
  received_frame_ = {.header = *header, .checksum = *checksum, .body = body};
  const LifetimeObserver observer(lifetime_);
  const Status status = handler_.on_message(header->type, body);
  if (!status.ok() && observer.is_alive()) {
    close(status);
  }
  return true;
}

void Channel::on_close(const Status& cause) { close(cause); }

void Channel::on_drain() {
  if (state_ == State::refusing) {
    close(handshake_error_);
  } else if (state_ == State::open) {
    handler_.on_drain();
  }
}

void Channel::close(const Status& cause) {
  const Status first_cause = state_ == State::refusing ? handshake_error_ : cause;
  state_ = State::closed;
  secret_timer_.reset();
  handshake_.reset();
  handshake_timer_.reset();
  stream_.reset();
  handler_.on_close(first_cause);
}

void Channel::check_invariants() const {
  DCHECK_EQ(stream_ == nullptr, state_ == State::closed);
  DCHECK_EQ(handshake_ != nullptr, state_ == State::handshaking || state_ == State::refusing);
}

}  // namespace dyad
