// Serves the partner's portal addresses while the partner cannot, so that hosts need no timeouts of
// their own to leave a silent controller. It carries out takeover_policy.h through dyad-portals and
// the front end. It runs on the control reactor, and the simulator runs without it.
#pragma once

#include "controller/control_plane/control_plane.h"
#include "controller/control_plane/failover_observer.h"
#include "controller/portal_takeover/partner_connections.h"
#include "controller/portal_takeover/service_client.h"
#include "controller/portal_takeover/takeover_policy.h"

namespace dyad {

class PortalTakeover final : public FailoverObserver {
 public:
  // Returns the directive that dyad-portals lacks, if any.
  using DirectiveFinder = Callback<std::optional<wire::BootDirective>(const ArrayView&)>;

  // `set_adopted_addresses` is FrontEnd's.
  PortalTakeover(EventLoop& loop, Endpoint enclosure,
                 Callback<void(const std::set<std::string>&)> set_adopted_addresses,
                 DirectiveFinder find_directive);

  void attach_control_plane(ControlPlane& control_plane);
  // Call it for every connection that the controller accepts.
  void record_connection(const Socket& socket);

  void on_partner_report(const wire::ControllerReport& report) override;
  void add_figures(wire::ControllerReport& report) override;
  void add_events(wire::ControllerReport& report) override;
  void on_session_closed(const Status& /*cause*/, TimePoint /*last_message_time*/) override {}
  void on_transaction_start() override {}
  void on_assignment(OwnershipSummary /*summary*/) override {}
  void on_resync_counters(ResyncCounters /*counters*/) override {}

 private:
  void update_addresses();
  void apply_config(const ArrayView& view);
  void store_readiness(const ArrayView& view);
  ConnectionSet list_portal_connections();
  void exchange_mailbox_connections(const ArrayView& view);
  void refresh_unreachable_addresses();
  void serve_addresses(const ArrayView& view, const AddressSet& addresses);
  void receive_result(const StatusOr<wire::PortalReply>& result);
  void set_state(wire::PortalReport::State state, std::string_view cause);

  EventLoop& loop_;
  const Endpoint enclosure_;
  Callback<void(const std::set<std::string>&)> set_adopted_addresses_;
  DirectiveFinder find_directive_;
  PortalServiceClient client_;
  std::unique_ptr<Timer> update_timer_;
  ControlPlane* control_plane_ = nullptr;

  std::shared_ptr<const wire::ArrayConfig> config_;
  Status config_obstacle_;
  // Those of config_. With an obstacle, the earlier ones stay until each has returned.
  std::optional<PortalAddresses> addresses_;
  AdoptionState adoptions_;
  wire::PortalReply network_;  // The latest reply. A failure leaves only unreachable_addresses.
  // That of the latest reply, and its time. A failure keeps them.
  std::optional<wire::ServiceReport> service_report_;
  TimePoint reply_time_;
  bool has_request_failed_ = false;
  wire::PortalReport::State state_ = wire::PortalReport::STARTING;
  std::string cause_;
  bool is_update_deferred_ = false;  // It waits for the outstanding reply.
  bool is_storing_readiness_ = false;

  AddressSet served_addresses_;  // The partner's, on which the front end listens.
  ConnectionTable connections_;
  PartnerConnections partner_connections_;
  ConnectionMessages mailbox_part_;
  ConnectionSet unsent_connections_;
  TimePoint next_part_time_;
};

}  // namespace dyad
