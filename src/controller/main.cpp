// dyad-controller: the firmware, on real threads, sockets and files.
#include <sys/signalfd.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <future>

#include "common/base/crash_policy.h"
#include "common/base/descriptor_limit.h"
#include "common/base/log.h"
#include "common/base/log_relay.h"
#include "common/base/pressure_meter.h"
#include "common/base/process_setup.h"
#include "common/base/version.h"
#include "common/boot/boot_policy.h"
#include "common/boot/exit_codes.h"
#include "common/boot/supervisor_link.h"
#include "common/config/array_config.h"
#include "common/config/feature_use.h"
#include "common/config/node_config.h"
#include "common/config/secret_watcher.h"
#include "common/firmware/local_platform.h"
#include "common/format/features.h"
#include "common/image/image.h"
#include "common/io/exit_guard.h"
#include "common/io/mapped_cache_medium.h"
#include "controller/control_plane/shutdown.h"
#include "controller/controller.h"
#include "controller/listen_retrier.h"
#include "controller/management/api/server.h"
#include "controller/management/api/warnings.h"
#include "controller/management/telemetry/monitor.h"
#include "controller/management/upgrade/agent.h"
#include "controller/management/upgrade/services.h"
#include "controller/observer_pair.h"
#include "controller/portal_takeover/portal_takeover.h"
#include "controller/volume_failure_log.h"

