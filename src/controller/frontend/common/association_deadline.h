#pragma once

#include <atomic>

#include "common/base/time.h"

namespace dyad {

// The time after which an association's commands must not execute. Any thread may use it. Once it
// has passed it is never extended, so a keep-alive that was delayed cannot revive the association.
class AssociationDeadline {
 public:
  // Returns the value for IoRequest::deadline.
  const std::atomic<TimePoint>* get_atomic() const { return &time_; }
  TimePoint get_time() const { return time_.load(); }

  bool has_passed(TimePoint now) const { return now >= get_time(); }
  bool has_ended() const { return get_time() == TimePoint::min(); }

  // Sets the deadline to `timeout` after `now`, or to never if `timeout` is 0. Returns false, and
  // changes nothing, if the deadline has passed.
  bool renew(TimePoint now, Duration timeout) {
    const TimePoint renewed = timeout == Duration::zero() ? TimePoint::max() : now + timeout;
    TimePoint current = get_time();
    while (now < current) {
      if (time_.compare_exchange_weak(current, renewed)) {
        return true;
      }
    }
    return false;
  }

  // Returns true for the first caller only.
  bool end() { return time_.exchange(TimePoint::min()) != TimePoint::min(); }

 private:
  std::atomic<TimePoint> time_{TimePoint::max()};
};

}  // namespace dyad
