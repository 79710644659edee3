#include "lab/scenario/benchmark.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "common/base/bytes.h"
#include "common/config/toml_table.h"
#include "lab/array/keyword.h"
#include "lab/scenario/step_text.h"

namespace dyad::scenario {
namespace {

enum class EventKind : uint8_t { none, crash, hang, swap, cold_restart, drain, upgrade, rollback };

// At scale 1.
constexpr uint64_t default_host_count = 60;
constexpr uint64_t stream_count = 400;
constexpr uint64_t total_volume_mib = uint64_t{96} * 256;
constexpr uint64_t cache_megabytes = 8000;
constexpr uint64_t drive_megabytes_per_second = 1000;

// Each stream of both jobs has this rate.
constexpr uint64_t stream_rate = 375;
constexpr std::string_view skewed_job_options =
    "rw=randrw\nrate_iops=150,225\nrandom_distribution=zipf:0.99\nfile_service_type=";
constexpr std::string_view uniform_job_options =
    "rw=randwrite\nrate_iops=375\nfile_service_type=random";

constexpr std::string_view scenario_template = R"(description = "{description}"
step_timeout = "3m"
steps = [
  {{ do = "run 1s" }},
{steps}]

[array]
volumes = {volumes}
block_size = {block_bytes}
volume_size = "{volume_mib}MiB"
cache_size = "{cache_megabytes}MB"
drive_write_rate = "{drive_megabytes}MB"
cache_dir = {data_directory}
drive_dir = {data_directory}
format_level = {format_level}
drive_size = {drive_bytes}
map_cache_size = {map_cache_bytes}
{battery_line}cores = {cores}
dedicated_cpus = {dedicated_cpus}
setting = {settings}
io_backend = {io_backend}
network_namespaces = {network_namespaces}
firmware = {firmware}

[load]
hosts = {hosts}
streams = {streams}
prefill = true
host_flags = ["--path-policy={path_policy}"{timer_flag}]
job_text = """
{global_options}
[reference]
{job_options}
bs=4k
rate_process=poisson
iodepth=32
numjobs=${{STREAMS}}
{host_jobs}
"""
neighbor_hosts = {neighbor_hosts}
neighbor_job_text = """
{global_options}
iodepth={neighbor_depth}
{neighbor_jobs}
"""
)";

std::string format_job_lines(std::string_view words) {
  std::string lines(words);
  std::ranges::replace(lines, ' ', '\n');
  return lines;
}

StatusOr<std::set<EventKind>> parse_events(const std::string& text) {
  const std::vector<std::string> known_names =
      absl::StrSplit(std::string(all_benchmark_events), ',');
  const std::vector<std::string_view> names(known_names.begin(), known_names.end());
  const std::vector<std::string> words = absl::StrSplit(text, ',');
  std::set<EventKind> kinds;
  for (const std::string& word : words) {
    ASSIGN_OR_RETURN(const EventKind kind, lab::parse_keyword<EventKind>("event", word, names));
    kinds.insert(std::min(kind, EventKind::upgrade));  // A cycle needs both directions.
  }
  return kinds;
}

StatusOr<std::set<EventKind>> choose_events(const BenchmarkOptions& options) {
  ASSIGN_OR_RETURN(
      std::set<EventKind> kinds,
      parse_events(options.events.empty() ? std::string(all_benchmark_events) : options.events));
  if (options.max_format_level > format_levels.max && kinds.erase(EventKind::upgrade) > 0 &&
      !options.events.empty()) {
    return make_input_error("the events upgrade and rollback need a released format level, not {}",
                            options.max_format_level);
  }
  return kinds;
}

std::string format_firmware_key(const BenchmarkOptions& options) {
  // An unreleased level needs the array's factory image, which is the default.
  return options.max_format_level > format_levels.max
             ? ""
             : ", firmware = " + format_toml_string(options.firmware);
}

// Returns the steps from a balanced array, through the event, back to a balanced array.
std::string format_cycle(const BenchmarkOptions& options, EventKind kind, const std::string& slot) {
  const auto begin_cycle = [&](std::string_view action, std::string_view name,
                               const std::string& keys = "") {
    return options.fills_cache ? format_step("fill-cache") +
                                     format_step(action, name, keys + ", when = \"cache-full\"")
                               : format_step(action, name, keys);
  };
  const std::string run_action =
      fmt::format("run {:.0f}ms", to_milliseconds(options.event_duration));
  const std::string serve_solo = format_step("wait solo") + format_step(run_action);
  const std::string end_cycle = format_step("wait balanced") + format_step("run 500ms");
  switch (kind) {
    case EventKind::none:
      return begin_cycle(run_action, "none");
    case EventKind::crash:
      return begin_cycle("kill " + slot, "crash") + serve_solo +
             format_step("restart " + slot, "rejoin") + end_cycle;
    case EventKind::hang:
      return begin_cycle("pause " + slot, "hang") + serve_solo +
             format_step("resume " + slot, "rejoin") + end_cycle;
    case EventKind::swap:
      return begin_cycle("kill " + slot, "crash") + serve_solo +
             format_step("replace " + slot, "swap", format_firmware_key(options)) + end_cycle;
    case EventKind::cold_restart:
      return begin_cycle("kill both", "kill both") +
             format_step("restart " + slot, "cold-restart") + serve_solo +
             format_step(slot == "a" ? "restart b" : "restart a", "rejoin") + end_cycle;
    case EventKind::drain:
      return begin_cycle("drain " + slot, "drain") + serve_solo +
             format_step("rejoin " + slot, "rejoin") + end_cycle;
    case EventKind::upgrade:
    case EventKind::rollback:
      return begin_cycle("upgrade", "upgrade", format_firmware_key(options)) + end_cycle +
             begin_cycle("rollback", "rollback") + end_cycle;
  }
}

// Half of the cycles hit each controller.
std::string format_cycles(const BenchmarkOptions& options, EventKind kind) {
  const auto format_repeat = [&](uint32_t count, const std::string& slot) {
    return count == 0 ? ""
                      : fmt::format("  {{ repeat = {}, steps = [\n{}  ] }},\n", count,
                                    format_cycle(options, kind, slot));
  };
  return format_repeat((options.cycle_count + 1) / 2, "a") +
         format_repeat(options.cycle_count / 2, "b");
}

// The upgrades come first, so that all other events run on the current firmware and formats.
std::string format_steps(const BenchmarkOptions& options, std::set<EventKind> kinds) {
  std::string steps;
  if (kinds.erase(EventKind::upgrade) > 0) {
    steps += format_cycles(options, EventKind::upgrade);
    if (!kinds.empty()) {
      steps += format_step("upgrade", "setup", format_firmware_key(options)) +
               format_step("dyad upgrade activate", "setup");
    }
  }
  for (const EventKind kind : kinds) {
    steps += format_cycles(options, kind);
  }
  return steps;
}

}  // namespace

