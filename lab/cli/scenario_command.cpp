#include "lab/cli/scenario_command.h"

#include <random>

#include "admin/cli/option_set.h"
#include "common/base/file_tree.h"
#include "common/base/limits.h"
#include "common/base/polling.h"
#include "common/base/units.h"
#include "common/config/node_config.h"
#include "lab/scenario/benchmark.h"
#include "lab/scenario/breakdown.h"
#include "lab/scenario/campaign.h"
#include "lab/scenario/runner.h"

namespace dyad::cli {
namespace {

StatusOr<double> parse_number(const std::string& text) {
  double value = 0;
  if (!absl::SimpleAtod(text, &value)) {
    return make_input_error("expected a number, not '{}'", text);
  }
  return value;
}

using RunOptionSet = OptionSet<scenario::RunOptions>;

RunOptionSet add_run_options(const Command& command) {
  using Options = scenario::RunOptions;
  RunOptionSet set(command);
  set.add_option("--directory", "Put logs and histories under it (default: $TMPDIR or /tmp)",
                 &Options::parent_directory, get_canonical_path);
  set.add_option("--seed", "Seed of the workload and of a campaign's faults (default: random)",
                 &Options::seed, parse_integer<uint64_t, 0, INT64_MAX>);
  set.add_option("--time-series", "Write op/s, waits and dirty bytes per 100 ms to this CSV file",
                 &Options::time_series_path, get_canonical_path);
  set.add_flag("--keep", "Keep all files, even if the run passes", &Options::keeps_files, true);
  set.add_flag("--no-pause-limits", "Check only data and errors, as a sanitizer build requires",
               &Options::checks_pause_limits, false);
  return set;
}

enum class RunKind : uint8_t { scenario, benchmark, campaign };

StatusOr<scenario::RunOptions> read_run_options(const RunOptionSet& option_set, RunKind kind) {
  const char* temporary_directory = std::getenv("TMPDIR");
  const scenario::RunOptions defaults{
      .parent_directory = temporary_directory != nullptr ? temporary_directory : "/tmp",
      .seed = std::random_device()(),
      .allows_substitute_firmware = kind != RunKind::benchmark,
      // Several campaigns may share a machine.
      .check_memory_bytes = kind == RunKind::campaign ? std::optional(2 * gib) : std::nullopt,
      .time_series_path = kind == RunKind::benchmark ? "benchmark.csv" : ""};
  return option_set.read_options(defaults);
}

Status run_and_report(const scenario::Scenario& scenario, const scenario::RunOptions& options,
                      RunKind kind, bool as_json) {
  const auto print_progress = [start_time = get_time()](std::string_view message) {
    const double seconds = to_milliseconds(get_time() - start_time) / 1000;
    std::fputs(fmt::format("[{:6.1f} s] {}\n", seconds, message).c_str(), stderr);
  };
  install_cancellation_handler();
  ASSIGN_OR_RETURN(const auto report, scenario::run_scenario(scenario, options, print_progress));
  if (as_json) {
    fmt::print("{}", format_report_json(report));
  } else if (kind == RunKind::campaign) {
    fmt::print("{}", format_report(report, format_cycle_summary(report)));
  } else {
    fmt::print("{}{}", format_report(report, format_breakdown(report.events)),
               kind == RunKind::benchmark ? format_event_summary(report) : "");
  }
  if (report.has_passed()) {
    return {};
  }
  const std::string& cause = report.failures.front();
  return make_error(StatusCode::kAborted, "the run failed: {}", cause.substr(0, cause.find('\n')));
}

struct ScenarioOverrides {
  double scale = 1;
  bool lacks_battery = false;
};

void add_run_command(const Command& parent) {
  const Command command =
      parent.add_subcommand("run", "Play a fault timeline under load, and check every promise");
  const std::string& path = command.add_argument("SCENARIO", "A TOML file; see docs/lab.md");
  const bool& is_dry_run =
      command.add_flag("--dry-run", "Only validate the file, and print its settings and steps");
  OptionSet<ScenarioOverrides> override_set(command);
  override_set.add_option("--scale", "Multiply the hosts, cores, sizes and the drives' rate",
                          &ScenarioOverrides::scale, parse_number);
  override_set.add_flag("--no-battery", "As for 'lab up'", &ScenarioOverrides::lacks_battery, true);
  command.set_action([&path, &is_dry_run, override_set,
                      run_options = add_run_options(command)](const GlobalOptions& global) {
    ASSIGN_OR_RETURN(const ScenarioOverrides overrides, override_set.read_options({}));
    ASSIGN_OR_RETURN(const scenario::Scenario scenario,
                     scenario::load_scenario(path, [&](scenario::Scenario& settings) {
                       settings.array.lacks_battery |= overrides.lacks_battery;
                       return scale_scenario(settings, overrides.scale);
                     }));
    if (is_dry_run) {
      fmt::print("{}", describe_scenario(scenario));
      return Status();
    }
    ASSIGN_OR_RETURN(const auto options, read_run_options(run_options, RunKind::scenario));
    return run_and_report(scenario, options, RunKind::scenario, global.json);
  });
}

// Adds the run options to `command`, whose scenario is the text that `generate_text` returns.
void set_generated_scenario(
    const Command& command, RunKind kind,
    const std::function<StatusOr<std::string>(uint64_t seed)>& generate_text) {
  const RunOptionSet run_options = add_run_options(command);
  const bool& prints_scenario =
      command.add_flag("--print-scenario", "Print the run as a scenario file, and exit");
  command.set_action([=, &prints_scenario](const GlobalOptions& global) {
    ASSIGN_OR_RETURN(const auto options, read_run_options(run_options, kind));
    ASSIGN_OR_RETURN(const std::string text, generate_text(options.seed));
    if (prints_scenario) {
      fmt::print("{}", text);
      return Status();
    }
    const std::string name = kind == RunKind::benchmark ? "benchmark" : "campaign";
    ASSIGN_OR_RETURN(const auto scenario, scenario::parse_scenario(text, name));
    return run_and_report(scenario, options, kind, global.json);
  });
}

StatusOr<uint32_t> parse_failed_drive_count(const std::string& text) {
  return text == "0" ? 0 : parse_count<drive_count>(text);
}

OptionSet<scenario::BenchmarkOptions> add_benchmark_options(const Command& command) {
  using Options = scenario::BenchmarkOptions;
  OptionSet<Options> set(command);
  set.add_option("--scale", "1 is 60 hosts, 150,000 op/s and 8 GB dirty (default: 0.05)",
                 &Options::scale, parse_number);
  set.add_option("--profile", "The volumes: cached, large or aged (default: cached)",
                 &Options::profile, scenario::parse_profile);
  set.add_option("--rate", "Total op/s. It scales the drives' cap, but not the data",
                 &Options::operations_per_second, parse_count<10'000'000>);
  set.add_option("--volumes", "Divide the data among this many volumes (default: 96)",
                 &Options::volume_count, parse_count<max_volume_count>);
  set.add_option("--hosts", "Divide the load among this many hosts (default: 60 at scale 1)",
                 &Options::host_count, parse_count<max_host_count>);
  set.add_option("--cycles", "Cycles of each kind of event (default: 2)", &Options::cycle_count,
                 parse_count<10'000>);
  set.add_option(
      "--events", fmt::format("Kinds of event (default: {})", scenario::all_benchmark_events),
      &Options::events, [](const std::string& text) { return StatusOr<std::string>(text); });
  set.add_option("--event-duration", "How long a controller stays away (default: 2.5s)",
                 &Options::event_duration, parse_duration);
  set.add_option("--solo-duration", "Serve solo this long in each event, and before a cold restart",
                 &Options::solo_duration, parse_duration);
  set.add_option("--rest-duration", "Run the load alone this long before each cycle",
                 &Options::rest_duration, parse_duration);
  set.add_option("--failed-drives", "Fail this many drives before each event, at format level 4",
                 &Options::failed_drive_count, parse_failed_drive_count);
  set.add_option("--workload",
                 "Traffic beside the reference load: " + scenario::list_workload_names(),
                 &Options::workload, scenario::find_workload);
  set.add_option("--firmware", "The image to measure (default: current)", &Options::firmware,
                 lab::resolve_firmware_path);
  set.add_option("--format-level", "As for 'lab up'", &Options::max_format_level,
                 parse_count<format_levels.max>);
  set.add_option("--drive-size", "As for 'lab up'", &Options::drive_bytes, parse_size);
  set.add_option("--map-cache-size", "As for 'lab up'", &Options::map_cache_bytes, parse_size);
  set.add_flag("--uniform-writes", "Issue only writes, without skew", &Options::has_uniform_writes,
               true);
  set.add_list("--setting", "As for 'lab up'", &Options::controller_settings);
  set.add_flag("--shared-cpus", "As for 'lab up'", &Options::has_dedicated_cpus, false);
  set.add_flag("--no-battery", "As for 'lab up'", &Options::lacks_battery, true);
  set.add_flag("--network-namespaces", "As for 'lab up'", &Options::has_network_namespaces, true);
  set.add_flag("--linux-defaults", "As for dyad-host", &Options::uses_linux_defaults, true);
  set.add_flag("--no-fill", "Do not fill the cache before each event", &Options::fills_cache,
               false);
  set.add_option("--cores", "As for 'lab up'", &Options::core_count, parse_count<max_core_count>);
  set.add_option("--io-backend", "As for 'lab up'", &Options::io_backend, parse_io_backend);
  set.add_option("--data-dir", "Directory for the cache and drive files (default: /dev/shm)",
                 &Options::data_directory, get_canonical_path);
  return set;
}

void add_benchmark_command(const Command& parent) {
  const Command command = parent.add_subcommand(
      "benchmark", "Measure the longest wait of the reference load for each kind of event");
  const OptionSet benchmark_options = add_benchmark_options(command);
  set_generated_scenario(command, RunKind::benchmark, [=](uint64_t) -> StatusOr<std::string> {
    ASSIGN_OR_RETURN(
        const auto options,
        benchmark_options.read_options({.core_count = lab::make_default_options().core_count}));
    return generate_benchmark_scenario(options);
  });
}

void add_campaign_command(const Command& parent) {
  const Command command = parent.add_subcommand(
      "campaign", "Inject seeded random faults under full load, and check every promise");
  using Options = scenario::CampaignOptions;
  OptionSet<Options> set(command);
  set.add_option("--cycles", "Cycles of a fault and its recovery (default: 32)",
                 &Options::cycle_count, parse_count<2'000>);
  set.add_list("--kind", "Run only this kind of cycle; repeatable", &Options::kind_names);
  set.add_option("--format-level", "As for 'lab up'. Level 4 adds the drive faults",
                 &Options::max_format_level, parse_count<format_levels.max>);
  set.add_option("--hosts", "Hosts that write the same blocks (default: 3)", &Options::host_count,
                 parse_count<max_host_count>);
  set.add_option("--cores", "I/O threads per controller (default: 1)", &Options::core_count,
                 parse_count<max_core_count>);
  set.add_option("--io-backend", "As for 'lab up'", &Options::io_backend, parse_io_backend);
  set.add_flag("--no-battery", "As for 'lab up'", &Options::lacks_battery, true);
  set.add_flag("--network-namespaces", "As for 'lab up'", &Options::has_network_namespaces, true);
  set_generated_scenario(command, RunKind::campaign, [=](uint64_t seed) -> StatusOr<std::string> {
    ASSIGN_OR_RETURN(const Options options, set.read_options({}));
    return generate_campaign_scenario(options, seed);
  });
}

}  // namespace

void add_scenario_commands(const Command& parent) {
  add_run_command(parent);
  add_benchmark_command(parent);
  add_campaign_command(parent);
}

}  // namespace dyad::cli
