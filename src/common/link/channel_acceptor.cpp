#include "common/link/channel_acceptor.h"

#include "common/base/log.h"

namespace dyad {

class ChannelAcceptor::PendingChannel final : public ChannelHandler {
 public:
  PendingChannel(ChannelAcceptor& acceptor, std::unique_ptr<Socket> socket)
      : acceptor_(acceptor),
        channel_(Channel::accept(acceptor.reactor_, std::move(socket), acceptor.options_, *this)) {}

  void on_open() override {
    channel_->detach([this, &acceptor = acceptor_](DetachedChannel channel) {
      destroy_self();
      acceptor.on_channel_.invoke(std::move(channel));
    });
  }

  Status on_message(uint16_t type, Bytes /*body*/) override {
    return make_error(StatusCode::kInternal, "message of type {} on a detached channel", type);
  }

  void on_close(const Status& cause) override {
    acceptor_.log_refusal(cause);
    destroy_self();
  }

 private:
  void destroy_self() {
    acceptor_.pending_channels_.remove_if(
        [this](const PendingChannel& pending) { return &pending == this; });
  }

  ChannelAcceptor& acceptor_;
  std::unique_ptr<Channel> channel_;
};

ChannelAcceptor::ChannelAcceptor(Reactor& reactor, ChannelOptions options,
                                 Callback<void(DetachedChannel)> on_channel)
    : reactor_(reactor), options_(std::move(options)), on_channel_(std::move(on_channel)) {}

ChannelAcceptor::~ChannelAcceptor() = default;

StatusOr<std::unique_ptr<ChannelAcceptor>> ChannelAcceptor::listen(
    Reactor& reactor, const Endpoint& endpoint, ChannelOptions options,
    Callback<void(DetachedChannel)> on_channel) {
  std::unique_ptr<ChannelAcceptor> acceptor(
      new ChannelAcceptor(reactor, std::move(options), std::move(on_channel)));
  const auto on_accept = [self = acceptor.get()](std::unique_ptr<Socket> socket) {
    self->start_handshake(std::move(socket));
  };
  ASSIGN_OR_RETURN(acceptor->listener_, reactor.listen(endpoint, on_accept));
  return acceptor;
}

void ChannelAcceptor::start_handshake(std::unique_ptr<Socket> socket) {
  if (pending_channels_.size() == max_pending_count) {
    log_refusal(make_error(StatusCode::kResourceExhausted, "more than {} handshakes are pending",
                           max_pending_count));
    pending_channels_.pop_front();
  }
  pending_channels_.emplace_back(*this, std::move(socket));
}

// Logs at most once per second, and not for a peer that merely disconnected.
void ChannelAcceptor::log_refusal(const Status& cause) {
  const TimePoint now = reactor_.get_time();
  if (cause.code() != StatusCode::kUnavailable && now >= next_log_time_) {
    next_log_time_ = now + 1s;
    log_warning("refused a connection on {}: {}", to_string(get_endpoint()), get_message(cause));
  }
}

}  // namespace dyad
