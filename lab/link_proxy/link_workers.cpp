#include "lab/link_proxy/link_workers.h"

#include <latch>

namespace dyad::link_proxy {

StatusOr<std::unique_ptr<LinkWorkers>> LinkWorkers::start(const std::string& link_name,
                                                          std::span<const Route> routes,
                                                          size_t thread_count) {
  ASSIGN_OR_RETURN(auto loops,
                   EventLoopGroup::create(link_name, thread_count, IoBackend::automatic));
  std::unique_ptr<LinkWorkers> workers(new LinkWorkers(std::move(loops)));
  for (Reactor* reactor : workers->loops_->get_reactors()) {
    workers->links_.push_back(std::make_unique<ProxiedLink>(*reactor));
  }
  for (const Route& route : routes) {
    auto on_accept = [self = workers.get(), target = route.target](std::unique_ptr<Socket> socket) {
      self->assign_connection(std::move(socket), target);
    };
    ASSIGN_OR_RETURN(auto listener,
                     workers->loops_->get_loop(0).listen(route.listen, std::move(on_accept)));
    workers->listeners_.push_back(std::move(listener));
  }
  workers->loops_->start();
  return workers;
}

LinkWorkers::~LinkWorkers() { loops_->stop(); }

Endpoint LinkWorkers::get_endpoint(size_t route_index) const {
  return listeners_.at(route_index)->get_endpoint();
}

void LinkWorkers::assign_connection(std::unique_ptr<Socket> socket, const Endpoint& target) {
  // Hosts alternate admin and I/O connections, so plain round robin over an even number of threads
  // would give half of them all the data. Each round therefore starts one thread later.
  const size_t index = (accepted_count_ + accepted_count_ / links_.size()) % links_.size();
  ++accepted_count_;
  loops_->get_loop(index).post([this, index, target, socket = std::move(socket)]() mutable {
    links_[index]->add_connection(std::move(socket), target);
  });
}

void LinkWorkers::set_cut(bool is_cut) {
  change_links([&](ProxiedLink& link) { link.set_cut(is_cut); });
}

void LinkWorkers::set_bottlenecks(const LinkBottlenecks& bottlenecks) {
  change_links([&](ProxiedLink& link) { link.set_bottlenecks(bottlenecks); });
}

void LinkWorkers::change_links(absl::FunctionRef<void(ProxiedLink&)> change_link) {
  std::latch applied(std::ssize(links_));
  for (size_t index = 0; index < links_.size(); ++index) {
    loops_->get_loop(index).post([&, index] {
      change_link(*links_[index]);
      applied.count_down();
    });
  }
  applied.wait();
}

}  // namespace dyad::link_proxy
