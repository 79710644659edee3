#include "portals/address_claims.h"

namespace dyad::portals {

std::set<IpAddress> AddressClaims::record_request(const std::map<IpAddress, Holder>& holders,
                                                  TimePoint now) {
  request_time_ = now;
  std::erase_if(entries_, [&](const auto& entry) { return !holders.contains(entry.first); });
  std::set<IpAddress> confirmed_addresses;
  for (const auto& [address, holder] : holders) {
    Entry& entry = entries_[address];
    // Only a change counts: a controller that resumes after a hang repeats what it knew before.
    if (std::exchange(entry.holder, holder) != holder && holder == wire::PortalRequest::SELF) {
      entry.claim_deadline = TimePoint::min();
      confirmed_addresses.insert(address);
    }
  }
  return confirmed_addresses;
}

void AddressClaims::record_announcement(const IpAddress& address, TimePoint now) {
  const auto found = entries_.find(address);
  if (found == entries_.end()) {
    return;
  }
  Entry& entry = found->second;
  if (entry.holder != wire::PortalRequest::SELF || now >= request_time_ + confirmation_duration ||
      now < entry.claim_deadline) {
    entry.claim_deadline = now + claim_duration;
  }
}

std::set<IpAddress> AddressClaims::list_withheld_addresses(TimePoint now) const {
  std::set<IpAddress> addresses;
  for (const auto& [address, entry] : entries_) {
    if (now < entry.claim_deadline ||
        (entry.holder == wire::PortalRequest::PARTNER && is_controller_live(now))) {
      addresses.insert(address);
    }
  }
  return addresses;
}

}  // namespace dyad::portals
