// Every message between the target's reactors is posted in this file.
#include "controller/frontend/iscsi/target.h"

#include <algorithm>
#include <deque>

#include "common/base/check.h"
#include "common/base/log.h"
#include "controller/frontend/common/worker_group.h"
#include "controller/frontend/iscsi/partner_probe.h"
#include "controller/frontend/iscsi/unit_releaser.h"
#include "controller/frontend/iscsi/worker.h"
#include "controller/frontend/scsi/reservations.h"

namespace dyad::iscsi {
namespace {

constexpr Duration recent_io_duration = 500ms;

bool reaches_no_volume(const Catalog& catalog) {
  return !catalog.volumes.empty() && std::ranges::all_of(catalog.volumes, [](const auto& volume) {
    return volume.path_state == PathState::inaccessible;
  });
}

class Target final : public FrontEnd, private Router {
 public:
  explicit Target(FrontEndOptions options)
      : options_(std::move(options)), workers_(options_, static_cast<Router&>(*this)) {}

  void update_catalog(std::shared_ptr<const Catalog> catalog,
                      Callback<void()> on_applied) override {
    catalog_ = std::move(catalog);
    partner_probe_.update_catalog(catalog_);
    unit_releaser_.update_catalog(catalog_);
    endpoints_ = list_endpoints();
    for (const auto& [id, session] : sessions_) {
      if (!is_authorized(session->login, session->port_index)) {
        end_session(*session);
      }
    }
    distribute_catalog(std::move(on_applied));
    if (is_listening_) {
      update_listeners();
    }
    release_held_logins();
  }

  Status listen(const std::vector<Endpoint>& endpoints) override {
    CHECK(catalog_ != nullptr && endpoints.empty());
    is_listening_ = true;
    update_listeners();
    return {};
  }

  void set_adopted_addresses(const std::set<std::string>& addresses) override {
    adopted_addresses_ = addresses;
    endpoints_ = list_endpoints();
    distribute_catalog(nullptr);
    update_listeners();
  }

  std::vector<HostPath> list_host_paths() const override {
    const TimePoint now = options_.control_reactor->get_time();
    std::vector<HostPath> paths;
    for (const auto& [id, session] : sessions_) {
      if (!session->login.is_discovery && !session->deadline.has_ended()) {
        paths.push_back(
            {.host_id = session->login.host_id,
             .port_index = session->port_index,
             .is_iscsi = true,
             .is_unconfirmed = session->is_silent || now < session->confirmation_time.load(),
             .has_recent_io = now < session->last_io_time.load() + recent_io_duration,
             .is_silent = session->is_silent,
             .lacks_multipath = !session->uses_alua});
      }
    }
    return paths;
  }

  size_t count_reachable_paths() const override {
    std::set<HostId> host_ids;
    for (const auto& [id, session] : sessions_) {
      if (!session->login.is_discovery && !session->deadline.has_ended() && !session->is_silent) {
        host_ids.insert(session->login.host_id);
      }
    }
    for (const HeldLogin& login : held_logins_) {
      host_ids.insert(login.request->login.host_id);
    }
    return host_ids.size();
  }

 private:
  struct Port {
    Endpoint endpoint;
    std::unique_ptr<Listener> listener;
    bool has_reached_volume = false;
  };

  struct HeldLogin {
    size_t worker_index = 0;
    std::unique_ptr<SessionRequest> request;
    TimePoint deadline;
  };

  std::map<uint32_t, Endpoint> list_endpoints() const {
    std::map<uint32_t, Endpoint> endpoints = catalog_->iscsi_listen_endpoints;
    for (const auto& [index, portal] :
         catalog_->iscsi_portals[to_index(get_partner(options_.slot))]) {
      if (adopted_addresses_.contains(portal.host)) {
        endpoints[first_adopted_port_index + index] = portal;
      }
    }
    return endpoints;
  }

