#include "admin/fleet/report.h"

#include <absl/time/time.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include <absl/strings/str_join.h>
#include "admin/fleet/html_report.h"
#include "common/base/file.h"

namespace dyad::fleet {
namespace {

using api::Json;

Json round_number(std::optional<double> number, double divisor) {
  return number ? Json(std::round(*number / divisor * 10) / 10) : Json();
}

Json describe_array(const ArrayResult& array) {
  const std::optional<RolloutRecord>& record = array.record;
  const std::optional<Health> baseline = record ? std::optional(record->baseline) : array.health;
  return {{"name", array.entry.name},
          {"failure_domain", array.entry.failure_domain},
          {"wave", record && record->wave != 0 ? Json(record->wave) : Json()},
          {"result", array.result},
          {"version_before", record ? record->initial_version : array.version},
          {"version_after", array.version},
          {"start_time", record ? Json(format_time(record->start_time)) : Json()},
          {"duration_seconds", record ? round_number(record->duration_ms, 1000) : Json()},
          {"longest_pause_ms", record ? round_number(record->longest_pause_ms, 1) : Json()},
          {"takeover_count", array.takeover_count},
          {"hosts_before", baseline ? Json(baseline->host_count) : Json()},
          {"hosts_after", array.health ? Json(array.health->host_count) : Json()},
          {"paths_before", baseline ? Json(baseline->host_path_count) : Json()},
          {"paths_after", array.health ? Json(array.health->host_path_count) : Json()},
          {"detail", array.detail}};
}

Json describe_report(const Report& report) {
  Json arrays = Json::array();
  for (const ArrayResult& array : report.arrays) {
    arrays.push_back(describe_array(array));
  }
  const double duration_ms = to_milliseconds(report.end_time - report.start_time);
  return {{"format_version", 1},
          {"operation", get_operation_name(report.options.operation)},
          {"image_version", report.options.image_version},
          {"image_id", report.options.image_id},
          {"operator", report.options.operator_name},
          {"ticket", report.options.ticket},
          {"outcome", report.outcome},
          {"cause", report.cause},
          {"start_time", format_time(report.start_time)},
          {"end_time", format_time(report.end_time)},
          {"duration_seconds", round_number(duration_ms, 1000)},
          {"soak_seconds", report.options.get_soak_duration() / 1s},
          {"arrays", std::move(arrays)}};
}

ArrayResult make_array_result(const ArrayTask& task) {
  ArrayResult result{.entry = task.get_entry(),
                     .result = std::string(get_state_name(task.get_state())),
                     .detail = task.describe_state(),
                     .record = task.get_record()};
  if (const std::optional<Snapshot>& snapshot = task.get_snapshot()) {
    const uint64_t count = snapshot->health.takeover_count;
    result.version = snapshot->running_version;
    result.health = snapshot->health;
    result.takeover_count =
        result.record ? count - std::min(count, result.record->baseline.takeover_count) : 0;
  }
  return result;
}

bool is_finished(const ArrayTask& task) {
  return task.get_state() == ArrayState::done || task.get_state() == ArrayState::unchanged;
}

}  // namespace

std::string format_time(Time time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromChrono(time), absl::UTCTimeZone());
}

std::string summarize_states(const Rollout& rollout) {
  std::map<ArrayState, size_t> counts;
  for (const ArrayTask& task : rollout.get_tasks()) {
    ++counts[task.get_state()];
  }
  std::string text;
  for (const auto& [state, count] : counts) {
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", count, get_state_name(state));
  }
  return text;
}

std::string summarize_version_changes(const Report& report) {
  std::map<std::string, size_t> counts_by_change;
  for (const ArrayResult& array : report.arrays) {
    if (array.record && array.record->initial_version != array.version) {
      ++counts_by_change[fmt::format("from {} to {}", array.record->initial_version,
                                     array.version)];
    }
  }
  return absl::StrJoin(counts_by_change, ", ", [](std::string* text, const auto& entry) {
    *text += fmt::format("{} {}", entry.second, entry.first);
  });
}

Report make_report(const Rollout& rollout, Time start_time, Time now) {
  Report report{.options = rollout.get_options(), .start_time = start_time, .end_time = now};
  for (const ArrayTask& task : rollout.get_tasks()) {
    report.arrays.push_back(make_array_result(task));
  }
  const auto unfinished = std::ranges::find_if_not(rollout.get_tasks(), is_finished);
  if (!rollout.has_ended()) {
    report.outcome = "running";
  } else if (!rollout.get_halt_cause().empty()) {
    report.outcome = "halted";
    report.cause = rollout.get_halt_cause();
  } else if (unfinished == rollout.get_tasks().end()) {
    report.outcome = "complete";
  } else if (const ArrayTask* canary = rollout.find_unready_canary()) {
    report.outcome = "incomplete";
    const ArrayState state =
        canary->has_query_failed() ? ArrayState::unreachable : canary->get_state();
    report.cause = fmt::format("the canary {} is {}: {}", canary->get_entry().name,
                               get_state_name(state), canary->describe_state());
  } else {
    const bool is_pending = unfinished->get_state() == ArrayState::pending;
    report.outcome = "incomplete";
    report.cause =
        fmt::format("{}; {}: {}", summarize_states(rollout), unfinished->get_entry().name,
                    is_pending ? "the deadline passed" : unfinished->describe_state());
  }
  return report;
}

void add_rollback_results(const Rollout& rollback, std::span<const size_t> array_indexes,
                          Report& report) {
  for (size_t index = 0; index < array_indexes.size(); ++index) {
    const ArrayTask& task = rollback.get_tasks()[index];
    ArrayResult& result = report.arrays[array_indexes[index]];
    result.result = is_finished(task) ? "rolled-back" : "rollback-failed";
    if (!is_finished(task)) {
      result.detail = task.describe_state();
    }
    if (task.get_snapshot()) {
      result.version = task.get_snapshot()->running_version;
      result.health = task.get_snapshot()->health;
    }
  }
}

std::string format_json_report(const Report& report) {
  return describe_report(report).dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

Status write_report(const Report& report, const std::string& path_prefix) {
  RETURN_IF_ERROR(write_file_atomically(path_prefix + ".json", format_json_report(report), 0644));
  return write_file_atomically(path_prefix + ".html", format_html_report(describe_report(report)),
                               0644);
}

}  // namespace dyad::fleet
