// dyad-host: a multipath NVMe/TCP load generator.
#include <CLI/CLI.hpp>
#include <csignal>

#include "common/base/log.h"
#include "common/base/process_setup.h"
#include "common/base/units.h"
#include "common/base/version.h"
#include "lab/history/history_reader.h"
#include "lab/load/array_attachment.h"
#include "lab/load/summary.h"

namespace dyad::load {
namespace {

constexpr int usage_exit_code = 2;

struct Arguments {
  LoadOptions load;
  std::string job_path;
  std::string array_location;
  std::vector<std::string> written_history_paths;
  std::optional<uint64_t> seed;
  std::optional<uint32_t> host_index;
  double load_scale = 1;
  bool is_json = false;
};

void add_duration_option(CLI::App& app, const std::string& name, Duration& value,
                         const std::string& description) {
  const auto parse = [name, &value](const std::string& text) {
    const auto parsed = parse_duration(text);
    if (!parsed.ok()) {
      throw CLI::ValidationError(name, std::string(get_message(parsed.status())));
    }
    value = *parsed;
  };
  app.add_option_function<std::string>(name, parse,
                                       fmt::format("{} (default {}ms)", description, value / 1ms));
}

void add_initiator_options(CLI::App& app, host::InitiatorOptions& options) {
  const auto parse_portals = [&options](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      const auto portal = parse_endpoint(text);
      if (!portal.ok()) {
        throw CLI::ValidationError("--portal", std::string(get_message(portal.status())));
      }
      options.portals.push_back(*portal);
    }
  };
  const std::map<std::string, host::PathPolicy> policies{
      {"sticky", host::PathPolicy::sticky},
      {"round-robin", host::PathPolicy::round_robin},
      {"all-paths", host::PathPolicy::all_paths}};
  app.add_option_function<std::vector<std::string>>("--portal", parse_portals,
                                                    "An NVMe/TCP address; repeatable")
      ->allow_extra_args(false);
  app.add_option("--subsystem-nqn", options.subsystem_nqn,
                 "The default is the profile's, or discovery");
  app.add_option("--host-nqn", options.host_nqn,
                 "The default is a temporary host that sees all volumes");
  app.add_option("--path-policy", options.path_policy, "Which paths carry I/O")
      ->transform(CLI::CheckedTransformer(policies));
  app.add_option("--io-queues", options.io_queue_count, "I/O connections per path")
      ->check(CLI::Range(1, 128));
  app.add_option("--queue-depth", options.queue_depth, "Commands per I/O connection")
      ->check(CLI::Range(1, 4096));
  app.add_flag("--header-digest", options.has_header_digest, "Use header digests");
  app.add_flag("--data-digest", options.has_data_digest, "Use data digests");
  // Callbacks run in the order of their definition, so the timer options below override this one.
  app.add_flag_callback(
      "--linux-defaults", [&options] { host::apply_linux_defaults(options); },
      "Use the timers and path handling of a Linux host without Dyad's settings");
  add_duration_option(app, "--io-timeout", options.io_timeout, "A slower command resets its path");
  add_duration_option(app, "--keep-alive-timeout", options.keep_alive_timeout,
                      "0s disables keep-alive");
  add_duration_option(app, "--reconnect-delay", options.reconnect_delay,
                      "Between attempts to connect");
}

void add_options(CLI::App& app, Arguments& arguments) {
  LoadOptions& load = arguments.load;
  app.add_option("JOB", arguments.job_path, "A fio job file")->required();
  app.add_option("--array", arguments.array_location,
                 "A lab directory or profile (default $DYAD_ARRAY)");
  app.add_option("--history", load.history_path, "Record every operation, for dyad check");
  app.add_option("--only-written", arguments.written_history_paths,
                 "Access only the sectors that this history wrote; repeatable")
      ->allow_extra_args(false);
  app.add_flag("--json", arguments.is_json, "Print the summary as JSON");
  app.add_option("--ready-file", load.ready_path, "Create this file when I/O begins");
  app.add_option("--seed", arguments.seed, "Replaces every job's randseed");
  app.add_option("--host-index", arguments.host_index, "Distinguishes hosts that share a seed");
  app.add_option("--load-scale", arguments.load_scale,
                 "Multiplies each job's rate_iops, or its iodepth if it has no rate")
      ->check(CLI::Range(0.001, 1.0));
  app.add_flag("--exclusive", load.verification.is_exclusive, "No other host writes these volumes");
  app.add_flag("--allow-foreign-data", load.verification.allow_foreign_data,
               "Accept initial data from other programs");
  add_duration_option(app, "--connect-timeout", load.connect_timeout, "Limit for the first path");
  add_duration_option(app, "--drain-timeout", load.drain_timeout,
                      "Limit for I/O outstanding at the end");
  add_initiator_options(app, load.initiator);
  app.set_version_flag("--version", std::string(get_firmware_version()));
}

void warn_about_overridden_mix(const JobSpec& job) {
  const uint64_t total_rate = job.rates[read_direction] + job.rates[write_direction];
  if (job.is_mixed() && total_rate > 0 && job.read_percent != JobSpec().read_percent &&
      job.read_percent != (100 * job.rates[read_direction] + total_rate / 2) / total_rate) {
    log_warning(
        "job {}: rate_iops overrides rwmixread={}, as in fio: each clone issues {} reads and {} "
        "writes per second",
        job.name, job.read_percent, job.rates[read_direction], job.rates[write_direction]);
  }
}

// Returns whether the run was free of host errors and verification failures.
StatusOr<bool> run_host(Arguments& arguments) {
  LoadOptions& options = arguments.load;
  if (options.initiator.io_timeout < 1ms) {
    return make_input_error("--io-timeout must be at least 1ms");
  }
  ASSIGN_OR_RETURN(const std::string job_text, read_file(arguments.job_path, mib));
  ASSIGN_OR_RETURN(options.jobs, parse_job_file(job_text, arguments.job_path));
  if (!arguments.written_history_paths.empty()) {
    ASSIGN_OR_RETURN(const auto files,
                     history::HistoryFiles::open(arguments.written_history_paths));
    ASSIGN_OR_RETURN(options.written_volumes, history::collect_written_ranges(files.get_sources()));
  }
  retain_freed_memory();
  ASSIGN_OR_RETURN(const FileDescriptor signals, open_signal_descriptor({SIGINT, SIGTERM}));
  ASSIGN_OR_RETURN(const auto loop, create_event_loop());
  raise_descriptor_limit();

  const uint64_t random_seed = loop->generate_id() >> 32;
  for (JobSpec& job : options.jobs) {
    job.seed = arguments.seed.value_or(job.seed.value_or(random_seed));
    warn_about_overridden_mix(job);
    job.scale_load(arguments.load_scale);
  }
  options.signal_descriptor = signals.get();
  options.host_seed = arguments.host_index.value_or(0);
  options.initiator.host_index = arguments.host_index.value_or(random_seed);

  ArrayAttachment attachment;
  if (options.initiator.portals.empty() || !arguments.array_location.empty()) {
    RETURN_IF_ERROR(attachment.complete_options(arguments.array_location, options));
  } else if (options.initiator.host_nqn.empty()) {
    options.initiator.host_nqn =
        fmt::format("nqn.2025-01.example.dyad:host-{}", options.initiator.host_index);
  }
  ASSIGN_OR_RETURN(const LoadResult result, run_load(*loop, options));
  fmt::print("{}", format_summary(result, *options.jobs[0].seed, arguments.is_json));
  return result.totals.host_error_count == 0 && result.totals.verification_failure_count == 0;
}

}  // namespace
}  // namespace dyad::load

int main(int argc, char** argv) {
  CLI::App app("Runs a fio job file over NVMe/TCP, and verifies every read.", "dyad-host");
  dyad::load::Arguments arguments;
  add_options(app, arguments);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : dyad::load::usage_exit_code;
  }
  const auto is_clean = run_host(arguments);
  if (!is_clean.ok()) {
    fmt::print(stderr, "dyad-host: {}\n", dyad::get_message(is_clean.status()));
    return dyad::load::usage_exit_code;
  }
  return *is_clean ? EXIT_SUCCESS : EXIT_FAILURE;
}