StatusOr<std::string> generate_benchmark_scenario(const BenchmarkOptions& options) {
  if (!(options.scale >= 0.005 && options.scale <= 4)) {
    return make_input_error("scale={} is out of range: expected 0.005 to 4", options.scale);
  }
  ASSIGN_OR_RETURN(const std::set<EventKind> kinds, choose_events(options));
  const auto apply_scale = [&](uint64_t value) {
    return std::max<uint64_t>(std::llround(options.scale * static_cast<double>(value)), 1);
  };
  // The pause limits assume that outstanding bulk requests are in proportion to the drives' rate.
  const auto neighbor_count = apply_scale(options.workload.neighbor_count);
  const uint64_t host_count =
      options.host_count > 0 ? options.host_count : apply_scale(default_host_count);
  if (host_count > apply_scale(stream_count)) {
    return make_input_error("hosts={} exceeds the {} streams of scale={}", host_count,
                            apply_scale(stream_count), options.scale);
  }
  const Workload& workload = options.workload;
  const std::string description = fmt::format(
      "Reference load at scale {}: {} hosts, {} streams, {} {} op/s, cores={}, workload={}",
      options.scale, host_count, apply_scale(stream_count), stream_rate * apply_scale(stream_count),
      options.has_uniform_writes ? "uniform write" : "skewed", options.core_count, workload.name);
  return fmt::format(
      fmt::runtime(scenario_template), fmt::arg("description", description),
      fmt::arg("steps", format_steps(options, kinds)),
      fmt::arg("volume_mib", divide_round_up(apply_scale(total_volume_mib), options.volume_count)),
      fmt::arg("volumes", options.volume_count),
      fmt::arg("cache_megabytes", apply_scale(cache_megabytes)),
      fmt::arg("drive_megabytes", apply_scale(drive_megabytes_per_second)),
      fmt::arg("data_directory", format_toml_string(options.data_directory)),
      fmt::arg("format_level", options.max_format_level),
      fmt::arg("drive_bytes", options.drive_bytes),
      fmt::arg("map_cache_bytes", options.map_cache_bytes), fmt::arg("cores", options.core_count),
      fmt::arg("dedicated_cpus", options.has_dedicated_cpus),
      fmt::arg("settings", format_toml_strings(options.controller_settings)),
      fmt::arg("battery_line", options.lacks_battery ? "no_battery = true\n" : ""),
      fmt::arg("network_namespaces", options.has_network_namespaces),
      fmt::arg("timer_flag", options.uses_linux_defaults ? ", \"--linux-defaults\"" : ""),
      fmt::arg("io_backend", format_toml_string(to_string(options.io_backend))),
      fmt::arg("firmware", format_toml_string(
                               kinds.contains(EventKind::upgrade) ? "previous" : options.firmware)),
      fmt::arg("block_bytes", workload.block_bytes), fmt::arg("path_policy", workload.path_policy),
      fmt::arg("global_options", format_job_lines("[global] norandommap time_based runtime=1000h")),
      fmt::arg("host_jobs", format_job_lines(workload.host_jobs)),
      fmt::arg("neighbor_jobs", format_job_lines(workload.neighbor_jobs)),
      fmt::arg("neighbor_hosts", workload.neighbor_count > 0 ? neighbor_count : 0),
      fmt::arg("neighbor_depth",
               divide_round_up(apply_scale(workload.neighbor_count * workload.neighbor_depth),
                               neighbor_count)),
      fmt::arg("hosts", host_count), fmt::arg("streams", apply_scale(stream_count)),
      fmt::arg("job_options",
               options.has_uniform_writes
                   ? std::string(uniform_job_options)
                   : std::string(skewed_job_options).append(workload.volume_distribution)));
}

}  // namespace dyad::scenario