  // While this controller serves all of its partner's ports, no path avoids forwarding. Its own
  // ports then stay optimized, so that hosts do not move to paths that are about to be reset.
  void distribute_catalog(Callback<void()> on_applied) {
    const auto& partner_portals = catalog_->iscsi_portals[to_index(get_partner(options_.slot))];
    const auto is_adopted = [&](const auto& entry) {
      return adopted_addresses_.contains(entry.second.host);
    };
    std::shared_ptr<const Catalog> catalog = catalog_;
    if (!partner_portals.empty() && std::ranges::all_of(partner_portals, is_adopted)) {
      auto local_catalog = std::make_shared<Catalog>(*catalog_);
      for (CatalogVolume& volume : local_catalog->volumes) {
        if (volume.path_state == PathState::non_optimized) {
          volume.path_state = PathState::optimized;
        }
      }
      catalog = std::move(local_catalog);
    }
    if (partner_probe_.has_found_partner()) {
      auto local_catalog = std::make_shared<Catalog>(*catalog);
      local_catalog->is_last_controller = false;
      catalog = std::move(local_catalog);
    }
    workers_.distribute_catalog(std::make_shared<const CatalogIndex>(std::move(catalog)),
                                std::move(on_applied));
  }

  // A port opens only once the controller reaches a volume. Until then, a host with a single path
  // keeps reconnecting, where NOT READY would fail its I/O. While the mirror link is down, it opens
  // earlier and holds the logins, which show that hosts reach this controller.
  void update_listeners() {
    std::erase_if(ports_, [&](const auto& entry) { return !endpoints_.contains(entry.first); });
    for (const auto& [index, endpoint] : endpoints_) {
      Port& port = ports_[index];
      if (port.endpoint != endpoint) {
        port = {.endpoint = endpoint};
      }
      port.has_reached_volume |= !reaches_no_volume(*catalog_);
      if (!port.has_reached_volume && !catalog_->is_mirror_link_down) {
        port.listener.reset();
        continue;
      }
      if (port.listener) {
        continue;
      }
      auto listener = workers_.listen_on_port(port.endpoint, index);
      if (listener.ok()) {
        port.listener = *std::move(listener);
      } else {
        log_error("iscsi: {}", get_message(listener.status()));
      }
    }
  }

  bool is_authorized(const LoginResult& login, uint32_t port_index) const {
    const CatalogHost* host = catalog_->find_host_by_iqn(login.host_iqn);
    return host != nullptr && host->id == login.host_id && endpoints_.contains(port_index);
  }

  void end_session(SessionState& session) {
    if (session.deadline.end()) {
      workers_.post_to_worker(session.placement->get_worker_index(),
                              [id = session.id](Worker& worker) { worker.close_session(id); });
    }
  }

  void route_login(size_t worker_index, std::unique_ptr<SessionRequest> request) override {
    options_.control_reactor->post([this, worker_index, request = std::move(request)]() mutable {
      options_.catalog_source->confirm_config(
          [this, worker_index, request = std::move(request)](const Status& confirmation) mutable {
            decide_login(worker_index, std::move(request), confirmation);
          });
    });
  }

  void decide_login(size_t origin_index, std::unique_ptr<SessionRequest> request,
                    const Status& confirmation, bool may_hold = true) {
    std::optional<LoginRefusal> refusal = check_authorization(*request, confirmation);
    if (!refusal && must_hold(*request)) {
      if (may_hold && held_logins_.size() < max_handshake_count) {
        hold_login(origin_index, std::move(request));
        return;
      }
      refusal = LoginRefusal{LoginStatus::service_unavailable, "this controller reaches no volume"};
    }
    if (!refusal) {
      end_replaced_session(*request);
      refusal = check_session_limits(request->login);
    }
    if (refusal) {
      workers_.post_to_worker(
          origin_index, [request = std::move(request), refusal](Worker& worker) {
            worker.start_handshake(std::move(request->socket), request->port_index)
                .refuse_login(request->response, *refusal);
          });
      return;
    }
    const std::shared_ptr<SessionState> session = add_session(*request);
    // The partner must know of the host's path before either controller can fail.
    if (count_path_sessions(request->login.host_id) == 1 && !request->login.is_discovery) {
      options_.catalog_source->report_host_paths();
    }
    const uint64_t tsih = 1 + login_count_++ % UINT16_MAX;
    request->response.header.lun = request->response.header.lun | tsih;
    workers_.post_to_worker(session->placement->get_worker_index(),
                            [request = std::move(request), session](Worker& worker) {
                              worker.start_session(*request, session);
                            });
  }

