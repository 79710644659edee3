#include "lab/scenario/runner.h"

#include <unistd.h>

#include "common/base/cpu_affinity.h"
#include "common/base/fast_random.h"
#include "common/base/file.h"
#include "common/base/file_tree.h"
#include "common/base/units.h"
#include "common/format/features.h"
#include "common/format/volume_layout.h"
#include "common/image/image.h"
#include "enclosure/server/write_audit_file.h"
#include "lab/array/cpu_plan.h"
#include "lab/array/failure_monitor.h"
#include "lab/array/lab.h"
#include "lab/scenario/free_space.h"

namespace dyad::scenario {
namespace {

constexpr const char* memory_directory = "/dev/shm";

// Returns the least space that the cache and drive files need.
uint64_t estimate_required_bytes(const Scenario& scenario) {
  const lab::ArrayOptions& options = scenario.array;
  // Two cache files with their reserves, and the preallocated part of the journal pool.
  const uint64_t fixed_bytes = 4 * options.cache_bytes + 128 * mib;
  const uint64_t prefilled_bytes =
      scenario.load.has_prefill ? options.volume_count * options.volume_bytes : 0;
  // The store writes out of place.
  const uint64_t copy_count = has_feature(options.max_format_level, Feature::store)
                                  ? 1 + scenario.load.overwrite_pass_count
                                  : 1;
  return fixed_bytes + std::min(copy_count * prefilled_bytes, drive_count * options.drive_bytes);
}

// Puts the cache and drive files in memory unless the scenario names a directory or they do not
// fit.
StatusOr<lab::ArrayOptions> choose_array_options(const Scenario& scenario, Report& report) {
  lab::ArrayOptions options = scenario.array;
  std::ranges::copy(list_host_nqns(scenario.load), std::back_inserter(options.host_nqns));
  const uint64_t required_bytes = estimate_required_bytes(scenario);

  if (options.cache_directory.empty() && options.drive_directory.empty()) {
    if (get_free_bytes(memory_directory) >= required_bytes) {
      options.cache_directory = options.drive_directory = memory_directory;
    } else {
      report.notes.push_back(fmt::format(
          "{} has less than {} free, so the run directory held the cache and drive files",
          memory_directory, format_size(required_bytes)));
    }
  } else if (options.cache_directory == options.drive_directory) {
    ASSIGN_OR_RETURN(const std::string directory, create_directories(options.cache_directory));
    if (const uint64_t free_bytes = get_free_bytes(directory); free_bytes < required_bytes) {
      return make_error(StatusCode::kResourceExhausted,
                        "the run needs {} in {}, which has {} free; 'mount -o remount,size=90%' "
                        "enlarges a tmpfs",
                        format_size(required_bytes), directory, format_size(free_bytes));
    }
  }
  return options;
}

void add_failure(const Status& status, Report& report) {
  if (!status.ok()) {
    report.failures.emplace_back(get_message(status));
  }
}

Status check_data(const HistoryPaths& histories, const RunOptions& run_options, Report& report) {
  ASSIGN_OR_RETURN(const auto files, open_histories(histories.list_all()));
  const uint64_t memory_bytes = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  const history::CheckOptions options{
      .thread_count = count_allowed_cpus(),
      .memory_limit_bytes = run_options.check_memory_bytes.value_or(memory_bytes / 4)};
  ASSIGN_OR_RETURN(history::CheckResult check,
                   history::check_histories(files.get_sources(), options));
  if (const auto& earlier = report.history_check) {
    std::ranges::transform(check.violation_counts, earlier->violation_counts,
                           check.violation_counts.begin(), std::plus());
    check.operation_count += earlier->operation_count;
    check.read_count += earlier->read_count;
    check.write_count += earlier->write_count;
    check.retried_count += earlier->retried_count;
  }
  report.history_check = std::move(check);
  for (const history::Violation& violation : report.history_check->violations) {
    report.failures.push_back(to_string(violation));
  }
  for (const std::string& name : report.history_check->unfinished_histories) {
    report.failures.push_back(fmt::format("history {} is unfinished", name));
  }
  return {};
}

Status check_pauses(const Recording& recording, const RunOptions& options, Report& report) {
  ASSIGN_OR_RETURN(const auto files, open_histories(recording.histories.load));
  ASSIGN_OR_RETURN(const auto auxiliary_files, open_histories(recording.histories.auxiliary));
  ASSIGN_OR_RETURN(auto results, analyze_events(recording.timeline, files.get_sources(),
                                                auxiliary_files.get_sources()));
  for (EventResult& result : results) {
    if (options.checks_pause_limits && result.late_count > 0) {
      report.failures.push_back(fmt::format(
          "{} operations exceeded the pause limit in event '{}'; the longest waited {:.0f} ms",
          result.late_count, result.event.name, to_milliseconds(result.waits.get_maximum())));
    }
    EventResult& added = report.events.emplace_back(std::move(result));
    added.offset = added.event.begin_time - report.events.front().event.begin_time;
  }
  if (options.time_series_path.empty()) {
    return {};
  }
  const TimePoint origin = report.events.empty() ? TimePoint() : report.events[0].event.begin_time;
  ASSIGN_OR_RETURN(const auto rows,
                   format_time_series(recording.timeline, files.get_sources(), origin));
  report.time_series += rows;
  return write_file(options.time_series_path, std::string(time_series_header) + report.time_series);
}

Status check_write_audit(const lab::ArrayLayout& layout, Report& report) {
  const uint64_t earlier_count = std::exchange(report.audit_record_count, {}).value_or(0);
  ASSIGN_OR_RETURN(const uint64_t record_count,
                   enclosure::check_write_audit_file(layout.get_path(lab::write_audit_file_name)));
  report.audit_record_count = earlier_count + record_count;
  return {};
}

Status stop_array(const lab::LabArray& array, bool keeps_files) {
  RETURN_IF_ERROR(lab::kill_arrays({&array, 1}));
  if (keeps_files) {
    return {};
  }
  const lab::ArrayLayout& layout = array.get_layout();
  layout.remove_caches();
  RETURN_IF_ERROR(remove_tree(layout.get_path(layout.cache_directory)));
  RETURN_IF_ERROR(remove_tree(layout.get_path(layout.drive_directory)));
  return lab::release_port_block(layout.ports, layout.directory);
}

// The lab reports an image that is missing or invalid, and verifies the signature.
Status check_substitute_firmware(const std::string& image_path, const RunOptions& options,
                                 Report& report) {
  const std::string contents = read_file(image_path, image::max_image_bytes).value_or("");
  const auto image = image::parse_image(contents);
  if (!image.ok() || !image->manifest.substitute()) {
    return {};
  }
  const std::string note =
      fmt::format("firmware {} is not a release: it is the current source under a lower version",
                  image->manifest.version());
  if (!options.allows_substitute_firmware) {
    return make_input_error(
        "{}; copy previous.img from a build with git history, or omit the upgrade and rollback "
        "events",
        note);
  }
  report.notes.push_back(note);
  return {};
}

// Adds the results of one array to `report`.
Status run_array(const Scenario& scenario, const RunOptions& options,
                 const PlayerOptions& player_options, Recording& recording, Report& report) {
  lab::LabSpec spec{.directory = player_options.output_directory + "/array",
                    .lifetime = lab::ProcessLifetime::tied_to_caller};
  ASSIGN_OR_RETURN(spec.options, choose_array_options(scenario, report));
  player_options.report_progress("starting the array in " + spec.directory);
  ASSIGN_OR_RETURN(const std::vector<lab::LabArray> arrays, lab::start_lab(spec));
  const lab::ArrayLayout& layout = arrays.front().get_layout();
  RETURN_IF_ERROR(bind_to_cpus(lab::CpuPlan(layout).get_service_cpus()));

  lab::FailureMonitor monitor(layout);
  Status status = play_scenario(scenario, arrays.front(), player_options, recording);
  std::ranges::copy(
      monitor.read_new_failures(),
      std::back_inserter(scenario.allows_firmware_failures ? report.notes : report.failures));
  add_failure(status, report);
  if (!status.ok()) {
    recording.next_cycle_index.reset();
  }
  add_failure(stop_array(arrays.front(), options.keeps_files && !recording.next_cycle_index),
              report);
  if (absl::IsCancelled(status)) {
    return status;
  }

  RETURN_IF_ERROR(bind_to_cpus(layout.cpus));
  player_options.report_progress("checking the histories");
  if (const auto& samples = recording.timeline.samples; !samples.empty()) {
    report.takeover_count +=
        samples.back().status.takeover_count - samples.front().status.takeover_count;
  }
  report.cpu_pressure_percent =
      std::max(report.cpu_pressure_percent, recording.cpu_pressure_percent);
  if (recording.proxy_load && recording.proxy_load->get_busy_percent() >=
                                  report.proxy_load.value_or(ThreadLoad()).get_busy_percent()) {
    report.proxy_load = recording.proxy_load;
  }
  add_failure(check_data(recording.histories, options, report), report);
  add_failure(check_write_audit(layout, report), report);
  add_failure(check_pauses(recording, options, report), report);
  return {};
}

// Plays the scenario on as many arrays as its cycles need.
Status run_in_directory(const Scenario& scenario, const RunOptions& options,
                        PlayerOptions player_options, Report& report) {
  RETURN_IF_ERROR(check_substitute_firmware(scenario.array.firmware_path, options, report));
  if (!options.checks_pause_limits) {
    report.notes.emplace_back("the pause limits were not checked");
  }
  const std::string directory = player_options.output_directory;
  for (;; ++report.array_count) {
    Recording recording;
    RETURN_IF_ERROR(run_array(scenario, options, player_options, recording, report));
    if (!recording.next_cycle_index) {
      return {};
    }
    player_options.report_progress("the drives' file system was nearly full: renewing the array");
    player_options.first_cycle_index = *recording.next_cycle_index;
    player_options.seed = mix_bits(player_options.seed);
    ASSIGN_OR_RETURN(
        player_options.output_directory,
        create_directories(fmt::format("{}/renewal-{}", directory, report.array_count)));
  }
}

}  // namespace

StatusOr<Report> run_scenario(const Scenario& scenario, const RunOptions& options,
                              ProgressSink report_progress) {
  if (!options.time_series_path.empty()) {
    RETURN_IF_ERROR(write_file(options.time_series_path, ""));  // Fail before a long run.
  }
  ASSIGN_OR_RETURN(const std::string directory, create_unique_directory(options.parent_directory));
  Report report{.description = scenario.description, .seed = options.seed};
  const Status status = run_in_directory(
      scenario, options,
      {.output_directory = directory, .seed = options.seed, .report_progress = report_progress},
      report);
  const bool has_failed =
      status.ok() ? !report.has_passed()
                  : !absl::IsCancelled(status) && path_exists(directory + "/array/a.log");
  if (options.keeps_files || has_failed) {
    report.kept_directory = directory;
  } else {
    add_failure(remove_tree(directory), report);
  }
  RETURN_IF_ERROR(status);
  return report;
}

}  // namespace dyad::scenario
