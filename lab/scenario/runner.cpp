#include "lab/scenario/runner.h"

#include <sys/statvfs.h>
#include <unistd.h>

#include "common/base/cpu_affinity.h"
#include "common/base/file.h"
#include "common/base/file_tree.h"
#include "common/base/units.h"
#include "common/image/image.h"
#include "enclosure/server/write_audit_file.h"
#include "lab/array/cpu_plan.h"
#include "lab/array/failure_monitor.h"
#include "lab/array/lab.h"
#include "lab/history/history_reader.h"

namespace dyad::scenario {
namespace {

constexpr const char* memory_directory = "/dev/shm";

uint64_t get_free_bytes(const std::string& directory) {
  struct statvfs usage{};
  return ::statvfs(directory.c_str(), &usage) == 0 ? usage.f_bavail * usage.f_frsize : 0;
}

// Puts the cache and drive files in memory unless the scenario names a directory or they do not
// fit.
StatusOr<lab::ArrayOptions> choose_array_options(const Scenario& scenario, Report& report) {
  lab::ArrayOptions options = scenario.array;
  std::ranges::copy(list_host_nqns(scenario.load), std::back_inserter(options.host_nqns));
  // Two cache files with their reserves, and the preallocated part of the journal pool.
  const uint64_t required_bytes =
      4 * options.cache_bytes + 128 * mib +
      (scenario.load.has_prefill ? options.volume_count * options.volume_bytes : 0);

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

// A host that could not start has no history. The step that started it has failed already.
StatusOr<history::HistoryFiles> open_histories(std::vector<std::string> paths) {
  std::erase_if(paths, [](const std::string& path) { return !path_exists(path); });
  return history::HistoryFiles::open(paths);
}

Status check_data(const HistoryPaths& histories, const RunOptions& run_options, Report& report) {
  std::vector<std::string> paths = histories.load;
  std::ranges::copy(histories.auxiliary, std::back_inserter(paths));
  ASSIGN_OR_RETURN(const auto files, open_histories(std::move(paths)));
  const uint64_t memory_bytes = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  const history::CheckOptions options{
      .thread_count = count_allowed_cpus(),
      .memory_limit_bytes = run_options.check_memory_bytes.value_or(memory_bytes / 4)};
  ASSIGN_OR_RETURN(report.history_check, history::check_histories(files.get_sources(), options));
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
  ASSIGN_OR_RETURN(report.events, analyze_events(recording.timeline, files.get_sources()));
  if (!options.checks_pause_limits) {
    report.notes.emplace_back("the pause limits were not checked");
  }
  for (const EventResult& result : report.events) {
    if (options.checks_pause_limits && result.late_count > 0) {
      report.failures.push_back(fmt::format(
          "{} operations exceeded the pause limit in event '{}'; the longest waited {:.0f} ms",
          result.late_count, result.event.name, to_milliseconds(result.waits.get_maximum())));
    }
  }
  if (options.time_series_path.empty()) {
    return {};
  }
  ASSIGN_OR_RETURN(const auto text, format_time_series(recording.timeline, files.get_sources()));
  return write_file(options.time_series_path, text);
}

Status check_write_audit(const lab::ArrayLayout& layout, Report& report) {
  ASSIGN_OR_RETURN(report.audit_record_count,
                   enclosure::check_write_audit_file(layout.get_path(lab::write_audit_file_name)));
  return {};
}

Status stop_array(const lab::LabArray& array, bool keeps_files) {
  RETURN_IF_ERROR(lab::kill_arrays({&array, 1}));
  if (keeps_files) {
    return {};
  }
  const lab::ArrayLayout& layout = array.get_layout();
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

Status run_in_directory(const Scenario& scenario, const RunOptions& options,
                        const PlayerOptions& player_options, Report& report) {
  RETURN_IF_ERROR(check_substitute_firmware(scenario.array.firmware_path, options, report));
  lab::LabSpec spec{.directory = player_options.output_directory + "/array",
                    .lifetime = lab::ProcessLifetime::tied_to_caller};
  ASSIGN_OR_RETURN(spec.options, choose_array_options(scenario, report));
  player_options.report_progress("starting the array in " + spec.directory);
  ASSIGN_OR_RETURN(const std::vector<lab::LabArray> arrays, lab::start_lab(spec));
  const lab::ArrayLayout& layout = arrays.front().get_layout();
  RETURN_IF_ERROR(bind_to_cpus(lab::CpuPlan(layout).get_service_cpus()));

  lab::FailureMonitor monitor(layout);
  Recording recording;
  Status status = play_scenario(scenario, arrays.front(), player_options, recording);
  std::ranges::copy(
      monitor.read_new_failures(),
      std::back_inserter(scenario.allows_firmware_failures ? report.notes : report.failures));
  add_failure(status, report);
  add_failure(stop_array(arrays.front(), options.keeps_files), report);
  if (absl::IsCancelled(status)) {
    return status;
  }

  RETURN_IF_ERROR(bind_to_cpus(layout.cpus));
  player_options.report_progress("checking the histories");
  if (const auto& samples = recording.timeline.samples; !samples.empty()) {
    report.takeover_count =
        samples.back().status.takeover_count - samples.front().status.takeover_count;
  }
  report.cpu_pressure_percent = recording.cpu_pressure_percent;
  report.proxy_load = recording.proxy_load;
  add_failure(check_data(recording.histories, options, report), report);
  add_failure(check_write_audit(layout, report), report);
  add_failure(check_pauses(recording, options, report), report);
  return {};
}

}  // namespace

StatusOr<Report> run_scenario(const Scenario& scenario, const RunOptions& options,
                              ProgressSink report_progress) {
  if (!options.time_series_path.empty()) {
    RETURN_IF_ERROR(write_file(options.time_series_path, ""));  // Fail before a long run.
  }
  ASSIGN_OR_RETURN(const std::string directory, create_unique_directory(options.parent_directory));
  Report report{.description = scenario.description, .seed = options.seed};
  const Status status =
      run_in_directory(scenario, options, {directory, options.seed, report_progress}, report);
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
