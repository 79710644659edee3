// The result of a run, as text, as JSON and as a time series.
#pragma once

#include "lab/history/checker.h"
#include "lab/scenario/event_analysis.h"
#include "lab/scenario/thread_load_monitor.h"

namespace dyad::scenario {

struct Report {
  std::string description;
  uint64_t seed = 0;
  std::vector<EventResult> events;
  uint32_t array_count = 1;
  uint64_t takeover_count = 0;
  std::optional<double> cpu_pressure_percent;
  std::optional<ThreadLoad> proxy_load;  // The peak of the link proxy's threads.
  std::optional<history::CheckResult> history_check;
  std::optional<uint64_t> audit_record_count;  // Set if the write audit passed.
  std::vector<std::string> notes;
  std::vector<std::string> failures;
  std::string time_series;     // The rows so far, if the run writes them.
  std::string kept_directory;  // Empty if the run's files were removed.

  bool has_passed() const { return failures.empty(); }
};

// Returns the timeline, `summary`, the checks and the verdict.
std::string format_report(const Report& report, std::string_view summary = "");
// Returns the median and the worst longest wait of the events with each name.
std::string format_event_summary(const Report& report);
// Returns all of the above as one document.
std::string format_report_json(const Report& report);

constexpr std::string_view time_series_header =
    "time_s,operations_per_second,p99_ms,longest_wait_ms,state,dirty_bytes,single_copy_bytes,"
    "event\n";
// Returns a row of CSV for each 100 ms of the load. Times count from `origin`.
StatusOr<std::string> format_time_series(const Timeline& timeline, history::HistorySources sources,
                                         TimePoint origin);

}  // namespace dyad::scenario
