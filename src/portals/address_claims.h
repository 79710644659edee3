// Decides which own addresses this machine must withhold. It has no I/O and no clock.
//
// An address is withheld only while a live controller or the partner's announcements say that the
// partner holds it. So it returns without any help, even to firmware that knows nothing of this.
#pragma once

#include "portals/request.h"

namespace dyad::portals {

// The holder of an adopted address repeats its announcement at this interval.
constexpr Duration announcement_interval = 250ms;
constexpr Duration claim_duration = 3 * announcement_interval;
// A controller that sends no request for this long is hung.
constexpr Duration request_timeout = 1s;
// For this long, a request outweighs announcements. A partner adopts no address sooner after a
// hang.
constexpr Duration confirmation_duration = 100ms;

class AddressClaims {
 public:
  // Returns the addresses that have just been confirmed as this controller's.
  std::set<IpAddress> record_request(const std::map<IpAddress, Holder>& holders, TimePoint now);
  // The controller has exited. Its addresses stay known.
  void record_disconnection() { request_time_ = TimePoint::min(); }
  // Another machine has announced `address`.
  void record_announcement(const IpAddress& address, TimePoint now);

  bool is_controller_live(TimePoint now) const { return now < request_time_ + request_timeout; }
  std::set<IpAddress> list_withheld_addresses(TimePoint now) const;

 private:
  struct Entry {
    Holder holder = wire::PortalRequest::UNKNOWN;
    TimePoint claim_deadline = TimePoint::min();
  };

  std::map<IpAddress, Entry> entries_;
  TimePoint request_time_ = TimePoint::min();
};

}  // namespace dyad::portals
