// Debian has prometheus-cpp only as a shared library, and a firmware image must boot with the
// libraries that the previous release needed. So this file writes the text format itself.
#include "controller/management/api/metrics.h"
#include "common/config/snapshot_rules.h"

#include <absl/strings/str_replace.h>

#include <nlohmann/json.hpp>

#include "common/base/limits.h"
#include "common/base/recent_log.h"
#include "controller/control_plane/drive_health.h"
#include "controller/management/api/conversion.h"
#include "controller/management/api/health.h"
#include "controller/management/api/pool.h"
#include "controller/management/api/warnings.h"

namespace dyad::api {
namespace {

using telemetry::IoCounters;
using telemetry::LatencyHistogram;

constexpr uint64_t first_bucket_bound_us = 16;
constexpr uint64_t last_bucket_bound_us = uint64_t{1} << 22;
// Longer than the usual scrape intervals, so that no pause falls between two scrapes.
constexpr size_t pause_sample_count = 60;

double convert_us_to_seconds(uint64_t duration_us) {
  return static_cast<double>(duration_us) / 1e6;
}

// Results can be concatenated.
std::string format_label(std::string_view name, std::string_view value) {
  return fmt::format(
      ",{}=\"{}\"", name,
      absl::StrReplaceAll(std::string(value), {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

class MetricWriter {
 public:
  explicit MetricWriter(Slot slot) : slot_(slot) {}

  // A family is a counter if `name` ends in "_total".
  void begin_family(std::string_view name, std::string_view help, std::string_view type = "gauge") {
    name_ = name;
    text_ += fmt::format("# HELP dyad_{0} {1}\n# TYPE dyad_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : type);
  }

  template <typename Number>
  void add_sample(std::string_view labels, Number value, std::string_view suffix = "") {
    text_ += fmt::format("dyad_{}{}{{controller=\"{}\"{}}} {}\n", name_, suffix, to_string(slot_),
                         labels, static_cast<double>(value));
  }

  template <typename Number>
  void add_metric(std::string_view name, std::string_view help, Number value) {
    begin_family(name, help);
    add_sample("", value);
  }

  std::string take_text() { return std::move(text_); }

 private:
  Slot slot_;
  std::string name_;
  std::string text_;
};

// The controller as a whole, its volumes or its hosts.
struct IoScope {
  std::string prefix;
  uint64_t bucket_factor = 4;
  std::vector<std::pair<std::string, const IoCounters*>> counters_by_labels;
};

// An object that has had no request gets zeros, so that rate() counts its first requests too.
template <typename Configs>
IoScope make_scope(const std::string& kind, const Configs& configs,
                   const std::map<uint32_t, IoCounters>& counters_by_id) {
  static const IoCounters zero_counters{};
  IoScope scope{.prefix = kind + "_"};
  for (const auto& config : configs) {
    const auto entry = counters_by_id.find(config.id());
    scope.counters_by_labels.emplace_back(
        format_label(kind, config.name()),
        entry != counters_by_id.end() ? &entry->second : &zero_counters);
  }
  return scope;
}

void add_histogram(MetricWriter& writer, const std::string& labels,
                   const telemetry::OperationCounters& counters, uint64_t bucket_factor) {
  for (uint64_t bound_us = first_bucket_bound_us; bound_us <= last_bucket_bound_us;
       bound_us *= bucket_factor) {
    writer.add_sample(fmt::format("{},le=\"{}\"", labels, convert_us_to_seconds(bound_us)),
                      counters.latency.count_samples(LatencyHistogram::get_bucket_index(bound_us)),
                      "_bucket");
  }
  const uint64_t sample_count = counters.latency.count_samples();
  writer.add_sample(labels + format_label("le", "+Inf"), sample_count, "_bucket");
  writer.add_sample(labels, static_cast<double>(counters.latency_sum_ns.get_value()) / 1e9, "_sum");
  writer.add_sample(labels, sample_count, "_count");
}

void add_io_metrics(MetricWriter& writer, const IoScope& scope) {
  const std::string read_label = format_label("operation", "read");
  const std::string write_label = format_label("operation", "write");
  writer.begin_family(scope.prefix + "request_duration_seconds",
                      "Time from the arrival of a host request to its completion.", "histogram");
  for (const auto& [labels, counters] : scope.counters_by_labels) {
    add_histogram(writer, labels + read_label, counters->read, scope.bucket_factor);
    add_histogram(writer, labels + write_label, counters->write, scope.bucket_factor);
  }
  writer.begin_family(scope.prefix + "transferred_bytes_total", "Data that hosts read or wrote.");
  for (const auto& [labels, counters] : scope.counters_by_labels) {
    writer.add_sample(labels + read_label, counters->read.bytes.get_value());
    writer.add_sample(labels + write_label, counters->write.bytes.get_value());
  }
  writer.begin_family(scope.prefix + "retries_total", "Requests that the host was told to retry.");
  for (const auto& [labels, counters] : scope.counters_by_labels) {
    writer.add_sample(labels, counters->retry_count.get_value());
  }
  writer.begin_family(scope.prefix + "media_errors_total", "Requests that got a media error.");
  for (const auto& [labels, counters] : scope.counters_by_labels) {
    writer.add_sample(labels, counters->error_count.get_value());
  }
}

void add_array_metrics(MetricWriter& writer, const ArrayView& view) {
  const wire::ArrayConfig& config = *view.config;
  const std::string_view health = judge_health(view);
  writer.begin_family("array_health", "1 for the health that this controller's status reports.");
  for (const std::string_view name : array_health_names) {
    writer.add_sample(format_label("health", name), name == health);
  }
  writer.begin_family("array_state", "1 for the state that this controller sees the array in.");
  for (const RedundancyState state : {RedundancyState::redundant, RedundancyState::resyncing,
                                      RedundancyState::solo, RedundancyState::offline}) {
    writer.add_sample(format_label("state", to_string(state)), get_array_state(view) == state);
  }
  writer.add_metric("array_balanced", "1 if each volume is on its intended owner.", view.balanced);
  writer.add_metric("array_takeovers_total", "Takeovers since the array was initialized.",
                    get_takeover_count(config, *view.records));
  writer.add_metric("array_cache_bytes", "Dirty data that the array can hold.",
                    config.cache_bytes());
  writer.add_metric("array_capacity_bytes", "Size of all drives.", view.drive_bytes * drive_count);
  writer.add_metric("array_allocated_bytes", "Drive space of all volumes and their journals.",
                    get_allocated_bytes(config));
  writer.add_metric("array_format_level", "Level of the stored formats.", config.format_level());
  writer.add_metric("upgrade_in_progress", "1 during an upgrade, a rollback or an activation.",
                    config.upgrade().step() != wire::UpgradeState::IDLE);
  writer.add_metric("upgrade_failed", "1 if the latest upgrade was reversed without a command.",
                    !config.upgrade().failure().empty());
}

void add_controller_metrics(MetricWriter& writer, const ArrayView& view) {
  const wire::ControllerReport& report = view.controllers[to_index(view.local_slot)].report;
  writer.begin_family("controller_info", "The controller's firmware and its array's NQN.");
  writer.add_sample(format_label("firmware", report.firmware().version()) +
                        format_label("nqn", view.config->nqn()),
                    1);
  writer.add_metric("controller_serving", "1 once the controller has booted.", report.serving());
  writer.add_metric("controller_drained", "1 from 'controller drain' to 'controller rejoin'.",
                    view.config->slots(static_cast<int>(view.local_slot)).drained());
  writer.add_metric("enclosure_reachable", "1 if the enclosure answers.", view.enclosure_reachable);
  writer.add_metric("mirror_connected", "1 if the mirror session is open.", view.mirror_connected);
  writer.add_metric("dirty_bytes", "Dirty data of owned volumes.", report.dirty_bytes());
  writer.add_metric("single_copy_bytes", "Acknowledged data whose only live copy is in this cache.",
                    report.single_copy_bytes());
  writer.add_metric("destage_stalled_volumes", "Owned volumes whose destage fails.",
                    report.stalled_volume_count());
  writer.add_metric("preallocating_shards", "Shards that preallocate or erase the journal pool.",
                    report.preallocating_shard_count());
  writer.add_metric("lost_blocks", "4 KiB blocks of owned volumes that are known to be lost.",
                    report.lost_block_count());
  writer.add_metric("resync_sent_bytes_total", "Data that resyncs have sent to the partner.",
                    report.resync_sent_bytes());
  writer.add_metric("resync_remaining_bytes", "Upper bound of the data that a resync must send.",
                    report.resync().remaining_bytes());
  writer.add_metric("unbound_addresses", "Addresses on which the controller cannot listen.",
                    report.listen_errors_size());
  writer.add_metric("log_dropped_lines_total", "Lines that were dropped because the log blocked.",
                    get_dropped_log_line_count());
}

void add_wait_metrics(MetricWriter& writer, const WaitTimes& times) {
  writer.begin_family("request_wait_seconds_total",
                      "Time that requests waited before they started.");
  for (size_t index = 1; index < wait_reason_names.size(); ++index) {
    const std::string label = format_label("cause", wait_reason_names[index]);
    writer.add_sample(label + format_label("size", "small"),
                      convert_us_to_seconds(times.small[index].count()));
    writer.add_sample(label + format_label("size", "large"),
                      convert_us_to_seconds(times.large[index].count()));
  }
}

void add_thread_metrics(MetricWriter& writer, const telemetry::ThreadStatistics& threads) {
  const auto& [busy_times, move_count] = threads;
  writer.add_metric("connection_moves_total", "Moves of host connections between I/O threads.",
                    move_count);
  writer.begin_family("io_thread_busy_seconds_total", "CPU time of the thread, less idle polling.");
  for (size_t index = 0; index < busy_times.size(); ++index) {
    writer.add_sample(format_label("thread", std::to_string(index)),
                      std::chrono::duration<double>(busy_times[index]).count());
  }
}

void add_pool_metrics(MetricWriter& writer, const ArrayView& view) {
  const PoolStatus pool = get_pool_status(view);
  writer.add_metric("pool_usable_bytes", "Capacity for volumes.", pool.usable_bytes);
  writer.add_metric("pool_provisioned_bytes", "Sizes of all volumes.", pool.provisioned_bytes);
  writer.add_metric("pool_used_bytes", "Live data in the store, without parity.",
                    pool.space.used_bytes);
  writer.add_metric("pool_snapshot_bytes", "The part that only snapshots read.",
                    pool.space.snapshot_bytes);
  writer.begin_family("pool_time_until_full_seconds", "At the growth of the last day.");
  if (pool.space.time_until_full) {
    writer.add_sample("", *pool.space.time_until_full / 1s);
  }
  writer.add_metric("pool_tolerated_drive_failures", "Further failures that all data survives.",
                    pool.tolerated_drive_failure_count);

  using Traffic = wire::DriveTrafficReport;
  const auto entries = list_drive_traffic(view.controllers[to_index(view.local_slot)].report);
  const auto add_family = [&](std::string_view name, std::string_view help, auto get_read_value,
                              auto get_write_value) {
    writer.begin_family(name, help);
    for (const auto& [cause, traffic] : entries) {
      const std::string label = format_label("cause", cause);
      writer.add_sample(label + format_label("operation", "read"), get_read_value(traffic));
      writer.add_sample(label + format_label("operation", "write"), get_write_value(traffic));
    }
  };
  add_family("store_drive_commands_total", "Drive commands of the store.",
             std::mem_fn(&Traffic::read_count), std::mem_fn(&Traffic::write_count));
  add_family("store_drive_bytes_total", "Data that the store's drive commands transferred.",
             std::mem_fn(&Traffic::read_bytes), std::mem_fn(&Traffic::write_bytes));
}

// A figure has no sample without `progress`, or while it is unknown.
void add_copy_metrics(MetricWriter& writer, std::string_view name, const Json& progress) {
  for (const auto& [key, help] :
       {std::pair("remaining_bytes", "Data that the {} has yet to copy."),
        std::pair("bytes_per_second", "Mean rate of the {}."),
        std::pair("eta_seconds", "Remaining duration of the {} at its mean rate.")}) {
    writer.begin_family(fmt::format("pool_{}_{}", name, key),
                        fmt::format(fmt::runtime(help), name));
    if (!progress.is_null() && !progress.at(key).is_null()) {
      writer.add_sample("", progress.at(key).get<double>());
    }
  }
}

void add_progress_metrics(MetricWriter& writer, const ArrayView& view) {
  const Json rebuild = describe_rebuild(view);
  writer.add_metric("pool_rebuilding", "1 until a rebuild has restored the protection.",
                    !rebuild.is_null());
  add_copy_metrics(writer, "rebuild", rebuild);
  const Json conversion = describe_conversion(view);
  writer.add_metric("pool_converting", "1 until each volume has the layout of the format level.",
                    !conversion.is_null());
  writer.add_metric("pool_unconverted_bytes", "Sizes of the volumes that have no parity yet.",
                    get_pool_status(view).unconverted_bytes);
  add_copy_metrics(writer, "conversion", conversion);
}

void add_warning_metrics(MetricWriter& writer, const ArrayView& view) {
  std::map<std::string, size_t> counts_by_code;
  for (const upgrade::Obstacle& warning : find_warnings(view)) {
    ++counts_by_code[warning.code];
  }
  writer.begin_family("array_warnings", "Warnings of the status that have this code.");
  for (const auto& [code, count] : counts_by_code) {
    writer.add_sample(format_label("code", code), count);
  }
}

void add_drive_metrics(MetricWriter& writer, const ArrayView& view) {
  using Drive = wire::DriveInventory::Drive;
  const auto add_family = [&](std::string_view name, std::string_view help, auto get_value) {
    writer.begin_family(name, help);
    for (int index = 0; const Drive& drive : get_drive_inventory(view).drives()) {
      writer.add_sample(format_label("drive", std::to_string(index++)), get_value(drive));
    }
  };
  writer.begin_family("drive_healthy", "1 if the drive's health is 'ok'.");
  for (uint32_t index = 0; std::cmp_less(index, get_drive_inventory(view).drives_size()); ++index) {
    writer.add_sample(format_label("drive", std::to_string(index)),
                      describe_drive_health(view, index) == "ok");
  }
  add_family("drive_latency_seconds", "Duration of the latest probe's read.",
             [](const Drive& drive) { return convert_us_to_seconds(drive.latency_us()); });
  add_family("drive_used_bytes", "Space in use on the drive.", std::mem_fn(&Drive::used_bytes));
  add_family("drive_errors_total", "Commands that the drive has failed.",
             std::mem_fn(&Drive::error_count));
  writer.add_metric("file_system_size_bytes", "Size of the file system that holds the drive files.",
                    view.enclosure.space.total_bytes);
  writer.add_metric("file_system_free_bytes", "Free space of that file system.",
                    view.enclosure.space.free_bytes);
}

void add_volume_metrics(MetricWriter& writer, const ArrayView& view) {
  writer.begin_family("volume_used_bytes", "Estimated drive space that the volume takes.");
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    if (const std::optional<uint64_t> used_bytes = find_used_bytes(view, volume)) {
      writer.add_sample(format_label("volume", volume.name()), *used_bytes);
    }
  }
  writer.begin_family("volume_snapshot_bytes", "Space that only the snapshots of its family read.");
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    if (const uint64_t snapshot_bytes = find_snapshot_bytes(view, volume).value_or(0)) {
      writer.add_sample(format_label("volume", volume.name()), snapshot_bytes);
    }
  }
  writer.begin_family("volume_size_bytes", "Size of the volume.");
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    writer.add_sample(format_label("volume", volume.name()), volume.size_bytes());
  }
  writer.begin_family("volume_owned", "1 if this controller owns and serves the volume.");
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    writer.add_sample(format_label("volume", volume.name()),
                      get_volume_view(view, volume.id()).owner == view.local_slot);
  }
}

void add_snapshot_metrics(MetricWriter& writer, const ArrayView& view) {
  const wire::StoreConfig& store = view.config->store();
  writer.add_metric("snapshots", "Snapshots, counted once for each of their volumes.",
                    count_snapshots(*view.config));
  writer.add_metric("deleted_volumes", "Volumes that can be undeleted.",
                    store.deleted_volumes_size());
  writer.add_metric("early_expiries_total",
                    "Snapshots and deleted volumes that a nearly full pool has erased.",
                    store.early_expiries().count());
  writer.begin_family("volume_snapshots", "Snapshots that include the volume.");
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    writer.add_sample(format_label("volume", volume.name()), volume.snapshot_count());
  }
}

void add_path_metrics(MetricWriter& writer, const ArrayView& view) {
  writer.begin_family("host_paths", "Live paths from the host to this controller.");
  for (const wire::HostConfig& host : view.config->hosts()) {
    writer.add_sample(format_label("host", host.name()),
                      count_host_paths(view, view.local_slot, host.id()));
  }
}

void add_pause_metrics(MetricWriter& writer, const MetricSources& sources) {
  uint64_t pause_us = 0;
  const telemetry::Timeline& timeline = sources.timeline;
  for (size_t age = 1; age <= std::min(timeline.size(), pause_sample_count); ++age) {
    pause_us = std::max(pause_us, timeline[timeline.size() - age].longest_pause_us);
  }
  writer.add_metric("array_longest_pause_seconds", "Longest pause of host I/O in the last minute.",
                    convert_us_to_seconds(pause_us));

  std::map<std::string_view, const wire::Event*> latest_events;
  for (const wire::Event& event : sources.events) {
    latest_events[event.kind()] = &event;
  }
  writer.begin_family("array_last_phase_seconds",
                      "Phases of the latest takeover, eviction and handover.");
  for (const auto& [kind, event] : latest_events) {
    for (const wire::Event::Phase& phase : event->phases()) {
      writer.add_sample(format_label("kind", kind) + format_label("phase", phase.name()),
                        convert_us_to_seconds(phase.duration_us()));
    }
  }
}

}  // namespace

std::string format_metrics(const MetricSources& sources) {
  const ArrayView& view = sources.view;
  const telemetry::IoStatistics& statistics = sources.statistics;
  MetricWriter writer(view.local_slot);
  add_array_metrics(writer, view);
  add_pool_metrics(writer, view);
  add_progress_metrics(writer, view);
  add_warning_metrics(writer, view);
  add_drive_metrics(writer, view);
  add_pause_metrics(writer, sources);
  add_controller_metrics(writer, view);
  add_wait_metrics(writer, view.wait_times);
  add_thread_metrics(writer, statistics.threads);
  add_io_metrics(writer, {.bucket_factor = 2, .counters_by_labels = {{"", &statistics.total}}});
  add_volume_metrics(writer, view);
  add_io_metrics(writer, make_scope("volume", view.config->volumes(), statistics.volumes));
  add_snapshot_metrics(writer, view);
  add_path_metrics(writer, view);
  add_io_metrics(writer, make_scope("host", view.config->hosts(), statistics.hosts));
  return writer.take_text();
}

}  // namespace dyad::api
