// A scenario file: an array, a load and a timeline of steps. docs/lab.md has the format.
#pragma once

#include <functional>
#include <variant>

#include "lab/array/fault.h"
#include "lab/scenario/condition.h"

namespace dyad::scenario {

struct Step;

struct Wait {
  Condition condition;
};
struct Run {
  Duration duration{};
};
struct FillCache {
  // Otherwise the fill also ends once dirty data stops growing. A nearly full store admits writes
  // only as its collector frees space, so slow drives would stall the hosts instead.
  bool throttles_drives = true;
};
struct ReadBack {};
struct StartNeighbors {};
// The steps of an AccessProbe.
enum class AccessStep : uint8_t { hold_writes, revoke_access, check_access };
struct RestoreSnapshot {};  // See restore_probe.h.
struct SetDriveRate {
  uint64_t bytes_per_second = 0;
};
struct OperatorCommand {
  std::vector<std::string> arguments;  // Of `dyad --array LAB`.
  bool changes_firmware = false;       // Both controllers must run another image afterwards.
  bool is_drain = false;
};
struct Repeat {
  uint64_t count = 0;
  std::vector<Step> steps;
};

using Action = std::variant<Wait, Run, FillCache, ReadBack, StartNeighbors, AccessStep,
                            RestoreSnapshot, SetDriveRate, OperatorCommand, lab::Fault, Repeat>;

struct Step {
  std::string text;  // The value of `do`.
  Action action;
  std::optional<Condition> condition;  // The action starts as soon as this is observed.
  std::string event_name;              // Empty if the step starts no event of the timeline.
  Duration timeout{};                  // For the condition, and again for the action.
};

struct Load {
  // Exactly one of these two is set.
  std::string job_path;
  std::string job_text;
  uint32_t host_count = 1;
  uint32_t stream_count = 0;  // Divided among the hosts as ${STREAMS}. 0 is one for each.
  bool has_prefill = false;
  uint32_t overwrite_pass_count = 0;  // Of random writes, after the prefill.
  std::vector<std::string> host_flags;
  // Further hosts, with a job of their own.
  uint32_t neighbor_count = 0;
  std::string neighbor_job_text;
  // Each host's --load-scale. They make up for the rounding of scaled counts of hosts.
  double host_scale = 1;
  double neighbor_scale = 1;
};

struct Scenario {
  std::string description;
  std::string directory;  // Of the file, and of the operator commands.
  lab::ArrayOptions array;
  Load load;
  Duration step_timeout = 60s;
  bool allows_firmware_failures = false;
  // With less free space for the drives, the next cycle of a top-level repeat gets a new array.
  uint64_t renewal_free_bytes = 0;
  std::vector<Step> steps;
};

// Changes a file's settings before its steps, which depend on them, are read.
using SettingsEditor = std::function<Status(Scenario&)>;

StatusOr<Scenario> load_scenario(const std::string& path,
                                 const SettingsEditor& adjust_settings = {});
// `path` names the text in errors, and is the base of relative paths.
StatusOr<Scenario> parse_scenario(std::string_view text, const std::string& path,
                                  const SettingsEditor& adjust_settings = {});

// Multiplies the hosts, the streams, the cores, the sizes and the drives' rate by `scale`.
Status scale_scenario(Scenario& scenario, double scale);

// Lists the effective settings and the steps.
std::string describe_scenario(const Scenario& scenario);

}  // namespace dyad::scenario
