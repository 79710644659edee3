#include "controller/portal_takeover/portal_takeover.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "common/base/log.h"
#include "common/io/tcp_socket.h"
#include "controller/portal_takeover/reachable_addresses.h"

namespace dyad {
namespace {

// The loss of a carrier and the partner's reports are noticed by polling.
constexpr Duration update_interval = 40ms;
constexpr Duration reconnect_interval = 200ms;
// The partner polls its view at least twice while a part is in the mailbox.
constexpr Duration mailbox_part_interval = 3 * update_interval;
// Longer than a restart into a defective image and back, which an upgrade has to wait for.
constexpr Duration service_report_lifetime = 10s;

AddressSet to_address_set(const google::protobuf::RepeatedPtrField<std::string>& addresses) {
  return {addresses.begin(), addresses.end()};
}

}  // namespace

PortalTakeover::PortalTakeover(EventLoop& loop, Endpoint enclosure,
                               Callback<void(const std::set<std::string>&)> set_adopted_addresses,
                               DirectiveFinder find_directive)
    : loop_(loop),
      enclosure_(std::move(enclosure)),
      set_adopted_addresses_(std::move(set_adopted_addresses)),
      find_directive_(std::move(find_directive)),
      client_(loop, [this](const StatusOr<wire::PortalReply>& result) { receive_result(result); }),
      update_timer_(loop.create_timer([this] { update_addresses(); })) {}

void PortalTakeover::attach_control_plane(ControlPlane& control_plane) {
  control_plane_ = &control_plane;
  control_plane.add_observer([this] { update_timer_->start({}); });
  update_timer_->start({});
}

void PortalTakeover::record_connection(const Socket& socket) {
  const int descriptor = dynamic_cast<const TcpSocket&>(socket).descriptor.get();
  if (const std::optional<PortalConnection> connection = connections_.add_connection(descriptor)) {
    partner_connections_.remove_connection(*connection);
    if (served_addresses_.contains(connection->portal.host)) {
      adoptions_.last_connection_time = loop_.get_time();
    }
  }
}

void PortalTakeover::on_partner_report(const wire::ControllerReport& report) {
  partner_connections_.record_list(decode_connections(report.portals().connections()),
                                   served_addresses_);
}

void PortalTakeover::add_figures(wire::ControllerReport& report) {
  wire::PortalReport& portals = *report.mutable_portals();
  portals.set_state(state_);
  portals.set_cause(cause_);
  *portals.mutable_adopted_addresses() = network_.adopted_addresses();
  *portals.mutable_unreachable_addresses() = network_.unreachable_addresses();
  *portals.mutable_connections() = mailbox_part_;
  if (service_report_ && loop_.get_time() - reply_time_ < service_report_lifetime) {
    *portals.mutable_service() = *service_report_;
  }
}

void PortalTakeover::add_events(wire::ControllerReport& report) {
  *report.mutable_portals()->mutable_connections() = encode_connections(list_portal_connections());
}

void PortalTakeover::update_addresses() {
  const ArrayView view = control_plane_->get_view();
  if (std::exchange(config_, view.config) != view.config) {
    apply_config(view);
  }
  store_readiness(view);
  exchange_mailbox_connections(view);
  refresh_unreachable_addresses();
  wire::PortalRequest request;
  if (addresses_) {
    request = plan_portal_request(view, *addresses_, network_, adoptions_, loop_.get_time());
    *request.mutable_stale_connections() =
        encode_connections(partner_connections_.get_connections());
  }
  if (!config_obstacle_.ok()) {
    set_state(wire::PortalReport::OFF, get_message(config_obstacle_));
    if (!has_moved_address(request) && network_.withheld_addresses().empty()) {
      addresses_.reset();
      request.Clear();
    }
  }
  serve_addresses(view, to_address_set(request.addresses_to_announce()));
  is_update_deferred_ = client_.is_waiting();
  if (!is_update_deferred_ && (addresses_ || client_.is_connected())) {
    if (auto directive = find_directive_(view)) {
      *request.mutable_directive() = *std::move(directive);
    }
    client_.send_request(request);
  }
  if (addresses_) {
    update_timer_->start(client_.is_connected() ? update_interval : reconnect_interval);
  }
}

void PortalTakeover::apply_config(const ArrayView& view) {
  StatusOr<PortalAddresses> addresses =
      list_portal_addresses(*config_, view.local_slot, enclosure_);
  config_obstacle_ = addresses.status();
  if (addresses.ok()) {
    addresses_ = *std::move(addresses);
  } else if (addresses_) {
    remove_unused_addresses(*addresses_, *config_, view.local_slot);
  }
}

void PortalTakeover::store_readiness(const ArrayView& view) {
  const bool is_ready = state_ == wire::PortalReport::READY;
  if (!config_obstacle_.ok() || state_ == wire::PortalReport::STARTING ||
      !view.enclosure_reachable ||
      get_slot_config(*config_, view.local_slot).can_withhold_portals() == is_ready ||
      std::exchange(is_storing_readiness_, true)) {
    return;
  }
  control_plane_->update_config(
      [is_ready](const ArrayView& latest_view, wire::ArrayConfig& config) {
        config.mutable_slots(static_cast<int>(to_index(latest_view.local_slot)))
            ->set_can_withhold_portals(is_ready);
        return Status();
      },
      // After a failure, the next update repeats the change.
      [this](const Status&) { is_storing_readiness_ = false; });
}

ConnectionSet PortalTakeover::list_portal_connections() {
  AddressSet addresses = addresses_ ? addresses_->own : AddressSet();
  addresses.insert(served_addresses_.begin(), served_addresses_.end());
  return connections_.list_connections(addresses);
}

void PortalTakeover::exchange_mailbox_connections(const ArrayView& view) {
  const ControllerView& partner = view.controllers[to_index(get_partner(view.local_slot))];
  if (view.mirror_connected || !partner.online) {
    mailbox_part_.Clear();
    unsent_connections_.clear();
    return;
  }
  const TimePoint now = loop_.get_time();
  partner_connections_.record_part(decode_connections(partner.report.portals().connections()),
                                   served_addresses_, now);
  if (now >= next_part_time_) {
    if (unsent_connections_.empty()) {
      unsent_connections_ = list_portal_connections();
    }
    mailbox_part_ = take_mailbox_part(unsent_connections_);
    next_part_time_ = now + mailbox_part_interval;
  }
}

// Without dyad-portals, the partner keeps an unreachable address until its carrier returns.
void PortalTakeover::refresh_unreachable_addresses() {
  if (!has_request_failed_ || network_.unreachable_addresses().empty()) {
    return;
  }
  const StatusOr<AddressSet> reachable_addresses = list_reachable_addresses();
  const AddressSet previous_addresses = to_address_set(network_.unreachable_addresses());
  network_.clear_unreachable_addresses();
  for (const std::string& address : previous_addresses) {
    if (addresses_ && reachable_addresses.ok() && !reachable_addresses->contains(address)) {
      network_.add_unreachable_addresses(address);
    }
  }
}

// It precedes the request that removes an address, because a reset needs the address.
void PortalTakeover::serve_addresses(const ArrayView& view, const AddressSet& addresses) {
  if (addresses == served_addresses_) {
    return;
  }
  log_info("serving the partner's portal addresses: [{}]", absl::StrJoin(addresses, ", "));
  set_adopted_addresses_(list_address_spellings(*config_, get_partner(view.local_slot), addresses));
  AddressSet released_addresses = std::exchange(served_addresses_, addresses);
  std::erase_if(released_addresses,
                [&](const std::string& address) { return addresses.contains(address); });
  connections_.reset_connections(released_addresses);
}

void PortalTakeover::receive_result(const StatusOr<wire::PortalReply>& result) {
  const wire::PortalReply previous = std::exchange(network_, result.value_or(wire::PortalReply()));
  has_request_failed_ = !result.ok();
  if (has_request_failed_) {
    *network_.mutable_unreachable_addresses() = previous.unreachable_addresses();
  } else {
    service_report_ = network_.service();
    reply_time_ = loop_.get_time();
  }
  if (config_obstacle_.ok()) {
    if (!result.ok() || !network_.error().empty()) {
      set_state(wire::PortalReport::FAILED,
                result.ok() ? network_.error() : get_message(result.status()));
    } else {
      set_state(network_.obstacle().empty() ? wire::PortalReport::READY : wire::PortalReport::OFF,
                network_.obstacle());
    }
  }
  connections_.reset_connections(to_address_set(network_.withheld_addresses()));
  if (std::exchange(is_update_deferred_, false) ||
      !std::ranges::equal(previous.adopted_addresses(), network_.adopted_addresses())) {
    update_timer_->start({});
  }
}

void PortalTakeover::set_state(wire::PortalReport::State state, std::string_view cause) {
  state_ = state;
  if (std::exchange(cause_, cause) != cause) {
    log_info("portal takeover is {}{}", cause.empty() ? "ready" : "off: ", cause);
  }
}

}  // namespace dyad
