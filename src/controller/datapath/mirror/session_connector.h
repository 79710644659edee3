#pragma once

#include <optional>
#include <vector>

#include "common/link/channel_acceptor.h"

namespace dyad {

// One boot of the partner, as the other end of one mirror session.
struct SessionPeer {
  SessionId session_id = 0;
  BootId boot_id = 0;
  CacheId cache_id = 0;
  uint16_t protocol_version = 0;

  bool operator==(const SessionPeer&) const = default;
};

struct SessionChannels {
  SessionPeer peer;
  std::vector<DetachedChannel> channels;  // One for each shard, then the control channel.
};

// Gathers the channels of a new mirror session. Controller a dials, and b listens.
class SessionConnector {
 public:
  // `on_connected` runs when take_channels has a result.
  SessionConnector(Reactor& reactor, ChannelOptions options, uint32_t shard_count,
                   Callback<void()> on_connected);
  ~SessionConnector();

  Status listen(const Endpoint& endpoint);
  // Does nothing while an earlier attempt is under way.
  void dial(const Endpoint& endpoint);

  std::optional<SessionChannels> take_channels() { return std::exchange(connected_, std::nullopt); }

  void check_invariants() const;

 private:
  class Dial;

  void add_channel(SessionId session_id, uint32_t channel_index, DetachedChannel channel);
  void fail_dial(const Status& cause);

  Reactor& reactor_;
  ChannelOptions options_;
  const uint32_t channel_count_;
  Callback<void()> on_connected_;
  std::unique_ptr<ChannelAcceptor> acceptor_;
  std::vector<std::unique_ptr<Dial>> dials_;
  SessionChannels partial_;
  std::optional<SessionChannels> connected_;
  Status last_failure_;
};

}  // namespace dyad
