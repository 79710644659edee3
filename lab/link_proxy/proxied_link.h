// A TCP proxy for one network link, which can be cut, limited and healed.
//
// Invariants:
// - While the link is cut, no byte and no close passes in either direction.
// - Bytes arrive in order and before the close that followed them, however long the cut lasts.
// - A connection that is opened and closed within one cut never reaches its target.
// - A client sees no close before it has sent a byte. The proxy cannot refuse a connection for a
//   dead target, and an immediate close can stop open-iscsi 2.1.8's recovery (docs/iscsi.md).
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "common/io/reactor.h"
#include "lab/link_proxy/bottleneck.h"

namespace dyad::link_proxy {

struct Route {
  Endpoint listen;
  Endpoint target;
};

struct LinkBottlenecks {
  BottleneckPath to_server;
  BottleneckPath to_client;
};

// Use it only on its reactor.
class ProxiedLink {
 public:
  explicit ProxiedLink(Reactor& reactor);
  ~ProxiedLink();

  // Connects an accepted `socket` to `target`.
  void add_connection(std::unique_ptr<Socket> socket, const Endpoint& target);
  void set_cut(bool is_cut);
  void set_bottlenecks(LinkBottlenecks bottlenecks);
  size_t get_connection_count() const { return connections_.size(); }

 private:
  class Connection;

  void update_connections();

  Reactor& reactor_;
  LinkBottlenecks bottlenecks_;
  bool is_cut_ = false;
  std::list<Connection> connections_;
};

}  // namespace dyad::link_proxy
