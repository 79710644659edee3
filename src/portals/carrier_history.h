// Decides whether an interface's carrier permits a lease. It has no I/O and no clock.
#pragma once

#include <map>

#include "portals/address_table.h"

namespace dyad::portals {

// TCP retransmission recovers from a shorter loss of the carrier. After an outage of a shared
// switch, the partner needs this long at most to report that its carrier has returned too.
constexpr Duration carrier_debounce_delay = 1s;

class CarrierHistory {
 public:
  void record_interface(const Interface& interface, TimePoint now);
  // A change of the carrier starts or ends a lease only after carrier_debounce_delay.
  bool permits_lease(int interface_index, bool is_leased, TimePoint now) const;

 private:
  struct Entry {
    bool has_carrier = false;
    TimePoint stable_time = TimePoint::min();
  };

  std::map<int, Entry> entries_by_index_;
};

}  // namespace dyad::portals