  size_t count_path_sessions(HostId host_id) const {
    return std::ranges::count_if(sessions_, [&](const auto& entry) {
      const SessionState& session = *entry.second;
      return session.login.host_id == host_id && !session.login.is_discovery &&
             !session.deadline.has_ended() && !session.is_silent;
    });
  }

  bool must_hold(const SessionRequest& request) const {
    const auto port = ports_.find(request.port_index);
    return !request.login.is_discovery && port != ports_.end() && !port->second.has_reached_volume;
  }

  void hold_login(size_t worker_index, std::unique_ptr<SessionRequest> request) {
    if (held_logins_.empty()) {
      hold_timer_->start(catalog_->login_hold_duration);
    }
    held_logins_.push_back({worker_index, std::move(request),
                            options_.control_reactor->get_time() + catalog_->login_hold_duration});
  }

  // Answers the held logins that can proceed or have expired, after a new confirmation.
  void release_held_logins() {
    const TimePoint now = options_.control_reactor->get_time();
    while (!held_logins_.empty()) {
      HeldLogin& first = held_logins_.front();
      if (now < first.deadline && must_hold(*first.request)) {
        hold_timer_->start(first.deadline - now);
        return;
      }
      // confirm_config may call count_reachable_paths.
      HeldLogin released = std::move(first);
      held_logins_.pop_front();
      options_.catalog_source->confirm_config(
          [this, login = std::move(released)](const Status& confirmation) mutable {
            decide_login(login.worker_index, std::move(login.request), confirmation,
                         /*may_hold=*/false);
          });
    }
  }

  // Session reinstatement: the old session's writes must not start once the new one exists.
  void end_replaced_session(const SessionRequest& request) {
    const auto get_identity = [](const LoginResult& login, uint32_t port_index) {
      return std::tuple(login.host_id, login.isid, login.is_discovery, port_index);
    };
    for (const auto& [id, session] : sessions_) {
      if (get_identity(session->login, session->port_index) ==
          get_identity(request.login, request.port_index)) {
        end_session(*session);
      }
    }
  }

  std::optional<LoginRefusal> check_authorization(const SessionRequest& request,
                                                  const Status& confirmation) const {
    const LoginResult& login = request.login;
    if (!confirmation.ok()) {
      return LoginRefusal{LoginStatus::service_unavailable, std::string(get_message(confirmation))};
    }
    // Its address may be returning to the partner, and open-iscsi retries no initiator error.
    if (!endpoints_.contains(request.port_index)) {
      return LoginRefusal{
          LoginStatus::service_unavailable,
          fmt::format("this controller no longer has port_index={}", request.port_index)};
    }
    if (!is_authorized(login, request.port_index)) {
      return LoginRefusal{LoginStatus::authorization_failure,
                          fmt::format("host {} has been removed", login.host_iqn)};
    }
    if (!login.matches_catalog(*catalog_)) {
      return LoginRefusal{LoginStatus::service_unavailable,
                          fmt::format("the credentials of host {} have changed", login.host_iqn)};
    }
    return std::nullopt;
  }

  std::optional<LoginRefusal> check_session_limits(const LoginResult& login) const {
    const size_t host_session_count = std::ranges::count_if(
        sessions_, [&](const auto& entry) { return entry.second->login.host_id == login.host_id; });
    if (sessions_.size() >= max_session_count || host_session_count >= max_session_count_per_host) {
      return LoginRefusal{
          LoginStatus::out_of_resources,
          fmt::format("host {} has {} of {} sessions, and all hosts have {} of {}", login.host_iqn,
                      host_session_count, max_session_count_per_host, sessions_.size(),
                      max_session_count)};
    }
    return std::nullopt;
  }

