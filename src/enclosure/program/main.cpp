#include <poll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "admin/drive_repair/old_files.h"
#include "common/base/crash_policy.h"
#include "common/base/log.h"
#include "common/base/log_relay.h"
#include "common/base/polling.h"
#include "common/base/process_setup.h"
#include "common/base/version.h"
#include "common/boot/supervisor_link.h"
#include "common/config/node_config.h"
#include "common/config/secret_watcher.h"
#include "common/firmware/progress_reporter.h"
#include "common/io/event_loop.h"
#include "common/io/tcp_socket.h"
#include "enclosure/server/drive_directory.h"
#include "enclosure/server/server.h"
#include "enclosure/server/write_audit_file.h"
#include "enclosure/upgrade/firmware_server.h"
#include "supervisor/service_runner.h"

namespace dyad::enclosure {
namespace {

MediaSpec get_media_spec(const EnclosureConfig& config) {
  return {.directory = config.drive_directory,
          .drive_bytes = config.drive_size,
          .devices = config.drive_devices};
}

Status run_media_command(const std::string& config_path, Status (*command)(const MediaSpec&)) {
  std::signal(SIGXFSZ, SIG_IGN);
  ASSIGN_OR_RETURN(const EnclosureConfig config, load_enclosure_config(config_path));
  return command(get_media_spec(config));
}

// With the epoll backend, the drives do not use io_uring either.
std::vector<EventLoop*> list_uring_loops(const EventLoopGroup& group) {
  std::vector<EventLoop*> loops;
  for (size_t index = 0; index < group.get_reactors().size(); ++index) {
    if (group.get_loop(index).get_backend() == IoBackend::io_uring) {
      loops.push_back(&group.get_loop(index));
    }
  }
  return loops;
}

// Returns whether `restart_event` has ended the wait, and not a signal.
bool wait_for_stop(const FileDescriptor& stop_signals, const FileDescriptor& restart_event) {
  std::array<pollfd, 2> requests{{{stop_signals.get(), POLLIN}, {restart_event.get(), POLLIN}}};
  TEMP_FAILURE_RETRY(::poll(requests.data(), requests.size(), -1));
  if (requests[0].revents == 0) {
    return true;
  }
  signalfd_siginfo signal{};
  TEMP_FAILURE_RETRY(::read(stop_signals.get(), &signal, sizeof(signal)));
  log_info("stopping on signal {}", signal.ssi_signo);
  return false;
}

// A supervisor boots again at once, but the kernel closes the io_uring of a process that has
// crashed, and the sockets and files in it, asynchronously.
void wait_for_previous_boot(const Endpoint& endpoint) {
  wait_until("the previous boot's socket", 1s, [&] {
    return check_bindable(endpoint).ok();
  }).IgnoreError();
}

// See supervisor::ServeFunction.
StatusOr<bool> serve_drives(const EnclosureConfig& config,
                            upgrade::LocalPlatformOptions platform_options) {
  ASSIGN_OR_RETURN(const FileDescriptor stop_signals, open_signal_descriptor({SIGTERM, SIGINT}));
  const FileDescriptor restart_event(::eventfd(0, EFD_CLOEXEC));
  if (!restart_event.is_open()) {
    return make_errno_error("cannot create an eventfd");
  }
  if (supervisor::is_supervised()) {
    wait_for_previous_boot(config.listen);
  }
  ASSIGN_OR_RETURN(const ArraySecret secret, load_array_secret(config.secret_file));
  const std::jthread secret_watcher = watch_array_secret(config.secret_file, secret);
  ASSIGN_OR_RETURN(const auto control_loop,
                   EventLoopGroup::create("control", 1, config.io_backend));
  ASSIGN_OR_RETURN(
      const auto drive_loops,
      EventLoopGroup::create("drive", config.cores, config.io_backend, config.poll_duration));
  ASSIGN_OR_RETURN(const DriveDirectory directory,
                   open_drive_directory(get_media_spec(config), list_uring_loops(*drive_loops)));
  std::unique_ptr<WriteAudit> write_audit;
  if (!config.write_audit_file.empty()) {
    ASSIGN_OR_RETURN(write_audit, open_write_audit_file(config.write_audit_file));
  }
  Reactor& control_reactor = control_loop->get_loop(0);
  platform_options.on_restart = [&] { ::eventfd_write(restart_event.get(), 1); };
  ASSIGN_OR_RETURN(const auto platform,
                   upgrade::LocalPlatform::open(control_reactor, std::move(platform_options)));
  FirmwareServer firmware_server(control_reactor, *platform);
  const upgrade::ProgressReporter reporter(control_reactor, drive_loops->get_reactors(), *platform);
  const ServerOptions options{.listen_endpoint = config.listen,
                              .secret = secret,
                              .write_bytes_per_second = config.write_rate,
                              .control_reactor = &control_reactor,
                              .drive_reactors = drive_loops->get_reactors(),
                              .drives = directory.drives.get(),
                              .store = directory.store.get(),
                              .write_audit = write_audit.get(),
                              .firmware = &firmware_server};
  ASSIGN_OR_RETURN(const auto server, start_server(options));
  log_info("serving {} on {} with cores={} io_backend={}", config.drive_directory,
           to_string(server->get_endpoint()), config.cores,
           to_string(control_loop->get_loop(0).get_backend()));
  drive_loops->start(config.first_cpu);
  control_loop->get_loop(0).post([] { raise_thread_priority(); });
  control_loop->start();

  const bool is_restart = wait_for_stop(stop_signals, restart_event);
  control_loop->stop();
  drive_loops->stop();
  return is_restart;
}

// Returns the exit code.
StatusOr<int> run_enclosure(const std::string& config_path) {
  supervisor::close_bundled_libraries();
  apply_crash_policy();
  RETURN_IF_ERROR(start_log_relay());
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  retain_freed_memory();
  ASSIGN_OR_RETURN(const EnclosureConfig config, load_enclosure_config(config_path));
  return supervisor::run_service({.program_name = enclosure_program_name,
                                  .firmware_directory = config.firmware_directory,
                                  .trusted_key_paths = config.trusted_key_files,
                                  .program_arguments = {"--config", config_path}},
                                 [&](upgrade::LocalPlatformOptions options) {
                                   return serve_drives(config, std::move(options));
                                 });
}

}  // namespace
}  // namespace dyad::enclosure

