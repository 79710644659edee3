#include "controller/datapath/scheduler/host_shares.h"

#include <algorithm>
#include <utility>

namespace dyad {
namespace {

constexpr Duration activity_period = 1s;
// A host that is alone leaves room for the next one to come.
constexpr uint32_t min_host_count = 2;
// Without it, hosts with equal random loads would be ahead half of the time.
constexpr double share_tolerance = 1.125;

}  // namespace

void HostShares::charge_host(HostId host_id, uint64_t cost, TimePoint now) {
  if (now >= period_end_time_) {
    previous_host_count_ = std::exchange(host_count_, 0);
    period_end_time_ = now + activity_period;
    ++period_number_;
  }
  Host& host = hosts_[host_id % hosts_.size()];
  host_count_ += std::exchange(host.period_number, period_number_) != period_number_ ? 1 : 0;
  const double clock = std::max(host.clock, virtual_time_) + static_cast<double>(cost);
  virtual_time_ += share_tolerance * static_cast<double>(cost) /
                   std::max({host_count_, previous_host_count_, min_host_count});
  host.clock = std::min(clock, virtual_time_ + max_lead_);
}

double HostShares::get_lead_fraction(HostId host_id) const {
  return std::max(hosts_[host_id % hosts_.size()].clock - virtual_time_, 0.0) / max_lead_;
}

}  // namespace dyad
