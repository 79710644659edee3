// Every message between the target's reactors is posted in this file.
#include "controller/frontend/nvme/target.h"

#include "common/base/check.h"
#include "common/base/log.h"
#include "controller/frontend/common/worker_group.h"
#include "controller/frontend/nvme/association_registry.h"
#include "controller/frontend/nvme/worker.h"

namespace dyad::nvme {
namespace {

class Target final : public FrontEnd, private Router {
 public:
  explicit Target(FrontEndOptions options)
      : options_(std::move(options)),
        workers_(options_, static_cast<Router&>(*this)),
        registry_(options_) {}

  void update_catalog(std::shared_ptr<const Catalog> catalog,
                      Callback<void()> on_applied) override {
    catalog_ = std::make_shared<const CatalogIndex>(std::move(catalog));
    for (const auto& association : registry_.list_unauthorized(*catalog_->catalog)) {
      end_association(*association, EndMode::immediate);
    }
    workers_.distribute_catalog(catalog_, std::move(on_applied));
  }

  Status listen(const std::vector<Endpoint>& endpoints) override {
    CHECK(catalog_ != nullptr);
    std::vector<std::unique_ptr<Listener>> listeners;
    for (uint32_t port_index = 0; port_index < endpoints.size(); ++port_index) {
      ASSIGN_OR_RETURN(listeners.emplace_back(),
                       workers_.listen_on_port(endpoints[port_index], port_index));
    }
    listeners_ = std::move(listeners);
    return {};
  }

  void set_adopted_addresses(const std::set<std::string>& addresses) override {
    const auto& portals = catalog_->catalog->nvme_portals[to_index(get_partner(options_.slot))];
    for (uint32_t index = 0; index < portals.size(); ++index) {
      if (!addresses.contains(portals[index].host)) {
        adopted_listeners_.erase(index);
      } else if (!adopted_listeners_.contains(index)) {
        auto listener = workers_.listen_on_port(portals[index], first_adopted_port_index + index);
        if (listener.ok()) {
          adopted_listeners_[index] = *std::move(listener);
        } else {
          log_error("nvme: {}", get_message(listener.status()));
        }
      }
    }
  }

  std::vector<HostPath> list_host_paths() const override { return registry_.list_host_paths(); }

 private:
  void route_connect(size_t worker_index, std::unique_ptr<ConnectRequest> request) override {
    options_.control_reactor->post([this, worker_index, request = std::move(request)]() mutable {
      confirm_connect(worker_index, std::move(request));
    });
  }

  // Only a current catalog accepts or refuses a host. An I/O queue joins an accepted association.
  void confirm_connect(size_t origin_index, std::unique_ptr<ConnectRequest> request) {
    if (request->command.qid != 0) {
      decide_connect(origin_index, std::move(request), Status());
      return;
    }
    options_.catalog_source->confirm_config(
        [this, origin_index, request = std::move(request)](const Status& confirmation) mutable {
          decide_connect(origin_index, std::move(request), confirmation);
        });
  }

  void decide_connect(size_t origin_index, std::unique_ptr<ConnectRequest> request,
                      const Status& confirmation) {
    const AssociationRegistry::Decision decision =
        confirmation.ok() ? registry_.admit_queue(*request, *catalog_->catalog)
                          : ConnectRefusal{.status = CommandStatus::connect_controller_busy,
                                           .cause = std::string(get_message(confirmation))};
    if (const auto* admission = std::get_if<Admission>(&decision)) {
      start_queue(*request, *admission);
    } else {
      workers_.post_to_worker(
          origin_index,
          [request = std::move(request), refusal = std::get<ConnectRefusal>(decision)](
              Worker& worker) { worker.refuse_connect(*request, refusal); });
    }
  }

  void start_queue(ConnectRequest& request, const Admission& admission) {
    const QueueIdentity identity{
        .association = admission.association,
        .placement = std::make_shared<ConnectionPlacement>(admission.worker_index),
        .admitted_worker_index = admission.worker_index,
        .format = request.format,
        .connect_command = request.command};
    if (request.command.qid != 0) {
      options_.on_connection(identity.placement);
    }
    workers_.post_to_worker(admission.worker_index,
                            [socket = std::move(request.socket), identity](Worker& worker) mutable {
                              worker.start_queue(std::move(socket), identity);
                            });
  }

  void end_association(Association& association, EndMode mode) override {
    if (association.deadline.end()) {
      workers_.post_to_all_workers(
          [id = association.id, mode](Worker& worker) { worker.close_queues(id, mode); });
    }
  }

  void send_challenges(const Association& association, const ChallengeSet& challenges) override {
    workers_.post_to_worker(association.admin_worker_index,
                            [id = association.id, challenges](Worker& worker) {
                              worker.add_challenges(id, challenges);
                            });
  }

  void publish_proof(const Association& association, const LivenessProof& proof) override {
    workers_.post_to_all_workers(
        [id = association.id, proof](Worker& worker) { worker.update_proof(id, proof); });
  }

  void destroy_handshake(size_t worker_index, uint64_t handshake_id) override {
    workers_.post_to_worker(
        worker_index, [handshake_id](Worker& worker) { worker.destroy_handshake(handshake_id); });
  }

  void move_queue(size_t worker_index, MovedQueue moved) override {
    workers_.post_to_worker(worker_index, [moved = std::move(moved)](Worker& worker) mutable {
      worker.resume_queue(moved);
    });
  }

  void relay_replies(size_t worker_index, const QueueIdentity& identity,
                     std::vector<RelayedReply> replies) override {
    workers_.post_to_worker(worker_index, [identity, replies = std::move(replies)](Worker& worker) {
      worker.send_relayed_replies(identity, replies);
    });
  }

  // The last queue of a connection ends its admission.
  void destroy_queue(size_t worker_index, const Queue& queue) override {
    workers_.post_to_worker(worker_index, [this, &queue](Worker& worker) {
      auto end_admission = [this, identity = queue.get_identity()] {
        registry_.remove_queue(identity.association->cntlid, identity.connect_command.qid,
                               identity.admitted_worker_index);
      };
      const bool has_successor = queue.has_successor();
      worker.destroy_queue(queue);
      if (!has_successor) {
        options_.control_reactor->post(std::move(end_admission));
      }
    });
  }

  const FrontEndOptions options_;
  WorkerGroup<Worker> workers_;

  // Only the control reactor uses these.
  AssociationRegistry registry_;
  std::shared_ptr<const CatalogIndex> catalog_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::map<uint32_t, std::unique_ptr<Listener>> adopted_listeners_;  // By the partner's index.
};

}  // namespace

std::unique_ptr<FrontEnd> create_target(FrontEndOptions options) {
  CHECK(!options.io_reactors.empty());
  CHECK(std::has_single_bit(options.transfer_limit_bytes));
  CHECK(options.transfer_limit_bytes >= admin_capsule_data_bytes);
  CHECK(options.transfer_limit_bytes <= max_transfer_bytes);
  return std::make_unique<Target>(std::move(options));
}

}  // namespace dyad::nvme
