#include "lab/scenario/benchmark.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "common/base/bytes.h"
#include "common/config/toml_table.h"
#include "common/format/features.h"
#include "common/format/store_geometry.h"
#include "lab/array/keyword.h"
#include "lab/scenario/free_space.h"
#include "lab/scenario/step_text.h"

namespace dyad::scenario {
namespace {

enum class EventKind : uint8_t { none, crash, hang, swap, cold_restart, drain, upgrade, rollback };

// At scale 1.
constexpr uint64_t default_host_count = 60;
constexpr uint64_t stream_count = 400;
constexpr uint64_t cache_megabytes = 8000;

// The drives' cap in memory: 1 GB/s for each 150,000 op/s, and a fifth more for the store's parity.
constexpr double drive_bytes_per_operation = 1e9 / 150'000;
constexpr double parity_factor = 1.2;

constexpr uint64_t default_stream_rate = 375;
constexpr uint64_t min_stream_rate = 5;
constexpr double skewed_read_fraction = 0.4;

constexpr std::string_view scenario_template = R"(description = "{description}"
step_timeout = "3m"
{renewal_line}steps = [
  {{ do = "run {warmup_seconds:g}s" }},
{steps}]

[array]
volumes = {volumes}
block_size = {block_bytes}
volume_size = "{volume_kib}KiB"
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
prefill = {prefill}
overwrite_passes = {overwrite_passes}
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

std::string format_firmware_key(const std::string& firmware) {
  return ", firmware = " + format_toml_string(firmware);
}

// The previous release has no store, so an array with one upgrades to the next build instead.
std::string get_upgrade_source(const BenchmarkOptions& options) {
  return options.has_store() ? options.firmware : "previous";
}

std::string get_upgrade_target(const BenchmarkOptions& options) {
  return options.has_store() ? "next" : options.firmware;
}

std::string format_run_action(Duration duration) {
  return fmt::format("run {:.0f}ms", to_milliseconds(duration));
}

std::vector<uint64_t> list_failed_drives(const BenchmarkOptions& options) {
  std::vector<uint64_t> drive_indexes{3, 16};
  drive_indexes.resize(options.failed_drive_count);
  return drive_indexes;
}

std::string format_drive_failures(const BenchmarkOptions& options, std::string trigger,
                                  bool awaits_rebuild) {
  std::string steps;
  for (const uint64_t index : list_failed_drives(options)) {
    steps += format_step(fmt::format("fail-drive {}", index), "drive-failure",
                         std::exchange(trigger, ""));
  }
  for (const uint64_t index : list_failed_drives(options)) {
    steps += format_step(
        fmt::format("dyad drive fail {}{}", index, awaits_rebuild ? " --wait" : ""), "rebuild");
  }
  return steps;
}

// Returns the steps from a balanced array, through the event, back to a balanced array.
std::string format_cycle(const BenchmarkOptions& options, EventKind kind, const std::string& slot) {
  const auto begin_cycle = [&](std::string_view action, std::string_view name,
                               const std::string& keys = "") {
    // Throttled drives fill no cache whose journal destage adopts, or whose pool is nearly full.
    const bool saturates =
        options.has_store() && (options.lacks_battery || options.profile == Profile::aged);
    const std::string preparation =
        (options.rest_duration ? format_step(format_run_action(*options.rest_duration), "rest")
                               : "") +
        (options.fills_cache ? format_step(saturates ? "saturate-cache" : "fill-cache") : "");
    const std::string trigger = options.fills_cache && !saturates ? ", when = \"cache-full\"" : "";
    if (options.failed_drive_count == 0) {
      return preparation + format_step(action, name, keys + trigger);
    }
    // An upgrade does not begin during a rebuild.
    return preparation + format_drive_failures(options, trigger, kind == EventKind::upgrade) +
           format_step(action, name, keys);
  };
  const auto format_solo_steps = [](Duration duration) {
    return format_step("wait solo") + format_step(format_run_action(duration));
  };
  const std::string serve_solo =
      format_solo_steps(options.solo_duration.value_or(options.event_duration));
  const std::string partner = slot == "a" ? "b" : "a";
  const std::string replace_drives = format_drive_replacement(list_failed_drives(options));
  const std::string end_cycle =
      format_step("wait balanced") + format_step("run 500ms") + replace_drives;
  switch (kind) {
    case EventKind::none:
      return begin_cycle(format_run_action(options.event_duration), "none") + replace_drives;
    case EventKind::crash:
      return begin_cycle("kill " + slot, "crash") + serve_solo +
             format_step("restart " + slot, "rejoin") + end_cycle;
    case EventKind::hang:
      return begin_cycle("pause " + slot, "hang") + serve_solo +
             format_step("resume " + slot, "rejoin") + end_cycle;
    case EventKind::swap:
      return begin_cycle("kill " + slot, "crash") + serve_solo +
             format_step("replace " + slot, "swap", format_firmware_key(options.firmware)) +
             end_cycle;
    case EventKind::cold_restart:
      return (options.solo_duration ? begin_cycle("kill " + partner, "crash") + serve_solo +
                                          format_step("kill " + slot, "kill both")
                                    : begin_cycle("kill both", "kill both")) +
             format_step("restart " + slot, "cold-restart") +
             format_solo_steps(options.event_duration) +
             format_step("restart " + partner, "rejoin") + end_cycle;
    case EventKind::drain:
      return begin_cycle("drain " + slot, "drain") + serve_solo +
             format_step("rejoin " + slot, "rejoin") + end_cycle;
    case EventKind::upgrade:
    case EventKind::rollback:
      return begin_cycle("upgrade", "upgrade", format_firmware_key(get_upgrade_target(options))) +
             end_cycle + begin_cycle("rollback", "rollback") + end_cycle;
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

// The upgrades come first, so that all other events run on the measured firmware.
std::string format_steps(const BenchmarkOptions& options, std::set<EventKind> kinds) {
  std::string steps;
  if (kinds.erase(EventKind::upgrade) > 0) {
    steps += format_cycles(options, EventKind::upgrade);
    if (!kinds.empty() && get_upgrade_source(options) != options.firmware) {
      steps += format_step("upgrade", "setup", format_firmware_key(options.firmware));
    }
  }
  for (const EventKind kind : kinds) {
    steps += format_cycles(options, kind);
  }
  return steps;
}

StatusOr<uint64_t> choose_stream_rate(const BenchmarkOptions& options) {
  if (!options.operations_per_second) {
    return default_stream_rate;
  }
  const uint64_t count = options.apply_scale(stream_count);
  if (*options.operations_per_second < min_stream_rate * count) {
    return make_input_error("rate={} is below {} op/s for each of the {} streams of scale={}",
                            *options.operations_per_second, min_stream_rate, count, options.scale);
  }
  return (*options.operations_per_second + count / 2) / count;
}

std::string format_job_options(const BenchmarkOptions& options, uint64_t stream_rate) {
  if (options.has_uniform_writes) {
    return fmt::format("rw=randwrite\nrate_iops={}\nfile_service_type=random", stream_rate);
  }
  const uint64_t read_rate = std::llround(skewed_read_fraction * static_cast<double>(stream_rate));
  return fmt::format(
      "rw=randrw\nrate_iops={},{}\nrandom_distribution=zipf:0.99\nfile_service_type={}", read_rate,
      stream_rate - read_rate, options.workload.volume_distribution);
}

int64_t choose_drive_megabytes(const BenchmarkOptions& options, double total_rate) {
  const double bytes_per_second =
      total_rate * drive_bytes_per_operation * (options.has_store() ? parity_factor : 1);
  return is_in_memory(options.data_directory)
             ? std::max<int64_t>(std::llround(bytes_per_second / 1e6), 1)
             : 0;
}

// Returns an estimate of what the drives gain from the start of a cycle to the final destage: the
// dirty data, a fill and the load, with parity and metadata.
uint64_t estimate_cycle_bytes(const BenchmarkOptions& options, double total_rate) {
  constexpr double overhead_factor = 1.3;
  constexpr double cache_count = 3.2;  // With what the enclosure keeps free for destage.
  constexpr Duration fill_and_resync_duration = 15s;
  const std::chrono::duration<double> duration = fill_and_resync_duration + options.event_duration +
                                                 options.solo_duration.value_or(0s) +
                                                 options.rest_duration.value_or(0s);
  const double write_rate =
      total_rate * (options.has_uniform_writes ? 1 : 1 - skewed_read_fraction);
  return static_cast<uint64_t>(overhead_factor *
                               (cache_count * static_cast<double>(options.get_cache_bytes()) +
                                write_rate * page_bytes * duration.count()));
}

}  // namespace

uint64_t BenchmarkOptions::apply_scale(uint64_t value) const {
  return std::max<uint64_t>(std::llround(scale * static_cast<double>(value)), 1);
}

uint64_t BenchmarkOptions::get_cache_bytes() const {
  return apply_scale(cache_megabytes) * 1'000'000;
}

bool BenchmarkOptions::has_store() const { return has_feature(max_format_level, Feature::store); }

StatusOr<std::string> generate_benchmark_scenario(const BenchmarkOptions& options) {
  if (!(options.scale >= 0.005 && options.scale <= 4)) {
    return make_input_error("scale={} is out of range: expected 0.005 to 4", options.scale);
  }
  ASSIGN_OR_RETURN(
      const std::set<EventKind> kinds,
      parse_events(options.events.empty() ? std::string(all_benchmark_events) : options.events));
  if (options.failed_drive_count > (options.has_store() ? max_parity_count : 0)) {
    return make_input_error(
        "failed_drives={} is out of range: format level 4 tolerates {}, and others none",
        options.failed_drive_count, max_parity_count);
  }
  ASSIGN_OR_RETURN(const DataPlan plan, plan_data(options));
  ASSIGN_OR_RETURN(const uint64_t stream_rate, choose_stream_rate(options));
  const auto apply_scale = [&](uint64_t value) { return options.apply_scale(value); };
  const auto total_rate = static_cast<double>(stream_rate * apply_scale(stream_count));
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
      "Reference load at scale {}: {} hosts, {} streams, {} {} op/s, cores={}, workload={}, "
      "profile={}, format level {}",
      options.scale, host_count, apply_scale(stream_count), total_rate,
      options.has_uniform_writes ? "uniform write" : "skewed", options.core_count, workload.name,
      to_string(options.profile), options.max_format_level);
  return fmt::format(
      fmt::runtime(scenario_template), fmt::arg("description", description),
      fmt::arg("steps", format_steps(options, kinds)),
      fmt::arg("renewal_line", plan.has_unbounded_growth
                                   ? fmt::format("renew_array_below = {}\n",
                                                 estimate_cycle_bytes(options, total_rate))
                                   : ""),
      fmt::arg("warmup_seconds", to_milliseconds(plan.warmup_duration) / 1000),
      fmt::arg("prefill", plan.has_prefill),
      fmt::arg("overwrite_passes", plan.overwrite_pass_count),
      fmt::arg("volume_kib", plan.volume_bytes / kib), fmt::arg("volumes", options.volume_count),
      fmt::arg("cache_megabytes", apply_scale(cache_megabytes)),
      fmt::arg("drive_megabytes", choose_drive_megabytes(options, total_rate)),
      fmt::arg("data_directory", format_toml_string(options.data_directory)),
      fmt::arg("format_level", options.max_format_level), fmt::arg("drive_bytes", plan.drive_bytes),
      fmt::arg("map_cache_bytes", plan.map_cache_bytes), fmt::arg("cores", options.core_count),
      fmt::arg("dedicated_cpus", options.has_dedicated_cpus),
      fmt::arg("settings", format_toml_strings(options.controller_settings)),
      fmt::arg("battery_line", options.lacks_battery ? "no_battery = true\n" : ""),
      fmt::arg("network_namespaces", options.has_network_namespaces),
      fmt::arg("timer_flag", options.uses_linux_defaults ? ", \"--linux-defaults\"" : ""),
      fmt::arg("io_backend", format_toml_string(to_string(options.io_backend))),
      fmt::arg("firmware",
               format_toml_string(kinds.contains(EventKind::upgrade) ? get_upgrade_source(options)
                                                                     : options.firmware)),
      fmt::arg("block_bytes", workload.block_bytes), fmt::arg("path_policy", workload.path_policy),
      fmt::arg("global_options", format_job_lines("[global] norandommap time_based runtime=1000h")),
      fmt::arg("host_jobs", format_job_lines(workload.host_jobs)),
      fmt::arg("neighbor_jobs", format_job_lines(workload.neighbor_jobs)),
      fmt::arg("neighbor_hosts", workload.neighbor_count > 0 ? neighbor_count : 0),
      fmt::arg("neighbor_depth",
               divide_round_up(apply_scale(workload.neighbor_count * workload.neighbor_depth),
                               neighbor_count)),
      fmt::arg("hosts", host_count), fmt::arg("streams", apply_scale(stream_count)),
      fmt::arg("job_options", format_job_options(options, stream_rate)));
}

}  // namespace dyad::scenario
