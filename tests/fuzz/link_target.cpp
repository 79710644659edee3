// Two real channel ends talk through a relay that mutates their bytes.
#include "fuzz/environment.h"
#include "fuzz/targets.h"

namespace dyad::fuzz {
namespace {

constexpr size_t handshake_bytes = 112;

// One direction of the relay.
struct RelayDirection {
  void forward_bytes(Input& input) {
    original += source.received;
    const std::string mutated = input.mutate_message(std::exchange(source.received, {}));
    forwarded += mutated;
    destination.send_bytes(mutated);
  }

  bool is_handshake_intact() const {
    return original.substr(0, handshake_bytes) == forwarded.substr(0, handshake_bytes);
  }

  StreamPeer& source;
  StreamPeer& destination;
  std::string original;
  std::string forwarded;
};

}  // namespace

bool fuzz_link(Input& input) {
  Environment environment;
  Reactor& reactor = environment.get_reactor();
  const ChannelOptions server_options = make_channel_options(LinkService::mirror);
  ChannelOptions options = server_options;
  options.service = input.mutate_number(options.service);
  std::string secret = array_secret;
  secret[0] = input.mutate_number(secret[0]);
  options.secret = secret;
  options.versions = input.mutate_struct(options.versions);
  options.identity.slot = input.mutate_number(Slot::b);

  ChannelPeer client;
  ChannelPeer server;
  StreamPeer client_side;
  StreamPeer server_side;
  const auto acceptor = ChannelAcceptor::listen(
      reactor, environment.allocate_endpoint(), server_options,
      [&](DetachedChannel channel) { server.adopt_channel(reactor, std::move(channel)); });
  const auto relay = reactor.listen(environment.allocate_endpoint(), [&](auto socket) {
    client_side.stream = reactor.adopt(std::move(socket), client_side);
  });
  server_side.stream = reactor.connect(acceptor.value()->get_endpoint(), server_side);
  client.channel = Channel::connect(reactor, relay.value()->get_endpoint(), options, client);

  RelayDirection upstream{client_side, server_side};
  RelayDirection downstream{server_side, client_side};
  std::deque<ChannelPeer::Message> sent;
  for (int round = 0; round < 4 || (client.is_open && !input.is_exhausted()); ++round) {
    if (client.is_open) {
      const auto type = input.take_value<uint16_t>();
      sent.emplace_back(type, std::string(input.take_index(32), 'm'));
      client.channel->send_message(type, view_bytes(sent.back().second));
    }
    environment.run_for(round_trip_duration);
    upstream.forward_bytes(input);
    downstream.forward_bytes(input);
  }
  environment.run_for(2 * options.handshake_timeout);

  CHECK(input.get_mutation_count() > 0 || (server.is_open && server.received == sent));
  CHECK(!client.is_open || downstream.is_handshake_intact());
  if (server.channel != nullptr) {
    CHECK(upstream.is_handshake_intact() && secret == array_secret);
    CHECK(options.service == server_options.service && options.identity.slot <= Slot::b);
    CHECK(options.versions.contains(server.channel->get_version()));
  }
  return server.is_open;
}

}  // namespace dyad::fuzz
