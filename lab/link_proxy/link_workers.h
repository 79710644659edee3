// Carries one link on several threads, which take its connections in turn.
#pragma once

#include <absl/functional/function_ref.h>

#include "common/io/event_loop.h"
#include "lab/link_proxy/proxied_link.h"

namespace dyad::link_proxy {

class LinkWorkers {
 public:
  // The threads are named after `link_name`, and start at once.
  static StatusOr<std::unique_ptr<LinkWorkers>> start(const std::string& link_name,
                                                      std::span<const Route> routes,
                                                      size_t thread_count);
  ~LinkWorkers();

  // Returns the listening address, which differs from the route's if that has port 0.
  Endpoint get_endpoint(size_t route_index) const;
  // These two return once every thread has applied the change. Call them from another thread.
  void set_cut(bool is_cut);
  void set_bottlenecks(const LinkBottlenecks& bottlenecks);

 private:
  explicit LinkWorkers(std::unique_ptr<EventLoopGroup> loops) : loops_(std::move(loops)) {}

  void change_links(absl::FunctionRef<void(ProxiedLink&)> change_link);
  void assign_connection(std::unique_ptr<Socket> socket, const Endpoint& target);

  std::unique_ptr<EventLoopGroup> loops_;
  std::vector<std::unique_ptr<ProxiedLink>> links_;   // One for each loop.
  std::vector<std::unique_ptr<Listener>> listeners_;  // On the first loop.
  size_t accepted_count_ = 0;
};

}  // namespace dyad::link_proxy
