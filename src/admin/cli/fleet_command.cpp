#include "admin/cli/fleet_command.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>
#include <fcntl.h>

#include <map>
#include <set>

#include "admin/cli/array_commands.h"
#include "admin/cli/array_session.h"
#include "admin/cli/declaration_commands.h"
#include "admin/cli/fleet_console_command.h"
#include "admin/cli/fleet_summary.h"
#include "admin/cli/inventory_selection.h"
#include "admin/cli/option_set.h"
#include "admin/fleet/runner.h"
#include "common/base/file.h"
#include "common/base/text_table.h"
#include "common/base/units.h"
#include "common/image/image.h"

namespace dyad::cli {
namespace {

using fleet::Operation;
using Options = fleet::RolloutOptions;

// Completes the options from the command's arguments. Returns the image to upload, if any.
using Preparation = std::function<StatusOr<std::string>(fleet::FleetClient&, Options&)>;

constexpr Duration max_option_duration = 30 * 24h;

StatusOr<Duration> parse_bounded_duration(const std::string& text) {
  ASSIGN_OR_RETURN(const Duration duration, parse_duration(text));
  if (duration > max_option_duration) {
    return make_input_error("expected at most {}h, not '{}'", max_option_duration / 1h, text);
  }
  return duration;
}

StatusOr<Duration> parse_positive_duration(const std::string& text) {
  ASSIGN_OR_RETURN(const Duration duration, parse_bounded_duration(text));
  if (duration == 0s) {
    return make_input_error("expected a duration above 0");
  }
  return duration;
}

// A time of day alone is refused: in a rerun after that time, it would mean the next day.
StatusOr<fleet::Time> parse_deadline(const std::string& text) {
  const fleet::Time now = fleet::get_time();
  absl::Time time;
  for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S%Ez", "%Y-%m-%d%ET%H:%M", "%Y-%m-%d %H:%M"}) {
    if (absl::ParseTime(format, text, absl::LocalTimeZone(), &time, nullptr)) {
      return fleet::Time(absl::ToChronoTime(time));
    }
  }
  if (const auto duration = parse_bounded_duration(text); duration.ok()) {
    return now + *duration;
  }
  return make_input_error("expected a duration like 6h or a time like 2030-01-31T05:30, not '{}'",
                          text);
}

void print_json(const Json& document) {
  fmt::print("{}\n", document.dump(2, ' ', false, Json::error_handler_t::replace));
}

const std::string& add_inventory_option(const Command& command) {
  return command.add_argument("--inventory", "A TOML file that lists the arrays");
}

// Lists each program's versions, such as "supervisor 2.0.0/2.0.1, enclosure 1.3.0".
std::string summarize_components(const Json& components) {
  std::map<std::string, std::set<std::string>> versions_by_program;
  for (const Json& component : components) {
    if (const std::string program = format_member(component, "program");
        program != "dyad-controller") {
      versions_by_program[std::string(absl::StripPrefix(program, "dyad-"))].insert(
          format_member(component, "version"));
    }
  }
  return absl::StrJoin(versions_by_program, ", ", [](std::string* text, const auto& entry) {
    *text += fmt::format("{} {}", entry.first, absl::StrJoin(entry.second, "/"));
  });
}

std::string format_array_detail(const Json& array, const fleet::Snapshot& snapshot) {
  std::string detail = snapshot.in_progress ? snapshot.step : snapshot.failure;
  if (detail.empty()) {
    detail = array.at("reachable") == true ? find_problem(array) : format_member(array, "cause");
  }
  if (const Json conversion = get_pool_member(array, "conversion"); !conversion.is_null()) {
    detail = fmt::format("conversion: {}{}{}", summarize_conversion(conversion),
                         detail.empty() ? "" : "; ", detail);
  }
  const Json rebuild = get_pool_member(array, "rebuild");
  return rebuild.is_null() ? detail
                           : fmt::format("rebuild: {}{}{}", summarize_copy(rebuild),
                                         detail.empty() ? "" : "; ", detail);
}

std::string format_fleet_status(const Json& arrays) {
  TextTable table{{"ARRAY", "DOMAIN", "HEALTH", "STATE", "TOLERATES", "FIRMWARE", "UPGRADE",
                   "FORMAT", "PATHS", "COMPONENTS", "DETAIL"}};
  for (const Json& array : arrays) {
    const auto snapshot = fleet::parse_snapshot(array).value_or(fleet::Snapshot());
    const bool is_reachable = array.at("reachable");
    const Json tolerated_count = get_pool_member(array, "tolerated_drive_failures");
    table.push_back({format_member(array, "inventory_name"), format_member(array, "failure_domain"),
                     array.at("health").is_null() ? "unknown" : format_member(array, "health"),
                     is_reachable ? format_member(array, "state") : "unreachable",
                     tolerated_count.is_null() ? "unknown" : tolerated_count.dump(),
                     snapshot.running_version, snapshot.phase,
                     is_reachable ? array.value("format_level", Json()).dump() : "",
                     is_reachable ? std::to_string(snapshot.health.host_path_count) : "",
                     summarize_components(array.value("components", Json())),
                     format_array_detail(array, snapshot)});
  }
  return format_table(table);
}

Status print_fleet_status(const std::string& inventory_path, bool as_json) {
  ASSIGN_OR_RETURN(fleet::Inventory inventory, fleet::load_inventory(inventory_path));
  fleet::FleetClient client(std::move(inventory));
  const Json document = fleet::query_fleet_status(client);
  const Json& arrays = document.at("arrays");
  if (as_json) {
    print_json(document);
  } else {
    fmt::print("{}", format_fleet_status(arrays));
  }
  const auto is_reachable = [](const Json& array) { return array.at("reachable") == true; };
  return std::any_of(arrays.begin(), arrays.end(), is_reachable)
             ? Status()
             : absl::UnavailableError("no array is reachable");
}

Json describe_plan(const fleet::Rollout& rollout) {
  Json waves = Json::array();
  for (const fleet::PlannedWave& wave : rollout.plan_waves()) {
    Json names = Json::array();
    for (const size_t index : wave.array_indexes) {
      names.push_back(rollout.get_tasks()[index].get_entry().name);
    }
    waves.push_back(
        {{"wave", wave.number}, {"estimated_seconds", wave.duration / 1s}, {"arrays", names}});
  }
  Json other_arrays = Json::array();
  Json activation_obstacles = Json::array();
  for (const fleet::ArrayTask& task : rollout.get_tasks()) {
    if (const std::string detail = task.describe_later_obstacles(); !detail.empty()) {
      activation_obstacles.push_back({{"name", task.get_entry().name}, {"detail", detail}});
    }
    if (task.get_state() != fleet::ArrayState::pending) {
      other_arrays.push_back({{"name", task.get_entry().name},
                              {"state", fleet::get_state_name(task.get_state())},
                              {"detail", task.describe_state()}});
    }
  }
  return {{"estimated_seconds", rollout.estimate_remaining_duration() / 1s},
          {"waves", std::move(waves)},
          {"other_arrays", std::move(other_arrays)},
          {"activation_obstacles", std::move(activation_obstacles)}};
}

void print_plan(const fleet::Rollout& rollout) {
  const Json plan = describe_plan(rollout);
  for (const Json& wave : plan.at("waves")) {
    fmt::print("wave {}, {} array(s), about {}: {}\n", format_member(wave, "wave"),
               wave.at("arrays").size(),
               format_duration(wave.at("estimated_seconds").get<int64_t>() * 1s),
               format_member(wave, "arrays"));
  }
  for (const Json& array : plan.at("other_arrays")) {
    const std::string detail = format_member(array, "detail");
    fmt::print("{}: {}{}{}\n", format_member(array, "name"), format_member(array, "state"),
               detail.empty() ? "" : ": ", detail);
  }
  fmt::print("{}", fleet::format_later_obstacles(rollout));
  const Duration duration = rollout.estimate_remaining_duration();
  const std::optional<fleet::Time>& deadline = rollout.get_options().deadline;
  fmt::print("{}; estimated duration: {}{}\n", fleet::summarize_states(rollout),
             format_duration(duration),
             deadline && fleet::get_time() + duration > *deadline ? ", past the deadline" : "");
}

Status run_plan(fleet::FleetClient& client, const Options& options, std::string_view image,
                bool as_json) {
  using fleet::ArrayState;
  fleet::Rollout rollout(client.get_inventory(), options);
  fleet::run_rollout(rollout, client, image);
  if (as_json) {
    print_json(describe_plan(rollout));
  } else {
    print_plan(rollout);
  }
  if (!rollout.get_halt_cause().empty()) {
    return make_error(StatusCode::kAborted, "the rollout would halt: {}", rollout.get_halt_cause());
  }
  const size_t unready_count = rollout.count_arrays(ArrayState::blocked) +
                               rollout.count_arrays(ArrayState::failed) +
                               rollout.count_arrays(ArrayState::unreachable);
  if (options.scope == fleet::Scope::check && unready_count > 0) {
    return make_error(StatusCode::kFailedPrecondition, "{} array(s) are not ready", unready_count);
  }
  if (options.scope == fleet::Scope::check && !fleet::format_later_obstacles(rollout).empty()) {
    return absl::FailedPreconditionError(
        "every array can be upgraded, but not every one activated");
  }
  return {};
}

Status print_report(const fleet::Report& report, const std::string& path_prefix, bool as_json) {
  const std::string_view operation = fleet::get_operation_name(report.options.operation);
  if (as_json) {
    fmt::print("{}", fleet::format_json_report(report));
  } else {
    if (const std::string changes = fleet::summarize_version_changes(report); !changes.empty()) {
      fmt::print("firmware changed: {}\n", changes);
    }
    fmt::print("{0} {1} after {2}\nreport: {3}.json, {3}.html\n", operation, report.outcome,
               format_duration(report.end_time - report.start_time), path_prefix);
  }
  if (report.outcome == "complete") {
    return {};
  }
  const auto count = std::ranges::count(report.arrays, "rolled-back", &fleet::ArrayResult::result);
  return make_error(
      StatusCode::kAborted, "{} {}: {}{}", operation, report.outcome, report.cause,
      count > 0 ? fmt::format("; {} array(s) rolled back, and --retry tries again", count) : "");
}

std::string get_report_path_prefix(const std::string& report_path, Operation operation) {
  if (!report_path.empty()) {
    return std::string(absl::StripSuffix(absl::StripSuffix(report_path, ".json"), ".html"));
  }
  return fmt::format(
      "fleet-{}-{}", fleet::get_operation_name(operation),
      absl::StrReplaceAll(fleet::format_time(fleet::get_time()), {{"-", ""}, {":", ""}}));
}

OptionSet<Options> add_rollout_options(const Command& command, const Options& defaults) {
  OptionSet<Options> set(command);
  set.add_option("--concurrency", "Arrays that change at once (default: 32)", &Options::concurrency,
                 parse_count<fleet::max_array_count>);
  set.add_option("--domain-concurrency", "The same within one failure domain (default: 2)",
                 &Options::domain_concurrency, parse_count<fleet::max_array_count>);
  set.add_option("--deadline",
                 "Start no array after this duration or local time: 6h, 2030-01-31T05:30",
                 &Options::deadline, parse_deadline);
  set.add_option("--array-timeout",
                 "How long to wait for an array to finish or to become redundant (default: 15m)",
                 &Options::array_timeout, parse_positive_duration);
  if (defaults.operation == Operation::upgrade) {
    set.add_option("--soak", "How long each upgraded array must stay healthy (default: 10m)",
                   &Options::soak_duration, parse_bounded_duration);
    set.add_option("--max-pause", "A longer pause without a fault is a regression (default: 1s)",
                   &Options::max_pause, parse_positive_duration);
    set.add_option("--max-latency",
                   "A higher p99 for a minute is a regression (default: 3 times the earlier p99)",
                   &Options::max_latency, parse_positive_duration);
    set.add_flag("--ignore-load", "Also upgrade arrays whose load is too high for one controller",
                 &Options::ignores_load, true);
    set.add_flag("--retry", "Install an image again that an earlier run rolled back",
                 &Options::ignores_earlier_regression, true);
    set.add_flag("--allow-downgrade", "Also install the image on arrays with newer firmware",
                 &Options::allows_downgrade, true);
  }
  if (defaults.scope == fleet::Scope::full) {
    const auto keep_text = [](const std::string& text) { return StatusOr<std::string>(text); };
    set.add_option("--ticket", "A change ticket, for the report", &Options::ticket, keep_text);
    set.add_option("--operator", "Who runs the change, for the report (default: $USER)",
                   &Options::operator_name, keep_text);
  }
  return set;
}

void set_rollout_action(const Command& command, Options defaults, Preparation prepare) {
  const char* user_name = std::getenv("USER");
  defaults.operator_name = user_name != nullptr ? user_name : "";
  const InventorySelection selection(command, add_inventory_option(command));
  const OptionSet option_set = add_rollout_options(command, defaults);
  const bool* is_dry_run = nullptr;
  const std::string* report_path = nullptr;
  if (defaults.scope == fleet::Scope::full) {
    is_dry_run = &command.add_flag("--dry-run",
                                   "Print the plan, its duration and its obstacles; start nothing");
    report_path = &command.add_option(
        "--report", "Write the report to PATH.json and PATH.html (default: fleet-OPERATION-TIME)");
  }
  command.set_action([=, prepare = std::move(prepare)](const GlobalOptions& global) {
    ASSIGN_OR_RETURN(Options options, option_set.read_options(defaults));
    ASSIGN_OR_RETURN(fleet::Inventory inventory, selection.load_arrays());
    fleet::FleetClient client(std::move(inventory));
    ASSIGN_OR_RETURN(const std::string image, prepare(client, options));
    if (is_dry_run != nullptr && *is_dry_run) {
      options.scope = fleet::Scope::plan;
    }
    if (options.scope != fleet::Scope::full) {
      return run_plan(client, options, image, global.json);
    }
    const std::string prefix = get_report_path_prefix(*report_path, options.operation);
    ASSIGN_OR_RETURN(const auto report, fleet::run_operation(client, options, image, prefix));
    return print_report(report, prefix, global.json);
  });
}

void set_image_action(const Command& command, fleet::Scope scope) {
  const std::string& image_path = command.add_argument("IMAGE", "A signed firmware image");
  const std::string& package_path = command.add_option(
      "--package", "A dyad_*.deb file for the arrays whose machines have release 1.3.0");
  const auto prepare = [&image_path, &package_path](fleet::FleetClient&,
                                                    Options& options) -> StatusOr<std::string> {
    ASSIGN_OR_RETURN(std::string contents, read_file(image_path, image::max_image_bytes));
    const StatusOr<image::Image> image = image::parse_image(contents);
    if (!image.ok()) {
      return make_input_error("{}: {}", image_path, get_message(image.status()));
    }
    options.image_id = image->manifest.id();
    options.image_version = image->manifest.version();
    options.image_format_level = image->manifest.max_format_level();
    options.package_path = package_path;
    if (!package_path.empty()) {
      RETURN_IF_ERROR(open_file(package_path, O_RDONLY).status());
      if (!image->manifest.has_components()) {
        return make_input_error("--package needs an image of release 2.0.0 or later, not {}",
                                options.image_version);
      }
    }
    return contents;
  };
  set_rollout_action(command, {.scope = scope}, prepare);
}

void set_rollback_action(const Command& command) {
  const std::string& image_name = command.add_option(
      "--from", "The version or image ID to remove (default: that of the latest fleet upgrade)");
  const auto prepare = [&image_name](fleet::FleetClient& client,
                                     Options& options) -> StatusOr<std::string> {
    const Json status = fleet::query_fleet_status(client);
    std::vector<fleet::Snapshot> snapshots;
    for (const Json& array : status.at("arrays")) {
      if (auto snapshot = fleet::parse_snapshot(array); snapshot.ok()) {
        snapshots.push_back(*std::move(snapshot));
      }
    }
    RETURN_IF_ERROR(
        fleet::select_rollback_image(snapshots, image_name, fleet::get_time(), options));
    return std::string();
  };
  set_rollout_action(command, {.operation = Operation::rollback}, prepare);
}

}  // namespace

void add_fleet_commands(const Command& program) {
  const Command parent = program.add_subcommand("fleet", "Operate all arrays of an inventory");
  const Command status = parent.add_subcommand("status", "Show each array's state and firmware");
  status.set_action([&inventory_path = add_inventory_option(status)](const GlobalOptions& global) {
    return print_fleet_status(inventory_path, global.json);
  });
  const Command console = parent.add_subcommand("console", "Serve a web page with all arrays");
  set_fleet_console_action(console, add_inventory_option(console));
  const Command apply =
      parent.add_subcommand("apply", "Make each array match a configuration file");
  set_fleet_apply_action(apply, add_inventory_option(apply));
  set_image_action(parent.add_subcommand("check", "Stage an image everywhere, and list obstacles"),
                   fleet::Scope::check);
  set_image_action(parent.add_subcommand("upgrade", "Install an image on a canary, then in waves"),
                   fleet::Scope::full);
  set_rollout_action(parent.add_subcommand("activate", "Switch the arrays to the new formats"),
                     {.operation = Operation::activation},
                     [](fleet::FleetClient&, Options&) { return std::string(); });
  set_rollback_action(parent.add_subcommand("rollback", "Reverse a fleet upgrade"));
}

}  // namespace dyad::cli
