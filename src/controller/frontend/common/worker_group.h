#pragma once

#include <memory>
#include <vector>

#include "controller/frontend/common/front_end.h"
#include "controller/frontend/common/host_error_log.h"
#include "controller/frontend/common/host_view.h"
#include "controller/frontend/common/stall_gate.h"

namespace dyad {

// A target's workers, one for each I/O reactor. Any reactor may post to them. The other functions
// run on the control reactor.
template <typename Worker>
class WorkerGroup {
 public:
  template <typename Router>
  WorkerGroup(const FrontEndOptions& options, Router& router)
      : options_(options), stall_gate_(*options.control_reactor) {
    for (size_t index = 0; index < options.io_reactors.size(); ++index) {
      workers_.push_back(std::make_unique<Worker>(options, router, index));
    }
  }

  template <typename Function>
  void post_to_worker(size_t index, Function function) {
    options_.io_reactors[index]->post(
        [worker = workers_[index].get(), run = std::move(function)]() mutable { run(*worker); });
  }

  template <typename Function>
  void post_to_all_workers(const Function& function) {
    for (size_t index = 0; index < workers_.size(); ++index) {
      post_to_worker(index, function);
    }
  }

  // `on_applied` runs once every worker uses `catalog`.
  void distribute_catalog(const std::shared_ptr<const CatalogIndex>& catalog,
                          Callback<void()> on_applied) {
    const auto update = std::make_shared<CatalogUpdate>(
        CatalogUpdate{.pending_count = workers_.size(), .on_applied = std::move(on_applied)});
    post_to_all_workers([this, catalog, update](Worker& worker) {
      worker.update_catalog(catalog);
      options_.control_reactor->post([update] {
        if (--update->pending_count == 0 && update->on_applied) {
          std::exchange(update->on_applied, nullptr)();
        }
      });
    });
  }

  // Passes the accepted connections to the workers in turn.
  StatusOr<std::unique_ptr<Listener>> listen_on_port(const Endpoint& endpoint,
                                                     uint32_t port_index) {
    return options_.control_reactor->listen(
        endpoint, [this, port_index](std::unique_ptr<Socket> socket) {
          if (!options_.can_accept_connection()) {
            error_log_.log_error(fmt::format("port {}", port_index),
                                 "closing a new connection: too few file descriptors are free");
            return;
          }
          stall_gate_.run_when_open([this, port_index, accepted = std::move(socket)]() mutable {
            assign_connection(std::move(accepted), port_index);
          });
        });
  }

 private:
  struct CatalogUpdate {
    size_t pending_count = 0;
    Callback<void()> on_applied;
  };

  void assign_connection(std::unique_ptr<Socket> socket, uint32_t port_index) {
    post_to_worker(accept_count_++ % workers_.size(),
                   [socket = std::move(socket), port_index](Worker& worker) mutable {
                     worker.start_handshake(std::move(socket), port_index);
                   });
  }

  const FrontEndOptions& options_;
  std::vector<std::unique_ptr<Worker>> workers_;
  StallGate stall_gate_;
  HostErrorLog error_log_{*options_.control_reactor, "hosts"};
  size_t accept_count_ = 0;
};

}  // namespace dyad
