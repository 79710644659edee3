#include "common/link/channel.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/link/handshake.h"

namespace dyad {
namespace {

struct FrameHeader {
  uint32_t body_bytes;
  uint16_t type;
  uint16_t reserved;
};

}  // namespace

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
  return adopted;
}

const LinkIdentity& Channel::get_peer() const { return peer_; }
uint16_t Channel::get_version() const { return version_; }

MutableBytes Channel::append_message(uint16_t type, size_t body_bytes) {
  CHECK(handshake_ == nullptr && body_bytes <= UINT32_MAX);
  if (state_ == State::closed) {
    dropped_body_.resize(body_bytes);
    return dropped_body_;
  }
  const FrameHeader header{.body_bytes = static_cast<uint32_t>(body_bytes), .type = type};
  const MutableBytes frame = stream_->append_output(sizeof(header) + body_bytes);
  std::memcpy(frame.data(), &header, sizeof(header));
  return frame.subspan(sizeof(header));
}

void Channel::send_message(uint16_t type, Bytes header, Bytes payload) {
  const MutableBytes body = append_message(type, header.size() + payload.size());
  const auto payload_position = std::copy(header.begin(), header.end(), body.begin());
  std::copy(payload.begin(), payload.end(), payload_position);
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
  stream_->detach(
      [this, callback = std::move(on_detached)](std::unique_ptr<Socket> socket) mutable {
        callback({std::move(socket), peer_, version_, max_body_bytes_});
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

size_t Channel::on_receive(Bytes input) {
  const size_t offered_bytes = input.size();
  const LifetimeObserver observer(lifetime_);
  if (state_ == State::handshaking) {
    receive_handshake(input);
  }
  if (observer.is_alive() && state_ == State::refusing) {
    return offered_bytes;
  }
  while (observer.is_alive() && state_ == State::open && !is_paused_ && receive_message(input)) {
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
  if (remaining.size() < header->body_bytes) {
    return false;
  }
  input = remaining.subspan(header->body_bytes);
  const LifetimeObserver observer(lifetime_);
  const Status status = handler_.on_message(header->type, remaining.first(header->body_bytes));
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
  handshake_.reset();
  handshake_timer_.reset();
  stream_.reset();
  handler_.on_close(first_cause);
}

}  // namespace dyad
