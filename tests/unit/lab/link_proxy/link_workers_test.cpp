#include "lab/link_proxy/link_workers.h"

#include <algorithm>
#include <deque>

#include "peer.h"
#include "support/run_until.h"
#include "support/status_assertions.h"

namespace dyad::link_proxy {
namespace {

TEST(LinkWorkers, CutsAndHealsTheConnectionsOfEveryThread) {
  constexpr size_t connection_count = 8;
  const Endpoint any_port{"127.0.0.1", 0};
  const std::unique_ptr<EventLoop> loop = create_event_loop().value();
  std::deque<Peer> servers;
  ASSERT_OK_AND_ASSIGN(auto listener, loop->listen(any_port, [&](std::unique_ptr<Socket> socket) {
    Peer& server = servers.emplace_back();
    server.stream = loop->adopt(std::move(socket), server);
  }));
  const Route route{any_port, listener->get_endpoint()};
  ASSERT_OK_AND_ASSIGN(auto workers, LinkWorkers::start("test", {&route, 1}, 4));
  std::deque<Peer> clients(connection_count);
  for (Peer& client : clients) {
    client.stream = loop->connect(workers->get_endpoint(0), client);
  }
  ASSERT_OK(run_until(*loop, [&] { return servers.size() == connection_count; }));

  workers->set_cut(true);
  for (Peer& client : clients) {
    client.stream->write(view_bytes("request"));
  }
  // Each set_cut makes every worker run an iteration.
  ASSERT_OK(run_until(*loop, [&, count = 0]() mutable {
    workers->set_cut(true);
    return ++count > 10;
  }));
  EXPECT_EQ(std::ranges::count(servers, "", &Peer::received), connection_count);

  workers->set_cut(false);
  EXPECT_OK(run_until(*loop, [&] {
    return std::ranges::count(servers, "request", &Peer::received) == connection_count;
  }));
}

}  // namespace
}  // namespace dyad::link_proxy