namespace dyad {
namespace {

// The cache file recovers from a kill at any instant, so nothing needs to be unwound.
[[noreturn]] void exit_process(const Status& cause, int success_exit_code = EXIT_SUCCESS) {
  if (cause.ok()) {
    ::_exit(success_exit_code);
  }
  if (absl::IsAborted(cause)) {
    log_warning("restarting: {}", get_message(cause));
    reset_urgent_connections();
    ::_exit(restart_exit_code);
  }
  log_error("{}", get_message(cause));
  ::_exit(EXIT_FAILURE);
}

// A supervisor answers error exits with the fallback image, which may have been rolled back or may
// lack the check that failed. An image that has booted on this machine before fails for an external
// cause, so this waits, and converts `error` to a request for another boot of the same image.
Status convert_to_boot_retry(const Status& error,
                             const std::optional<wire::BootState>& boot_state) {
  // Every release's supervisor counts repeated restarts within 1 s of the boot as a failure.
  constexpr Duration retry_delay = 1200ms;
  if (!boot_state || supervisor::BootPolicy(*boot_state).is_new_image()) {
    return error;
  }
  log_error("{}", get_message(error));
  std::this_thread::sleep_for(retry_delay);
  return absl::AbortedError("retrying the boot");
}

// Whether this image cannot decode the array's state or its cache. Another image may be able to.
bool is_decoding_error(const Status& error) {
  return absl::IsInvalidArgument(error) || absl::IsDataLoss(error);
}

ControllerOptions make_options(const ControllerConfig& config) {
  return {.slot = config.slot,
          .enclosure_endpoint = config.enclosure,
          .failure_timeout = config.failure_timeout,
          .tuning = {.solo_write_through = config.solo_write_through,
                     .resync_newest_first = config.resync_newest_first,
                     .destage_threshold_percent = config.destage_threshold_percent,
                     .balance_threshold_percent = config.balance_threshold_percent,
                     .map_cache_bytes = config.map_cache_size},
          .is_machine_congested =
              [meter = PressureMeter({"cpu", "io", "memory"})]() mutable {
                constexpr double congested_percent = 30;
                return meter.read_percentage().value_or(0) >= congested_percent;
              },
          .get_unix_time =
              [] {
                return std::chrono::floor<std::chrono::seconds>(
                    std::chrono::system_clock::now().time_since_epoch());
              }};
}

// An array with a small cache keeps its memory small instead.
void prefault_loops(const EventLoopGroup& loops, uint32_t loop_count, uint64_t cache_bytes) {
  const size_t heap_bytes = std::min<size_t>(cache_bytes / 64 / loop_count, 32 * mib);
  for (size_t index = 0; index < loop_count && heap_bytes >= 8 * mib; ++index) {
    EventLoop& loop = loops.get_loop(index);
    loop.post([&loop, heap_bytes] { loop.prefault_memory(heap_bytes); });
  }
}

// The partner takes over when these connections end.
UrgentPorts list_link_ports(const ControllerConfig& config, const wire::ArrayConfig& array) {
  return {config.enclosure.port,
          parse_endpoint(get_slot_config(array, config.slot).mirror_port().listen_address())->port,
          parse_endpoint(
              get_slot_config(array, get_partner(config.slot)).mirror_port().advertised_address())
              ->port};
}

// The CPU time of a controller that polls says little about its load without this figure.
void report_idle_polling(const FileDescriptor& signals, EventLoopGroup& loops,
                         uint32_t loop_count) {
  if (signalfd_siginfo signal{}; ::read(signals.get(), &signal, sizeof(signal)) <= 0) {
    return;
  }
  Duration total{};
  for (size_t index = 0; index < loop_count; ++index) {
    total += loops.get_loop(index).get_spin_time();
  }
  log_info("idle_polling_seconds={:.6f}", to_milliseconds(total) / 1000);
}

// Leaves a cache that survives a reboot, unless the cache is invalid.
Status close_cache(CacheFile& cache_file, MappedCacheMedium& medium) {
  if (!cache_file.get_header().is_valid()) {
    return medium.get_storage().quarantine_cache();
  }
  RETURN_IF_ERROR(cache_file.sync());
  return medium.save_cache();
}

// The same for a boot that has not begun to use the cache that an earlier one left.
Status close_unused_cache(std::unique_ptr<MappedCacheMedium> medium, Reactor& reactor,
                          const ControllerConfig& config) {
  medium.reset();  // It may be moving the cache.
  ASSIGN_OR_RETURN(
      medium, create_mapped_cache_medium(reactor, config.cache_file, config.cache_battery_backed));
  const StatusOr<MutableBytes> memory = medium->open();
  StatusOr<CacheFile> file = memory.ok() ? CacheFile::open(*medium, *memory) : memory.status();
  // No boot could use such a cache, and a sync would hide the loss of pages.
  return !file.ok() || file->may_have_lost_pages() ? Status() : close_cache(*file, *medium);
}

// Writing a cache to a disk can take minutes. Without reports, the supervisor's watchdog would
// kill the controller and boot it again, which cancels a shutdown and fails an image on trial.
Status run_with_progress(const std::function<Status()>& operation,
                         upgrade::LocalPlatform& platform) {
  constexpr Duration report_interval = 100ms;
  std::future<Status> result = std::async(std::launch::async, operation);
  do {
    platform.report_progress(/*is_serving=*/false);
  } while (result.wait_for(report_interval) != std::future_status::ready);
  return result.get();
}

// The cache moves only at a boot. But whether a reboot is trusted to keep it changes at once.
void apply_format_level(const ControlPlane& control_plane, const Controller& controller,
                        MappedCacheMedium& medium) {
  const std::shared_ptr<const wire::ArrayConfig> config = control_plane.get_view().config;
  const uint32_t level = config->format_level();
  medium.set_encryption(config->access().saved_cache_private_key(),
                        has_feature(get_usable_format_level(*config), Feature::encrypted_cache));
  if (medium.set_live_cache_enabled(has_feature(level, Feature::saved_cache))) {
    if (const std::optional<CacheFile> file = controller.get_cache_file()) {
      file->get_header().set_retention_id(medium.get_retention_id());
    }
  }
}

// Returns only if the controller cannot start.
Status run_controller(const std::string& config_path,
                      const std::optional<wire::BootState>& boot_state) {
  supervisor::close_bundled_libraries();
  apply_crash_policy();
  RETURN_IF_ERROR(start_log_relay());
  ASSIGN_OR_RETURN(const ControllerConfig config, load_controller_config(config_path));
  ControllerOptions options = make_options(config);
  ASSIGN_OR_RETURN(options.secret, load_array_secret(config.secret_file));
  ASSIGN_OR_RETURN(const FileDescriptor signals, open_signal_descriptor({SIGTERM, SIGINT}));
  ASSIGN_OR_RETURN(const FileDescriptor report_signals, open_signal_descriptor({SIGUSR1}));
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  retain_freed_memory();
  RETURN_IF_ERROR(start_exit_guard());
  const std::jthread secret_watcher = watch_array_secret(config.secret_file, options.secret);

  VolumeFailureLog failure_log(config.cache_file + ".failures",
                               boot_state.value_or(wire::BootState()).primary().id());
  options.quarantined_volume_ids = failure_log.get_failing_volume_ids();

  ASSIGN_OR_RETURN(const auto control_loop, create_event_loop(config.io_backend));
  ASSIGN_OR_RETURN(
      const auto io_loops,
      EventLoopGroup::create("io", config.cores, config.io_backend, config.poll_duration));
  ASSIGN_OR_RETURN(auto medium, create_mapped_cache_medium(*control_loop, config.cache_file,
                                                           config.cache_battery_backed));
  int exit_code = EXIT_SUCCESS;
  // An orderly stop closes the cache.
  const auto stop_orderly = [&](std::string_view cause, int code) {
    log_info("stopping on {}", cause);
    exit_code = code;
    control_loop->stop();
  };
  medium->on_displaced = [&] { stop_orderly("the loss of the cache's path", restart_exit_code); };
  std::unique_ptr<Controller> controller;
  const auto restart_controller = [] { exit_process(absl::AbortedError("booting another image")); };
  ASSIGN_OR_RETURN(
      const auto platform,
      upgrade::LocalPlatform::open(*control_loop, {.firmware_directory = config.firmware_directory,
                                                   .trusted_key_paths = config.trusted_key_files,
                                                   .on_restart = restart_controller}));
  const auto retry_boot = [&](const Status& error) {
    exit_process(
        run_with_progress([&] { return convert_to_boot_retry(error, boot_state); }, *platform));
  };
  ListenRetrier listen_retrier(*control_loop);
  upgrade::Agent agent(listen_retrier, *platform,
                       {.secret = options.secret,
                        .enclosure_endpoint = config.enclosure,
                        .get_busy_time = [&] { return io_loops->get_busy_time(); }});
  const auto monitor = telemetry::Monitor::create(
      {.slot = config.slot,
       .firmware_version = agent.get_firmware_report().version(),
       .event_file_path = config.cache_file + ".events",
       .control_reactor = control_loop.get(),
       .io_reactors = io_loops->get_reactors(),
       .read_thread_statistics =
           [&] {
             return telemetry::ThreadStatistics{io_loops->list_busy_times(),
                                                controller->get_connection_move_count()};
           },
       .list_listen_errors = [&] { return listen_retrier.list_errors(); },
       .find_warnings = api::find_warnings});
  std::unique_ptr<api::Server> api_server;
  std::optional<ListenRetrier::Retry> api_server_start;
  Status boot_failure;
  std::optional<ShutdownSequencer> shutdown_sequencer;
  PortalTakeover portal_takeover(
      *control_loop, config.enclosure,
      [&](const auto& addresses) { controller->set_adopted_addresses(addresses); },
      [](const ArrayView& view) {
        return upgrade::find_service_directive(view, upgrade::get_portals(view, view.local_slot));
      });
  listen_retrier.on_connection =
      std::bind_front(&PortalTakeover::record_connection, &portal_takeover);
  ObserverPair failover_observers(*monitor, portal_takeover);

  options.control_reactor = &listen_retrier;
  options.io_reactors = io_loops->get_reactors();
  options.list_demand_times = [&] { return io_loops->list_demand_times(); };
  options.cache_medium = medium.get();
  options.has_battery = config.cache_battery_backed;
  options.failover_observer = &failover_observers;
  options.wrap_volumes = [&](VolumeService* volumes) { return monitor->wrap_volumes(volumes); };
  options.can_accept_connection = has_spare_descriptors;
  options.get_firmware_report = [&] { return agent.get_firmware_report(); };
  options.on_progress = [&] { platform->report_progress(controller->is_serving()); };
  options.on_configured = [&](ControlPlane& control_plane) {
    if (const Status status = check_slot_addresses(*control_plane.get_view().config, config.slot);
        !status.ok()) {
      retry_boot(status);
    }
    apply_format_level(control_plane, *controller, *medium);
    control_plane.add_observer([&] { apply_format_level(control_plane, *controller, *medium); });
    prefault_loops(*io_loops, config.cores, control_plane.get_view().config->cache_bytes());
    set_urgent_ports(list_link_ports(config, *control_plane.get_view().config));
    agent.attach_control_plane(control_plane);
    monitor->attach_control_plane(control_plane);
    portal_takeover.attach_control_plane(control_plane);
    api_server_start.emplace(listen_retrier, [&]() -> Status {
      ASSIGN_OR_RETURN(api_server,
                       api::Server::start(*control_loop, control_plane, &agent, monitor.get()));
      return {};
    });
    shutdown_sequencer.emplace(*control_loop, control_plane,
                               [&] { stop_orderly("a shutdown command", shutdown_exit_code); });
  };
  options.on_exit = [&](const Status& cause) {
    // If a hung core is why this controller was fenced, this blocks until the watchdog kills the
    // process, which counts against the image.
    io_loops->stop();
    // The next boot must not open a file that another program may still be writing.
    if (const auto file = controller->get_cache_file(); file && !file->get_header().is_valid()) {
      medium->get_storage().quarantine_cache().IgnoreError();
    }
    if (absl::IsAborted(cause) || controller->get_cache_file()) {
      exit_process(cause);
    }
    // The next boots will probably fail too, so none may be running when the service stops.
    boot_failure = cause;
    control_loop->stop();
  };

  controller = std::make_unique<Controller>(std::move(options));
  const auto signal_watch =
      control_loop->watch_readable(signals.get(), [&] { stop_orderly("a signal", EXIT_SUCCESS); });
  const auto report_watch = control_loop->watch_readable(
      report_signals.get(), [&] { report_idle_polling(report_signals, *io_loops, config.cores); });
  for (Reactor* reactor : io_loops->get_reactors()) {
    reactor->post([&] { failure_log.watch_current_thread(); });
  }
  io_loops->start(config.first_cpu);
  raise_thread_priority();
  control_loop->run();

  io_loops->stop();
  // Freeing a large cache's index can exceed the watchdog's timeout for a serving controller.
  platform->report_progress(/*is_serving=*/false);
  api_server.reset();
  std::optional<CacheFile> cache_file = controller->get_cache_file();
  controller.reset();  // The partner takes over while the cache is synced.
  const Status close_status = run_with_progress(
      [&] {
        return cache_file ? close_cache(*cache_file, *medium)
                          : close_unused_cache(std::move(medium), *control_loop, config);
      },
      *platform);
  if (exit_code == shutdown_exit_code && !close_status.ok()) {
    // Any other exit code leads to a boot, which cancels the shutdown.
    log_warning("the cache is not saved, but it is destaged: {}", get_message(close_status));
    exit_process({}, exit_code);
  }
  const Status cause = boot_failure.ok() ? close_status : boot_failure;
  if (!cause.ok() && !is_decoding_error(cause)) {
    retry_boot(cause);
  }
  exit_process(cause, exit_code);
}

}  // namespace
}  // namespace dyad

int main(int argc, char** argv) {
  CLI::App app("Runs one controller of a Dyad array. dyad-supervisor normally starts it.",
               "dyad-controller");
  std::string config_path;
  app.add_option("--config", config_path, "The controller's TOML configuration file")
      ->type_name("FILE");
  bool should_describe = false;
  app.add_flag("--describe", should_describe, "Print this build's manifest, and exit");
  app.set_version_flag("--version", std::string(dyad::get_firmware_version()));
  app.require_option(1);
  CLI11_PARSE(app, argc, argv);

  if (should_describe) {
    fmt::print("{}", dyad::image::describe_build(std::getenv(dyad::bundle_variable) != nullptr));
    return EXIT_SUCCESS;
  }
  const auto boot_state = dyad::supervisor::peek_boot_state();
  dyad::exit_process(
      dyad::convert_to_boot_retry(dyad::run_controller(config_path, boot_state), boot_state));
}
