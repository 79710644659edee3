// Charges the wait of each host operation to an event, and checks it against the pause limits.
#pragma once

#include "common/base/limits.h"
#include "lab/scenario/timeline.h"

namespace dyad::scenario {

// A request of at least this size is large.
constexpr uint64_t large_request_bytes = 64 * kib;

struct SizeClassResult {
  history::WaitHistogram waits;
  // Of the requests that succeeded during the event.
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
};

struct EventResult {
  Event event;
  Duration offset{};  // From the first event.
  Duration duration{};
  Duration outage{};  // The part of `duration` without a pause limit.
  // An upper bound for the last resync that began in this event.
  std::optional<Duration> resync_time;
  history::WaitHistogram waits;
  SizeClassResult small_requests;
  SizeClassResult large_requests;
  TimePoint longest_wait_start_time;
  std::optional<Duration> first_transfer_delay;  // From its beginning to the first success.
  std::vector<Duration> host_waits;  // The longest of each host of the load, in ascending order.
  lab::IoTotals host_totals;         // What succeeded during the event, on auxiliary hosts too.
  // From its beginning until single_copy_bytes was 0 again, if it rose from 0 in this event.
  std::optional<Duration> single_copy_time;
  ResourceUsage usage;
  std::vector<lab::Interruption> interruptions;
  uint64_t takeover_count = 0;
  uint64_t late_count = 0;  // Waits above their limit.
};

// An outage splits a wait into parts that are counted separately. Each part is charged to the event
// that it overlaps longest, and has the largest limit of those that it overlaps.
StatusOr<std::vector<EventResult>> analyze_events(const Timeline& timeline,
                                                  history::HistorySources sources,
                                                  history::HistorySources auxiliary_sources = {});

}  // namespace dyad::scenario
