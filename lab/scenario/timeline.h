// What happened during a run, on the clock of the hosts' histories.
#pragma once

#include "lab/array/array_status.h"
#include "lab/history/statistics.h"
#include "lab/scenario/resource_usage.h"

namespace dyad::scenario {

// The promised limits on a host's wait.
constexpr Duration failure_pause_limit = 2s;
constexpr Duration planned_pause_limit = 1s;

// An event lasts until the next one begins.
struct Event {
  std::string name;
  TimePoint begin_time;
  Duration pause_limit = planned_pause_limit;
  std::optional<uint64_t> dirty_bytes;  // At its beginning. Unknown if no controller answered.
  std::string note;
  lab::DriveTraffic drive_traffic;  // Of both controllers.
};

struct Sample {
  TimePoint time;           // When the status was requested.
  lab::ArrayStatus status;  // Without the drive traffic, which the events have.
};

struct UsageSample {
  TimePoint time;  // The middle of its interval.
  ResourceUsage usage;
};

struct InterruptionSample {
  TimePoint time;  // When its fence ended.
  lab::Interruption interruption;
};

// Each list is in time order.
struct Timeline {
  std::vector<Event> events;
  std::vector<Sample> samples;
  std::vector<UsageSample> usage_samples;
  std::vector<InterruptionSample> interruptions;
  // The periods in which no pause limit applies. An unfinished one ends at TimePoint::max().
  std::vector<history::TimeWindow> outages;
  TimePoint end_time = TimePoint::max();  // Of the last step.

  bool has_ended() const { return end_time != TimePoint::max(); }
};

}  // namespace dyad::scenario
