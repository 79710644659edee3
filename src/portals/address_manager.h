// Brings the machine's network to the state of the controller's latest request.
#pragma once

#include "common/io/reactor.h"
#include "portals/address_claims.h"
#include "portals/announcer.h"
#include "portals/carrier_history.h"
#include "portals/neighbor_filter.h"

namespace dyad::portals {

struct Network {
  AddressTable table;
  NeighborFilter filter;
  Announcer announcer;
  ConnectionResetter resetter;

  // Fails without CAP_NET_ADMIN and CAP_NET_RAW.
  static StatusOr<Network> open();
};

class AddressManager {
 public:
  AddressManager(Reactor& reactor, Network network);

  wire::PortalReply apply_request(const wire::PortalRequest& message);
  // Removes the adopted addresses. It needs no further event, so it may precede an exit.
  void record_disconnection();

 private:
  struct Lease {
    Interface interface;
    TimePoint renewal_time;
    bool is_announced = false;
    bool has_duplicate = false;
  };
  // An address that has moved here is announced, and its stale connections are probed, in rounds
  // at growing intervals. An adopted address is then announced for as long as it stays.
  struct Schedule {
    TimePoint next_time;
    uint32_t round_count = 0;

    // Returns false if no round is due at `now`.
    bool start_round(TimePoint now);
  };
  // A released address is announced for its owner, whose dyad-portals may not be running.
  struct Release {
    int interface_index = 0;
    Schedule schedule;
  };

  void read_network();
  void record_announcement(const Announcement& announcement);
  void update_network();
  std::map<IpAddress, Interface> select_lease_interfaces(TimePoint now);
  Status update_leases(TimePoint now);
  void release_address(const IpAddress& address, int interface_index, TimePoint now);
  Status update_filter(TimePoint now);
  const Interface* find_announcement_interface(const IpAddress& address) const;
  // These two return the time of the next round.
  TimePoint send_due_rounds(TimePoint now);
  TimePoint announce_releases(TimePoint now);
  wire::PortalReply make_reply() const;

  Reactor& reactor_;
  Network network_;
  std::unique_ptr<Timer> timer_;

  Request request_;
  AddressClaims claims_;
  CarrierHistory carriers_;
  std::vector<LocalAddress> table_;
  Status obstacle_;
  Status read_error_;
  Status update_error_;
  std::map<IpAddress, Lease> leases_;
  std::map<IpAddress, Schedule> schedules_;
  std::map<IpAddress, Release> releases_;
};

}  // namespace dyad::portals
