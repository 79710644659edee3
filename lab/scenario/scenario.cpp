#include "lab/scenario/scenario.h"

#include <absl/strings/str_join.h>

#include <cmath>

#include "common/base/file_tree.h"
#include "common/base/limits.h"
#include "common/base/units.h"
#include "common/config/node_config.h"
#include "lab/array/keyword.h"

namespace dyad::scenario {
namespace {

using Words = std::vector<std::string>;

constexpr uint32_t max_stream_count = 1'000'000;
constexpr uint32_t max_overwrite_pass_count = 100;
constexpr uint64_t max_repeat_count = 1'000'000;
constexpr double min_scale = 0.01;

enum class Verb : uint8_t {
  fill_cache,
  saturate_cache,
  read_back,
  start_neighbors,
  hold_writes,
  revoke_access,
  check_access,
  restore_snapshot,
  upgrade,
  rollback,
  // These take one argument.
  run,
  drive_rate,
  drain,
  rejoin,
  // These take several.
  wait,
  dyad,
  first_fault,
};

StatusOr<Verb> parse_verb(std::string_view word) {
  std::vector<std::string_view> names{
      "fill-cache",  "saturate-cache", "read-back",    "start-neighbors",
      "hold-writes", "revoke-access",  "check-access", "restore-snapshot",
      "upgrade",     "rollback",       "run",          "drive-rate",
      "drain",       "rejoin",         "wait",         "dyad"};
  names.insert(names.end(), lab::fault_names.begin(), lab::fault_names.end());
  ASSIGN_OR_RETURN(const Verb verb, lab::parse_keyword<Verb>("action", word, names));
  return std::min(verb, Verb::first_fault);
}

Status check_argument_count(Verb verb, const Words& words) {
  const size_t count = words.size() - 1;
  if (verb < Verb::run && count != 0) {
    return make_input_error("'{}' takes no argument", words[0]);
  }
  const bool takes_one = (verb >= Verb::run && verb < Verb::wait) ||
                         (verb == Verb::first_fault && count > 1 && words[0] != "limit");
  if (takes_one && count != 1) {
    return make_input_error("'{}' takes one argument, not {}", words[0], count);
  }
  return {};
}

template <typename Alternative, typename Value>
StatusOr<Action> make_action(const StatusOr<Value>& value) {
  RETURN_IF_ERROR(value.status());
  return Alternative{*value};
}

StatusOr<Action> parse_action(std::string_view text, const std::string& firmware_path) {
  const Words words = split_words(text);
  ASSIGN_OR_RETURN(const Verb verb, parse_verb(words.empty() ? "" : words[0]));
  RETURN_IF_ERROR(check_argument_count(verb, words));
  if (!firmware_path.empty() && verb != Verb::upgrade && verb != Verb::first_fault) {
    return make_input_error("'{}' takes no firmware", words[0]);
  }
  const std::string argument = words.size() > 1 ? words[1] : "";
  switch (verb) {
    case Verb::fill_cache:
      return FillCache{};
    case Verb::saturate_cache:
      return FillCache{.throttles_drives = false};
    case Verb::read_back:
      return ReadBack{};
    case Verb::start_neighbors:
      return StartNeighbors{};
    case Verb::hold_writes:
      return AccessStep::hold_writes;
    case Verb::revoke_access:
      return AccessStep::revoke_access;
    case Verb::check_access:
      return AccessStep::check_access;
    case Verb::restore_snapshot:
      return RestoreSnapshot{};
    case Verb::upgrade:
      return OperatorCommand{
          .arguments = {"upgrade", "start",
                        firmware_path.empty() ? get_firmware_path("current.img") : firmware_path,
                        "--wait"},
          .changes_firmware = true};
    case Verb::rollback:
      return OperatorCommand{.arguments = {"upgrade", "rollback", "--wait"},
                             .changes_firmware = true};
    case Verb::run:
      return make_action<Run>(parse_duration(argument));
    case Verb::drive_rate:
      return make_action<SetDriveRate>(parse_size(argument));
    case Verb::drain:
    case Verb::rejoin:
      RETURN_IF_ERROR(parse_slot(argument).status());
      return OperatorCommand{.arguments = {"controller", words[0], argument},
                             .is_drain = verb == Verb::drain};
    case Verb::wait:
      return make_action<Wait>(parse_condition(text.substr(text.find(words[0]) + words[0].size())));
    case Verb::dyad:
      return OperatorCommand{.arguments = Words(words.begin() + 1, words.end())};
    case Verb::first_fault:
      return make_action<lab::Fault>(lab::parse_fault(
          words[0], absl::StrJoin(words.begin() + 1, words.end(), " "), firmware_path));
  }
}

std::vector<Step> read_steps(const TomlTable& parent, const Scenario& scenario);

Step read_step(const TomlTable& table, const Scenario& scenario) {
  if (table.contains("repeat")) {
    return {.text = "repeat",
            .action = Repeat{.count = table.get_integer("repeat", 1, max_repeat_count),
                             .steps = read_steps(table, scenario)}};
  }
  Step step{.text = table.get_string("do"),
            .timeout = table.get_duration("timeout", scenario.step_timeout)};
  const std::string firmware_path = lab::read_firmware_path(table, "");
  if (!firmware_path.empty() && !path_exists(firmware_path)) {
    table.reject_value("firmware", firmware_path + " does not exist");
  }
  if (auto action = parse_action(step.text, firmware_path); action.ok()) {
    step.action = *std::move(action);
  } else {
    table.reject_value("do", get_message(action.status()));
  }
  if (table.contains("when")) {
    step.condition = table.get_parsed("when", parse_condition);
  }
  const bool is_passive =
      std::holds_alternative<Wait>(step.action) || std::holds_alternative<Run>(step.action);
  step.event_name = table.get_string("name", "");
  if (step.event_name.empty() && !is_passive) {
    step.event_name = step.text;
  }

  const lab::ArrayOptions& array = scenario.array;
  auto* fault = std::get_if<lab::Fault>(&step.action);
  if (fault != nullptr) {
    fault->kind = lab::get_effective_kind(fault->kind, array);
  }
  if (fault != nullptr && fault->kind == lab::FaultKind::cut && !array.has_link_faults &&
      !array.has_network_namespaces) {
    table.reject_value("do",
                       "cut needs link_faults = true in [array], or network_namespaces = true");
  }
  if (fault != nullptr && fault->kind == lab::FaultKind::limit && !array.uses_link_proxy()) {
    table.reject_value("do",
                       "limit needs link_faults = true in [array], and no network_namespaces");
  }
  if (std::holds_alternative<FillCache>(step.action) &&
      array.volume_count * array.volume_bytes < array.cache_bytes) {
    table.reject_value("do", step.text + " needs volumes whose total size is at least cache_size");
  }
  return step;
}

std::vector<Step> read_steps(const TomlTable& parent, const Scenario& scenario) {
  std::vector<Step> steps;
  for (const TomlTable& table : parent.get_tables("steps")) {
    steps.push_back(read_step(table, scenario));
  }
  if (steps.empty()) {
    parent.reject_value("steps", "expected at least one step");
  }
  return steps;
}

void read_load(const TomlTable& table, Load& load) {
  const bool has_path = table.contains("job");
  if (table.contains("job_text") || has_path) {
    load.job_path = table.get_path("job", "");
    load.job_text = table.get_string("job_text", "");
  }
  if (has_path && !path_exists(load.job_path)) {
    table.reject_value("job", load.job_path + " does not exist");
  }
  load.host_count =
      static_cast<uint32_t>(table.get_integer("hosts", 1, max_host_count, load.host_count));
  load.stream_count =
      static_cast<uint32_t>(table.get_integer("streams", 1, max_stream_count, load.stream_count));
  load.neighbor_count = static_cast<uint32_t>(
      table.get_integer("neighbor_hosts", 0, max_host_count, load.neighbor_count));
  load.neighbor_job_text = table.get_string("neighbor_job_text", load.neighbor_job_text);
  if (load.neighbor_count > 0 && load.neighbor_job_text.empty()) {
    table.reject_value("neighbor_hosts", "it needs neighbor_job_text");
  }
  load.has_prefill = table.get_bool("prefill", load.has_prefill);
  load.overwrite_pass_count = static_cast<uint32_t>(table.get_integer(
      "overwrite_passes", 0, max_overwrite_pass_count, load.overwrite_pass_count));
  if (load.overwrite_pass_count > 0 && !load.has_prefill) {
    table.reject_value("overwrite_passes", "it needs prefill = true");
  }
  if (table.contains("host_flags")) {
    load.host_flags = table.get_strings("host_flags");
  }
}

// Reads everything except the steps. An absent key keeps its value in `scenario`.
void read_settings(const TomlTable& file, Scenario& scenario) {
  scenario.description = file.get_string("description", scenario.description);
  scenario.step_timeout = file.get_duration("step_timeout", scenario.step_timeout);
  scenario.allows_firmware_failures =
      file.get_bool("allow_firmware_failures", scenario.allows_firmware_failures);
  scenario.renewal_free_bytes = file.get_size("renew_array_below", scenario.renewal_free_bytes);
  scenario.array = lab::read_array_options(file.get_table("array"), scenario.array);
  read_load(file.get_table("load"), scenario.load);
}

std::string describe_steps(const std::vector<Step>& steps, const std::string& indent) {
  std::string text;
  for (const Step& step : steps) {
    if (const auto* repeat = std::get_if<Repeat>(&step.action)) {
      text += fmt::format("{}repeat {}:\n{}", indent, repeat->count,
                          describe_steps(repeat->steps, indent + "  "));
    } else {
      text += fmt::format("{}{}{}\n", indent, step.text,
                          step.condition ? " when " + format_condition(*step.condition) : "");
    }
  }
  return text;
}

}  // namespace

StatusOr<Scenario> load_scenario(const std::string& path, const SettingsEditor& adjust_settings) {
  ASSIGN_OR_RETURN(const std::string text, read_file(path, mib));
  return parse_scenario(text, path, adjust_settings);
}

StatusOr<Scenario> parse_scenario(std::string_view text, const std::string& path,
                                  const SettingsEditor& adjust_settings) {
  ASSIGN_OR_RETURN(const TomlTable file, TomlTable::parse(text, path));
  Scenario scenario{.description = path, .array = lab::make_default_options()};
  ASSIGN_OR_RETURN(scenario.directory,
                   get_canonical_path(path.substr(0, path.rfind('/') + 1) + "."));
  TomlTable included_file = file;
  if (const std::string included_path = file.get_path("include", ""); !included_path.empty()) {
    ASSIGN_OR_RETURN(included_file, TomlTable::load(included_path));
    read_settings(included_file, scenario);
  }
  read_settings(file, scenario);
  if (adjust_settings) {
    RETURN_IF_ERROR(adjust_settings(scenario));
  }
  if (included_file.contains("steps")) {
    scenario.steps = read_steps(included_file, scenario);
  }
  if (file.contains("steps") || scenario.steps.empty()) {
    scenario.steps = read_steps(file, scenario);
  }

  const Load& load = scenario.load;
  if (load.job_path.empty() == load.job_text.empty()) {
    file.get_table("load").reject_value("job", "[load] needs exactly one of job and job_text");
  }
  if (load.stream_count != 0 && load.stream_count < load.host_count) {
    file.get_table("load").reject_value("streams", "expected at least one stream for each host");
  }
  RETURN_IF_ERROR(included_file.validate());
  RETURN_IF_ERROR(file.validate());
  return scenario;
}

Status scale_scenario(Scenario& scenario, double scale) {
  if (!(scale >= min_scale && scale <= 1)) {
    return make_input_error("scale={} is out of range: expected {} to 1", scale, min_scale);
  }
  // Returns the factor that the rounding leaves.
  const auto scale_count = [scale](uint32_t& count) {
    const double exact_count = scale * count;
    count = static_cast<uint32_t>(std::ceil(exact_count - 1e-9));
    return count > 0 ? std::min(exact_count / count, 1.0) : 1;
  };
  Load& load = scenario.load;
  load.host_scale = scale_count(load.host_count);
  load.neighbor_scale = scale_count(load.neighbor_count);
  if (load.stream_count > 0) {
    load.host_scale = scale_count(load.stream_count);
  }
  lab::ArrayOptions& array = scenario.array;
  scale_count(array.core_count);
  for (uint64_t* bytes :
       {&array.volume_bytes, &array.cache_bytes, &array.drive_bytes, &array.drive_write_rate}) {
    if (scale < 1) {
      *bytes = round_up(static_cast<uint64_t>(scale * static_cast<double>(*bytes)), mib);
    }
  }
  return {};
}

std::string describe_scenario(const Scenario& scenario) {
  const Load& load = scenario.load;
  return fmt::format("{}\narray:\n  {}\nload: hosts={} streams={} prefill={}\nsteps:\n{}",
                     scenario.description,
                     absl::StrJoin(lab::format_array_options(scenario.array), "\n  "),
                     load.host_count, std::max(load.stream_count, load.host_count),
                     load.has_prefill, describe_steps(scenario.steps, "  "));
}

}  // namespace dyad::scenario
