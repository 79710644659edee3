// Divides one shard's service among the hosts by virtual time.
//
// The virtual time advances by an equal share of each cost, and a host's clock by its own costs. A
// host's lead is how far its clock is ahead.
//
// Invariants:
// - A lead is from 0 to max_lead, so a host neither saves up service nor owes it for long.
// - A host that takes no more than an equal share has no lead.
#pragma once

#include <array>

#include "common/base/ids.h"
#include "common/base/time.h"

namespace dyad {

class HostShares {
 public:
  explicit HostShares(uint64_t max_lead) : max_lead_(static_cast<double>(max_lead)) {}

  void charge_host(HostId host_id, uint64_t cost, TimePoint now);
  // Returns the host's lead as a fraction of max_lead.
  double get_lead_fraction(HostId host_id) const;

 private:
  struct Host {
    double clock = 0;
    uint64_t period_number = 0;  // Of its last cost.
  };

  const double max_lead_;
  double virtual_time_ = 0;
  // A host counts as active in the period of a cost and in the next.
  uint64_t period_number_ = 0;
  TimePoint period_end_time_ = TimePoint::min();
  uint32_t host_count_ = 0;
  uint32_t previous_host_count_ = 0;
  std::array<Host, 256> hosts_;  // Hosts whose IDs are congruent share an entry.
};

}  // namespace dyad