int main(int argc, char** argv) {
  CLI::App app("Serves a Dyad array's drives, reservations and heartbeat mailboxes.",
               "dyad-enclosure");
  std::string config_path;
  app.add_option("--config", config_path, "The enclosure's TOML configuration file")
      ->type_name("FILE")
      ->required();
  auto* format_flag =
      app.add_flag("--format")
          ->description("Create blank drives for a new array, and exit. It never overwrites data");
  auto* accept_flag =
      app.add_flag("--accept-data-loss")
          ->description("Accept a lost drive, or an old drive or reservations.mdb, and exit")
          ->excludes(format_flag);
  app.set_version_flag("--version", std::string(dyad::get_firmware_version()));
  CLI11_PARSE(app, argc, argv);

  namespace enclosure = dyad::enclosure;
  dyad::Status status;
  if (*format_flag) {
    status = enclosure::run_media_command(config_path, enclosure::format_drive_directory);
  } else if (*accept_flag) {
    status = enclosure::run_media_command(config_path, dyad::drive_repair::accept_old_files);
  } else if (const auto exit_code = enclosure::run_enclosure(config_path); exit_code.ok()) {
    return *exit_code;
  } else {
    status = exit_code.status();
  }
  if (!status.ok()) {
    dyad::log_error("{}", dyad::get_message(status));
  }
  return status.ok() ? 0 : 1;
}
