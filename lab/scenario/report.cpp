#include "lab/scenario/report.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "common/base/text_table.h"
#include "common/base/units.h"
#include "lab/scenario/breakdown.h"
#include "lab/scenario/figures.h"

namespace dyad::scenario {
namespace {

using api::Json;
using history::ViolationKind;

struct EventSummary {
  std::string name;
  std::vector<Duration> longest_waits;
  std::vector<Duration> p99_waits;
  std::vector<Duration> resync_times;
};

std::vector<EventSummary> summarize_events(const Report& report) {
  std::vector<EventSummary> summaries;
  for (const auto& [name, results] : group_events(report.events)) {
    EventSummary& summary = summaries.emplace_back(name);
    for (const EventResult* result : results) {
      summary.longest_waits.push_back(result->waits.get_maximum());
      summary.p99_waits.push_back(result->waits.get_percentile(99));
      if (result->resync_time) {
        summary.resync_times.push_back(*result->resync_time);
      }
    }
  }
  return summaries;
}

template <typename Number>
Json to_json_number(std::optional<Number> number) {
  return number ? Json(*number) : Json();
}

std::string format_remarks(const EventResult& result) {
  std::vector<std::string> remarks;
  if (result.late_count > 0) {
    remarks.emplace_back("OVER THE LIMIT");
  }
  if (!result.event.note.empty()) {
    remarks.push_back(result.event.note);
  }
  if (result.outage > 0s) {
    remarks.push_back("no pause limit for " + format_time(result.outage));
  }
  return absl::StrJoin(remarks, "; ");
}

std::string format_timeline(const Report& report) {
  TextTable rows{{"TIME", "EVENT", "DIRTY", "RESYNC", "P99", "LONGEST_WAIT", "LIMIT", "NOTE"}};
  for (const EventResult& result : report.events) {
    const Event& event = result.event;
    const auto format_wait = [&](Duration wait) {
      return result.waits.get_count() > 0 ? format_time(wait) : "";
    };
    rows.push_back({fmt::format("{:.2f} s", to_seconds(result.offset)), event.name,
                    event.dirty_bytes ? format_size(*event.dirty_bytes) : "",
                    format_time(result.resync_time), format_wait(result.waits.get_percentile(99)),
                    format_wait(result.waits.get_maximum()), format_wait(event.pause_limit),
                    format_remarks(result)});
  }
  return format_table(rows);
}

// Returns nothing unless the load had large requests.
std::string format_size_classes(const Report& report) {
  TextTable rows{{"EVENT", "SMALL_P99", "SMALL_LONGEST", "SMALL_WRITES", "LARGE_P99",
                  "LARGE_LONGEST", "LARGE_WRITES", "LARGE_READS"}};
  bool has_large_requests = false;
  for (const EventResult& result : report.events) {
    const auto format_rate = [&](uint64_t bytes) {
      return result.duration > 0s ? fmt::format("{:.0f} MB/s", static_cast<double>(bytes) / 1e6 /
                                                                   to_seconds(result.duration))
                                  : "";
    };
    auto& row = rows.emplace_back(1, result.event.name);
    for (const SizeClassResult* requests : {&result.small_requests, &result.large_requests}) {
      row.insert(row.end(), {format_time(requests->waits.get_percentile(99)),
                             format_time(requests->waits.get_maximum()),
                             format_rate(requests->written_bytes)});
    }
    row.push_back(format_rate(result.large_requests.read_bytes));
    has_large_requests |= result.large_requests.waits.get_count() > 0;
  }
  return has_large_requests ? format_table(rows) + "\n" : "";
}

// Attributes the takeovers to events, so that a false one stands out.
std::string format_takeovers(const Report& report) {
  std::map<std::string, uint64_t> counts;
  for (const EventResult& result : report.events) {
    if (result.takeover_count > 0) {
      counts[result.event.name] += result.takeover_count;
    }
  }
  return counts.empty() ? std::to_string(report.takeover_count)
                        : fmt::format("{} ({})", report.takeover_count,
                                      absl::StrJoin(counts, ", ", absl::PairFormatter(": ")));
}

std::string format_checks(const Report& report) {
  std::string text;
  if (const auto& check = report.history_check) {
    text += fmt::format(
        "Histories: {} reads and {} writes, {} retried; {} host errors, {} lost writes, {} stale "
        "reads\n",
        check->read_count, check->write_count, check->retried_count,
        check->get_count(ViolationKind::host_error), check->get_count(ViolationKind::lost_write),
        check->get_count(ViolationKind::stale_read));
  }
  if (report.audit_record_count) {
    text += fmt::format("Write audit: {} records; each volume had one writer at a time\n",
                        *report.audit_record_count);
  }
  if (report.cpu_pressure_percent) {
    text += fmt::format("CPU pressure: tasks waited for a CPU {:.0f}% of the time\n",
                        *report.cpu_pressure_percent);
  }
  if (const auto& load = report.proxy_load) {
    text += fmt::format(
        "Link proxy: {}; thread {} ran {:.0f}% and waited for a CPU {:.0f}% of the busiest {}\n",
        load->is_saturated() ? "SATURATED, so the waits include its queue" : "not saturated",
        load->thread_name, load->running_percent, load->waiting_percent,
        format_time(ThreadLoad::interval));
  }
  if (report.array_count > 1) {
    text += fmt::format("Arrays: {}, because the drives' file system was nearly full\n",
                        report.array_count);
  }
  return text + fmt::format("Takeovers: {}\nSeed: {}\n", format_takeovers(report), report.seed);
}

Json build_size_class_json(const SizeClassResult& requests) {
  return {{"operation_count", requests.waits.get_count()},
          {"p99_ms", to_milliseconds(requests.waits.get_percentile(99))},
          {"longest_wait_ms", to_milliseconds(requests.waits.get_maximum())},
          {"read_bytes", requests.read_bytes},
          {"written_bytes", requests.written_bytes}};
}

Json build_event_json(const EventResult& result) {
  lab::IoTotals drive_totals;
  for (const auto& [cause, totals] : result.event.drive_traffic) {
    drive_totals += totals;
  }
  return {
      {"name", result.event.name},
      {"time_ms", to_milliseconds(result.offset)},
      {"begin_time_ms", to_milliseconds(result.event.begin_time.time_since_epoch())},
      {"drive_written_bytes", drive_totals.write_bytes},
      {"duration_ms", to_milliseconds(result.duration)},
      {"outage_ms", to_milliseconds(result.outage)},
      {"dirty_bytes", to_json_number(result.event.dirty_bytes)},
      {"first_transfer_ms", to_json_milliseconds(result.first_transfer_delay)},
      {"resync_ms", to_json_milliseconds(result.resync_time)},
      {"operation_count", result.waits.get_count()},
      {"p99_ms", to_milliseconds(result.waits.get_percentile(99))},
      {"longest_wait_ms", to_milliseconds(result.waits.get_maximum())},
      {"longest_wait_start_ms", to_milliseconds(result.longest_wait_start_time.time_since_epoch())},
      {"small", build_size_class_json(result.small_requests)},
      {"large", build_size_class_json(result.large_requests)},
      {"pause_limit_ms", to_milliseconds(result.event.pause_limit)},
      {"takeover_count", result.takeover_count},
      {"late_count", result.late_count},
      {"note", result.event.note},
      {"breakdown", build_breakdown_json(std::array{&result})}};
}

Json build_summary_json(const EventSummary& summary) {
  return {{"name", summary.name},
          {"count", summary.longest_waits.size()},
          {"median_longest_wait_ms", to_json_milliseconds(get_median(summary.longest_waits))},
          {"worst_longest_wait_ms", to_json_milliseconds(get_maximum(summary.longest_waits))},
          {"median_p99_ms", to_json_milliseconds(get_median(summary.p99_waits))},
          {"median_resync_ms", to_json_milliseconds(get_median(summary.resync_times))},
          {"worst_resync_ms", to_json_milliseconds(get_maximum(summary.resync_times))}};
}

Json build_thread_load_json(const ThreadLoad& load) {
  return {{"saturated", load.is_saturated()},
          {"thread", load.thread_name},
          {"running_percent", load.running_percent},
          {"waiting_percent", load.waiting_percent}};
}

Json build_history_json(const history::CheckResult& check) {
  Json counts;
  for (size_t index = 0; index < history::violation_kind_count; ++index) {
    counts[std::string(to_string(static_cast<ViolationKind>(index)))] =
        check.violation_counts[index];
  }
  return {{"read_count", check.read_count},
          {"write_count", check.write_count},
          {"retried_count", check.retried_count},
          {"violation_counts", counts}};
}

}  // namespace

std::string format_report(const Report& report, std::string_view summary) {
  std::string text = fmt::format("\n{}\n\n{}\n{}{}{}", report.description, format_timeline(report),
                                 format_size_classes(report), summary, format_checks(report));
  for (const std::string& note : report.notes) {
    text += fmt::format("Note: {}\n", note);
  }
  for (const std::string& failure : report.failures) {
    text += fmt::format("Failure: {}\n", failure);
  }
  if (!report.kept_directory.empty()) {
    text += fmt::format("Logs and histories: {}\n", report.kept_directory);
  }
  return text + (report.has_passed() ? "Verdict: PASS, every promise held\n" : "Verdict: FAIL\n");
}

std::string format_event_summary(const Report& report) {
  TextTable rows{{"EVENT", "COUNT", "MEDIAN_P99", "MEDIAN_RESYNC", "WORST_RESYNC",
                  "MEDIAN_LONGEST_WAIT", "WORST_LONGEST_WAIT"}};
  for (const EventSummary& summary : summarize_events(report)) {
    rows.push_back({summary.name, std::to_string(summary.longest_waits.size()),
                    format_time(get_median(summary.p99_waits)),
                    format_time(get_median(summary.resync_times)),
                    format_time(get_maximum(summary.resync_times)),
                    format_time(get_median(summary.longest_waits)),
                    format_time(get_maximum(summary.longest_waits))});
  }
  return "\n" + format_table(rows);
}

std::string format_report_json(const Report& report) {
  Json document{
      {"description", report.description},
      {"passed", report.has_passed()},
      {"failures", report.failures},
      {"notes", report.notes},
      {"seed", report.seed},
      {"directory", report.kept_directory.empty() ? Json() : Json(report.kept_directory)},
      {"array_count", report.array_count},
      {"takeover_count", report.takeover_count},
      {"cpu_pressure_percent", to_json_number(report.cpu_pressure_percent)},
      {"link_proxy", report.proxy_load ? build_thread_load_json(*report.proxy_load) : Json()},
      {"write_audit_record_count", to_json_number(report.audit_record_count)},
      {"history", report.history_check ? build_history_json(*report.history_check) : Json()},
      {"events", Json::array()},
      {"summary", Json::array()}};
  for (const EventResult& result : report.events) {
    document["events"].push_back(build_event_json(result));
  }
  for (const EventSummary& summary : summarize_events(report)) {
    document["summary"].push_back(build_summary_json(summary));
  }
  for (const auto& [name, results] : group_events(report.events)) {
    document["breakdown"][name] = build_breakdown_json(results);
  }
  return document.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

StatusOr<std::string> format_time_series(const Timeline& timeline, history::HistorySources sources,
                                         TimePoint origin) {
  std::string text;
  if (timeline.events.empty()) {
    return text;
  }
  const TimePoint begin_time = timeline.events.front().begin_time;
  ASSIGN_OR_RETURN(const auto rows,
                   history::compute_window_statistics(
                       sources, history::split_window({begin_time, timeline.end_time}, 100ms)));
  for (const history::WindowStatistics& row : rows) {
    const auto [row_begin, row_end] = row.window;
    const auto event =
        std::ranges::lower_bound(timeline.events, row_end, {}, &Event::begin_time) - 1;
    const auto sample = std::ranges::lower_bound(timeline.samples, row_begin, {}, &Sample::time);
    const std::string status_columns =
        sample == timeline.samples.end() || sample->time >= row_end
            ? ",,"
            : fmt::format("{},{},{}", sample->status.state, sample->status.dirty_bytes,
                          sample->status.single_copy_bytes);
    text +=
        fmt::format("{:.1f},{:.0f},{:.3f},{:.3f},{},\"{}\"\n", to_seconds(row_begin - origin),
                    row.get_operations_per_second(), to_milliseconds(row.waits.get_percentile(99)),
                    to_milliseconds(row.waits.get_maximum()), status_columns,
                    absl::StrReplaceAll(event->name, {{"\"", "\"\""}}));
  }
  return text;
}

}  // namespace dyad::scenario
