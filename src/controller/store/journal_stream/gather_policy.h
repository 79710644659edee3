// Decides when the next group begins. It does no I/O and reads no clock.
//
// A group of one record costs six times its bytes, so under load the stream gathers. The stream is
// loaded while records arrive before earlier ones are durable. A host with one write in flight
// never causes that, and so never waits. One with a few waits for gather_idle_timeout.
#pragma once

#include <algorithm>

#include "controller/store/journal_stream/journal_options.h"

namespace dyad::journal_stream {

class GatherPolicy {
 public:
  explicit GatherPolicy(const JournalStreamOptions& options)
      : interval_(options.gather_interval), idle_timeout_(options.gather_idle_timeout) {}

  // Call it once for the records that arrived in one iteration of the reactor.
  void note_arrival(TimePoint now, bool has_earlier_records) {
    idle_time_ = now + idle_timeout_;
    if (has_earlier_records) {
      load_end_time_ = now + interval_;
    }
  }
  void note_group(TimePoint now) { interval_end_time_ = now + interval_; }

  TimePoint get_start_time() const {
    return std::min({idle_time_, load_end_time_, interval_end_time_});
  }

 private:
  const Duration interval_;
  const Duration idle_timeout_;
  TimePoint idle_time_ = TimePoint::min();
  TimePoint load_end_time_ = TimePoint::min();
  TimePoint interval_end_time_ = TimePoint::min();
};

}  // namespace dyad::journal_stream
