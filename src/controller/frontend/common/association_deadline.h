#pragma once

#include <algorithm>
#include <atomic>

#include "common/base/time.h"

namespace dyad {

// The time after which an association's commands must not execute. Any thread may use it. Once it
// has passed it is never extended, so a keep-alive that was delayed cannot revive the association.
//
// Writes have a deadline of their own. Traffic does not extend it, since a write that the network
// delayed would then extend its own. Once it has passed, only an answered probe restores it.
class AssociationDeadline {
 public:
  // Return the values for IoRequest::deadline.
  const std::atomic<TimePoint>* get_atomic() const { return &time_; }
  const std::atomic<TimePoint>* get_write_atomic() const { return &write_time_; }
  TimePoint get_time() const { return time_.load(); }
  TimePoint get_write_time() const { return write_time_.load(); }

  bool has_passed(TimePoint now) const { return now >= get_time(); }
  bool has_ended() const { return get_time() == TimePoint::min(); }
  bool allows_writes(TimePoint now) const { return now < get_write_time(); }

  // Sets each deadline that has not passed to `timeout` after `now`, or to never if `timeout` is 0.
  // Returns false if the association's has passed.
  bool renew(TimePoint now, Duration timeout) {
    const TimePoint renewed = timeout == Duration::zero() ? TimePoint::max() : now + timeout;
    const auto is_future = [&](TimePoint current) { return now < current; };
    if (!replace_if(time_, renewed, is_future)) {
      return false;
    }
    replace_if(write_time_, renewed, is_future);
    return true;
  }

  // The same, but no deadline becomes earlier.
  bool extend(TimePoint now, Duration timeout) {
    const TimePoint extended = timeout == Duration::zero() ? TimePoint::max() : now + timeout;
    const auto is_earlier = [&](TimePoint current) { return now < current && current < extended; };
    replace_if(time_, extended, is_earlier);
    replace_if(write_time_, extended, is_earlier);
    return !has_passed(now);
  }

  // Moves the association's deadline to between 1.5 and 2 times `timeout` after `now`. A host looks
  // for traffic only periodically, so its next Keep Alive can be a whole `timeout` away.
  void extend_for_traffic(TimePoint now, Duration timeout) {
    replace_if(time_, now + 2 * timeout,
               [&](TimePoint current) { return now < current && current < now + 3 * timeout / 2; });
  }

  // The host has answered a probe that was sent at `probe_time`.
  void extend_writes(TimePoint probe_time, Duration timeout) {
    const TimePoint extended = std::min(probe_time + timeout, get_time());
    replace_if(write_time_, extended, [&](TimePoint current) {
      return current != TimePoint::min() && current < extended;
    });
  }

  // Returns true for the first caller only.
  bool end() {
    write_time_ = TimePoint::min();
    return time_.exchange(TimePoint::min()) != TimePoint::min();
  }

 private:
  template <typename Predicate>
  static bool replace_if(std::atomic<TimePoint>& time, TimePoint replacement, Predicate predicate) {
    TimePoint current = time.load();
    while (predicate(current)) {
      if (time.compare_exchange_weak(current, replacement)) {
        return true;
      }
    }
    return false;
  }

  std::atomic<TimePoint> time_{TimePoint::max()};
  std::atomic<TimePoint> write_time_{TimePoint::max()};
};

}  // namespace dyad
