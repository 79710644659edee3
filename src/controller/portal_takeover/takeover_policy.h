// Decides which controller serves each portal address. It has no I/O and no clock.
//
// A controller adopts its partner's addresses once the partner's mailbox has stopped and it has
// taken over every volume, or when the partner reports that they have no carrier. It keeps them
// until the partner can serve hosts again. Each move resets connections, so a move between two
// running controllers is delayed. No safety rule depends on this: a wrong decision costs time.
#pragma once

#include "common/protocol/portal_service.pb.h"
#include "controller/control_plane/control_plane.h"
#include "controller/portal_takeover/portal_addresses.h"

namespace dyad {

// TCP retransmission recovers from a shorter loss of the carrier within the pause limit.
constexpr Duration carrier_loss_delay = 1s;
// An address returns once the partner has been able to serve it for this long, and no adopted
// address has accepted a connection for as long: Linux 6.1 can hang if an NVMe association is
// reset while it connects its queues.
constexpr Duration address_return_delay = 3s;
// Linux's default NVMe reconnect delay of 10 s, and the time to connect. No move waits longer for
// connecting hosts.
constexpr Duration host_reconnect_timeout = 12s;

struct AdoptionState {
  struct Entry {
    // The decision. Unlike the lease, it outlasts a restart of dyad-portals.
    bool is_adopted = false;
    // Since when the opposite decision has been due.
    std::optional<TimePoint> change_time;
  };

  std::map<std::string, Entry> entries_by_address;
  // The latest connection at an adopted address.
  TimePoint last_connection_time = TimePoint::min();
  // When the partner last held one of this controller's addresses.
  TimePoint last_withheld_time = TimePoint::min();
  // Since when this controller has reached neither the enclosure nor its partner.
  std::optional<TimePoint> isolation_time;
};

// `network` is the latest reply of dyad-portals. The result has no stale_connections.
wire::PortalRequest plan_portal_request(const ArrayView& view, const PortalAddresses& addresses,
                                        const wire::PortalReply& network, AdoptionState& state,
                                        TimePoint now);

// Returns true if `request` has an address of either controller at the other one.
bool has_moved_address(const wire::PortalRequest& request);

}  // namespace dyad
