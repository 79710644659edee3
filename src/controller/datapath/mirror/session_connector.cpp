#include "controller/datapath/mirror/session_connector.h"

#include "common/base/check.h"
#include "common/base/log.h"

namespace dyad {

class SessionConnector::Dial : private ChannelHandler {
 public:
  Dial(SessionConnector& connector, const Endpoint& endpoint)
      : connector_(connector),
        identity_(connector.options_.identity),
        channel_(Channel::connect(connector.reactor_, endpoint, connector.options_, *this)) {}

 private:
  void on_open() override {
    channel_->detach([this](DetachedChannel channel) {
      connector_.add_channel(identity_.session_id, identity_.channel_index, std::move(channel));
    });
  }
  Status on_message(uint16_t /*type*/, Bytes /*body*/) override { return {}; }
  void on_close(const Status& cause) override { connector_.fail_dial(cause); }

  SessionConnector& connector_;
  const LinkIdentity identity_;
  std::unique_ptr<Channel> channel_;
};

SessionConnector::SessionConnector(Reactor& reactor, ChannelOptions options, uint32_t shard_count,
                                   Callback<void()> on_connected)
    : reactor_(reactor),
      options_(std::move(options)),
      channel_count_(shard_count + 1),
      on_connected_(std::move(on_connected)) {}

SessionConnector::~SessionConnector() = default;

Status SessionConnector::listen(const Endpoint& endpoint) {
  const auto on_channel = [this](DetachedChannel channel) {
    const LinkIdentity peer = channel.peer;
    add_channel(peer.session_id, peer.channel_index, std::move(channel));
  };
  ASSIGN_OR_RETURN(acceptor_, ChannelAcceptor::listen(reactor_, endpoint, options_, on_channel));
  return {};
}

void SessionConnector::dial(const Endpoint& endpoint) {
  if (!dials_.empty() || connected_) {
    return;
  }
  options_.identity.session_id = reactor_.generate_id();
  for (uint32_t channel_index = 0; channel_index < channel_count_; ++channel_index) {
    options_.identity.channel_index = channel_index;
    dials_.push_back(std::make_unique<Dial>(*this, endpoint));
  }
}

void SessionConnector::add_channel(SessionId session_id, uint32_t channel_index,
                                   DetachedChannel channel) {
  const SessionPeer peer{.session_id = session_id,
                         .boot_id = channel.peer.boot_id,
                         .cache_id = channel.peer.cache_id,
                         .protocol_version = channel.version};
  if (channel.peer.slot == options_.identity.slot || channel_index >= channel_count_ ||
      session_id == 0 || peer.boot_id == 0 || peer.cache_id == 0 ||
      peer.cache_id == options_.identity.cache_id) {
    fail_dial(
        make_input_error("the peer is not this controller's partner: slot={} cache_id={:016x}",
                         to_string(channel.peer.slot), peer.cache_id));
    return;
  }
  if (!dials_.empty() && !partial_.channels.empty() && partial_.peer != peer) {
    fail_dial(make_error(StatusCode::kUnavailable, "the partner rebooted meanwhile"));
    return;
  }
  if (partial_.peer != peer) {
    partial_ = {.peer = peer, .channels = std::vector<DetachedChannel>(channel_count_)};
  }
  partial_.channels[channel_index] = std::move(channel);
  DEBUG_ONLY(check_invariants());
  if (std::ranges::all_of(partial_.channels,
                          [](const DetachedChannel& added) { return added.socket != nullptr; })) {
    connected_ = std::exchange(partial_, {});
    last_failure_ = {};
    dials_.clear();
    on_connected_();
  }
}

void SessionConnector::fail_dial(const Status& cause) {
  if (std::exchange(last_failure_, cause) != cause) {
    log_warning("cannot open a mirror session: {}", get_message(cause));
  }
  partial_ = {};
  dials_.clear();
}

void SessionConnector::check_invariants() const {
  DCHECK(dials_.empty() || dials_.size() == channel_count_);
  DCHECK(partial_.channels.empty() || partial_.channels.size() == channel_count_);
}

}  // namespace dyad
