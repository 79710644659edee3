#include "controller/portal_takeover/portal_takeover.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "common/base/log.h"
#include "common/io/tcp_socket.h"
#include "controller/portal_takeover/takeover_policy.h"

namespace dyad {
namespace {

// The loss of a carrier and the partner's reports are noticed by polling.
constexpr Duration update_interval = 40ms;
constexpr Duration reconnect_interval = 200ms;

AddressSet to_address_set(const google::protobuf::RepeatedPtrField<std::string>& addresses) {
  return {addresses.begin(), addresses.end()};
}

}  // namespace

PortalTakeover::PortalTakeover(EventLoop& loop, Endpoint enclosure,
                               Callback<void(const std::set<std::string>&)> set_adopted_addresses)
    : enclosure_(std::move(enclosure)),
      set_adopted_addresses_(std::move(set_adopted_addresses)),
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
    partner_connections_.erase(*connection);
  }
}

// A live partner resets its connections to an adopted address, but its resets may not reach the
// hosts. So they stay listed.
void PortalTakeover::on_partner_report(const wire::ControllerReport& report) {
  ConnectionSet connections = decode_connections(report.portals().connections());
  const auto is_served = [&](const PortalConnection& connection) {
    return served_addresses_.contains(connection.portal.host);
  };
  std::erase_if(connections, is_served);
  std::erase_if(partner_connections_, std::not_fn(is_served));
  partner_connections_.merge(connections);
}

void PortalTakeover::add_figures(wire::ControllerReport& report) {
  wire::PortalReport& portals = *report.mutable_portals();
  portals.set_state(state_);
  portals.set_cause(cause_);
  *portals.mutable_adopted_addresses() = network_.adopted_addresses();
  *portals.mutable_unreachable_addresses() = network_.unreachable_addresses();
}

void PortalTakeover::add_events(wire::ControllerReport& report) {
  if (addresses_.ok()) {
    AddressSet addresses = served_addresses_;
    addresses.insert(addresses_->own.begin(), addresses_->own.end());
    *report.mutable_portals()->mutable_connections() =
        encode_connections(connections_.list_connections(addresses));
  }
}

void PortalTakeover::update_addresses() {
  const ArrayView view = control_plane_->get_view();
  if (std::exchange(config_, view.config) != view.config) {
    addresses_ = list_portal_addresses(*config_, view.local_slot, enclosure_);
  }
  wire::PortalRequest request;
  if (addresses_.ok()) {
    request = plan_portal_request(view, *addresses_, network_);
    *request.mutable_stale_connections() = encode_connections(partner_connections_);
  } else {
    set_state(wire::PortalReport::OFF, get_message(addresses_.status()));
  }
  serve_addresses(view, to_address_set(request.addresses_to_announce()));
  is_update_deferred_ = client_.is_waiting();
  if (!is_update_deferred_ && (addresses_.ok() || client_.is_connected())) {
    client_.send_request(request);
  }
  if (addresses_.ok()) {
    update_timer_->start(client_.is_connected() ? update_interval : reconnect_interval);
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
  if (addresses_.ok()) {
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
