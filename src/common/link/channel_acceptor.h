#pragma once

#include <list>
#include <memory>

#include "common/link/channel.h"

namespace dyad {

// Listens for channels and yields those whose handshake succeeds. It logs the others.
class ChannelAcceptor {
 public:
  // Beyond this count, a new connection replaces the oldest pending one, so silent connections
  // cannot exclude a real peer.
  static constexpr size_t max_pending_count = 128;

  // `on_channel` passes the channel to Channel::adopt, on any reactor. It may destroy the acceptor.
  static StatusOr<std::unique_ptr<ChannelAcceptor>> listen(
      Reactor& reactor, const Endpoint& endpoint, ChannelOptions options,
      Callback<void(DetachedChannel)> on_channel);
  ~ChannelAcceptor();

  Endpoint get_endpoint() const { return listener_->get_endpoint(); }

 private:
  class PendingChannel;

  ChannelAcceptor(Reactor& reactor, ChannelOptions options,
                  Callback<void(DetachedChannel)> on_channel);
  void start_handshake(std::unique_ptr<Socket> socket);
  void log_refusal(const Status& cause);

  Reactor& reactor_;
  ChannelOptions options_;
  GuardedCallback<DetachedChannel> on_channel_;
  std::list<PendingChannel> pending_channels_;
  std::unique_ptr<Listener> listener_;
  TimePoint next_log_time_ = TimePoint::min();
};

}  // namespace dyad
