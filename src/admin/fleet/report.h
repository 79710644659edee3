// The result of a rollout, for the change record.
#pragma once

#include "admin/fleet/rollout.h"

namespace dyad::fleet {

struct ArrayResult {
  InventoryEntry entry;
  std::string result;  // The name of an ArrayState, "rolled-back" or "rollback-failed".
  std::string detail;
  std::string version;
  uint64_t takeover_count = 0;
  std::optional<Health> health;  // The latest that the array reported.
  std::optional<RolloutRecord> record;
};

struct Report {
  RolloutOptions options;
  Time start_time;
  Time end_time;
  std::string outcome;  // "running", "complete", "incomplete" or "halted".
  std::string cause;
  std::vector<ArrayResult> arrays;
};

// Return texts like "2030-01-31T22:00:00Z" and "1h20m5s".
std::string format_time(Time time);
// Returns a text like "3 done, 1 unreachable".
std::string summarize_states(const Rollout& rollout);
// Returns a text like "3 from 1.2.0 to 1.3.0", or an empty one if no array changed its version.
std::string summarize_version_changes(const Report& report);

Report make_report(const Rollout& rollout, Time start_time, Time now);
// `rollback` followed a halt. Its arrays are those of `report` at `array_indexes`.
void add_rollback_results(const Rollout& rollback, std::span<const size_t> array_indexes,
                          Report& report);

std::string format_json_report(const Report& report);
// Writes <path_prefix>.json and <path_prefix>.html.
Status write_report(const Report& report, const std::string& path_prefix);

}  // namespace dyad::fleet