  std::shared_ptr<SessionState> add_session(const SessionRequest& request) {
    Reactor& reactor = *options_.control_reactor;
    const uint32_t port_id = get_portal_group_tag(options_.slot, request.port_index);
    const auto session = std::make_shared<SessionState>();
    session->id = reactor.generate_id();
    session->initiator = {request.login.host_id,
                          scsi::make_initiator_port_id(request.login.isid, port_id)};
    session->initial_proof[to_index(options_.slot)] = {options_.boot_id, reactor.get_time()};
    session->login = request.login;
    session->port_index = request.port_index;
    session->placement = std::make_shared<ConnectionPlacement>(select_worker(request.port_index));
    options_.on_connection(session->placement);
    return sessions_[session->id] = session;
  }

  // Balances each port's sessions first, since a host may send all its I/O through one port.
  size_t select_worker(uint32_t port_index) const {
    std::vector<std::pair<size_t, size_t>> loads(options_.io_reactors.size());
    for (const auto& [id, session] : sessions_) {
      auto& [port_session_count, session_count] = loads[session->placement->get_worker_index()];
      port_session_count += session->port_index == port_index ? 1 : 0;
      ++session_count;
    }
    return static_cast<size_t>(std::ranges::min_element(loads) - loads.begin());
  }

  void destroy_handshake(size_t worker_index, uint64_t id) override {
    workers_.post_to_worker(worker_index, [id](Worker& worker) { worker.destroy_handshake(id); });
  }

  void destroy_session(const SessionState& session) override {
    workers_.post_to_worker(session.placement->get_worker_index(),
                            [this, id = session.id](Worker& worker) {
                              worker.destroy_session(id);
                              options_.control_reactor->post([this, id] { erase_session(id); });
                            });
  }

  void release_units(const SessionState& session) override {
    options_.control_reactor->post([this, id = session.id,
                                    worker_index = session.placement->get_worker_index()] {
      unit_releaser_.release_lost_units([this, id, worker_index] {
        workers_.post_to_worker(worker_index, [id](Worker& worker) { worker.continue_logout(id); });
      });
    });
  }

  void erase_session(AssociationId id) {
    sessions_.erase(id);
    unit_releaser_.release_lost_units();
  }

  void move_session(size_t worker_index, std::unique_ptr<MovedSession> moved) override {
    const size_t origin_index = moved->state->placement->get_worker_index();
    workers_.post_to_worker(
        origin_index, [this, worker_index, moved = std::move(moved)](Worker& worker) mutable {
          worker.destroy_session(moved->state->id);
          options_.control_reactor->post([this, worker_index, moved = std::move(moved)]() mutable {
            resume_session(worker_index, std::move(moved));
          });
        });
  }

  // From here, the session follows every catalog that its former worker had, and precedes its end.
  void resume_session(size_t worker_index, std::unique_ptr<MovedSession> moved) {
    if (moved->state->deadline.has_ended()) {
      erase_session(moved->state->id);
      return;
    }
    moved->state->placement->record_move(worker_index);
    workers_.post_to_worker(worker_index, [moved = std::move(moved)](Worker& worker) {
      worker.resume_session(*moved);
    });
  }

  const FrontEndOptions options_;
  WorkerGroup<Worker> workers_;

  // Only the control reactor uses these.
  std::shared_ptr<const Catalog> catalog_;
  std::map<AssociationId, std::shared_ptr<SessionState>> sessions_;
  uint64_t login_count_ = 0;
  std::set<std::string> adopted_addresses_;
  std::map<uint32_t, Endpoint> endpoints_;  // By port index, with the adopted ports.
  std::map<uint32_t, Port> ports_;
  std::deque<HeldLogin> held_logins_;  // Oldest first.
  std::unique_ptr<Timer> hold_timer_ =
      options_.control_reactor->create_timer([this] { release_held_logins(); });
  PartnerProbe partner_probe_{*options_.control_reactor, get_partner(options_.slot),
                              [this] { distribute_catalog(nullptr); }};
  UnitReleaser unit_releaser_{options_, [this](AssociationId id) {
                                const auto session = sessions_.find(id);
                                return session != sessions_.end() &&
                                       !session->second->deadline.has_ended();
                              }};
  bool is_listening_ = false;
};

}  // namespace

std::unique_ptr<FrontEnd> create_target(FrontEndOptions options) {
  return std::make_unique<Target>(std::move(options));
}

}  // namespace dyad::iscsi
