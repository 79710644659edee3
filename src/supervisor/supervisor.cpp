#include "supervisor/supervisor.h"

#include <absl/time/time.h>

#include <fcntl.h>

#include <algorithm>
#include <csignal>

#include "common/base/log.h"
#include "common/base/polling.h"
#include "common/base/version.h"
#include "common/boot/exit_codes.h"
#include "common/boot/package_image.h"
#include "common/boot/supervisor_link.h"
#include "supervisor/program_process.h"

namespace dyad::supervisor {
namespace {

// After the loss of the image's supervisor, its controller needs this long to release its files.
constexpr Duration orphan_exit_time = 1s;

sigset_t block_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : {SIGCHLD, SIGINT, SIGTERM}) {
    // An inherited SIG_IGN would discard exit statuses, and reach the program.
    std::signal(signal_number, SIG_DFL);
    ::sigaddset(&signals, signal_number);
  }
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

class Supervisor {
 public:
  // `loader` is the link to the package's supervisor, if this one is an image's.
  Supervisor(const SupervisorOptions& options, const FirmwareDirectory& directory,
             wire::BootState state, const SupervisorLink* loader)
      : options_(options), directory_(directory), policy_(std::move(state)), loader_(loader) {}

  // Returns the exit code.
  int run() {
    while (!stopping_) {
      // A full or read-only disk must not keep the program down.
      if (const Status status = directory_.save_state(policy_.get_state()); !status.ok()) {
        log_error("supervisor: {}", get_message(status));
      } else if (loader_ != nullptr &&
                 get_primary().id() != loader_->get_boot_state().primary().id()) {
        return restart_exit_code;
      }
      const ProgramExit exit = boot_primary();
      // A signal to the whole process group is a shutdown, not a failure of the image.
      wait_for_signal(get_time());
      if (stopping_) {
        break;
      }
      if (exit.kind == ExitKind::shutdown) {
        return loader_ != nullptr ? shutdown_exit_code : EXIT_SUCCESS;
      }
      const TimePoint next_boot_time = get_time() + record_exit(exit);
      while (!stopping_ && get_time() < next_boot_time) {
        wait_for_signal(next_boot_time);
      }
    }
    return EXIT_SUCCESS;
  }

 private:
  const wire::FirmwareImage& get_primary() const { return policy_.get_state().primary(); }
  bool is_service() const { return options_.program_name != controller_program_name; }

  bool needs_image_supervisor() const {
    // Firmware of release 1.3.0 omits has_components from the manifest in its directive.
    const auto is_primary_with_components = [&](const wire::FirmwareImage& image) {
      return image.id() == get_primary().id() && image.has_components();
    };
    return !is_service() && loader_ == nullptr &&
           !is_same_release(get_firmware_version(), get_primary()) &&
           std::ranges::any_of(directory_.list_images(), is_primary_with_components);
  }

  void wait_for_signal(TimePoint deadline) {
    // This value has the longest timeout: a supervisor may wait for its disk, and backs off.
    if (loader_ != nullptr) {
      loader_->report_progress(Progress::opening_cache);
    }
    const timespec timeout =
        absl::ToTimespec(absl::FromChrono(std::max(deadline - get_time(), Duration{})));
    const int signal_number = ::sigtimedwait(&signals_, nullptr, &timeout);
    stopping_ = stopping_ || signal_number == SIGINT || signal_number == SIGTERM;
  }

  StatusOr<FileDescriptor> load_program(const wire::FirmwareImage& image) const {
    if (is_service() && is_package_image(image)) {
      return open_file("/proc/self/exe", O_PATH);
    }
    ASSIGN_OR_RETURN(const std::string program, directory_.read_program(image.id()));
    return create_program_file(program);
  }

  StatusOr<ProgramProcess> start_primary() const {
    ASSIGN_OR_RETURN(const FileDescriptor program_file, load_program(get_primary()));
    std::vector<std::string> arguments = options_.program_arguments;
    arguments.insert(arguments.begin(),
                     is_loader_ ? supervisor_program_name : options_.program_name);
    return ProgramProcess::start(program_file, std::move(arguments), policy_.get_state(),
                                 loader_ != nullptr ? loader_->get_boot_state().primary().version()
                                                    : get_firmware_version());
  }

  ProgramExit boot_primary() {
    is_loader_ = needs_image_supervisor();
    const auto process = start_primary();
    if (!process.ok()) {
      return {select_loadable_fallback() ? ExitKind::unloadable : ExitKind::machine_error,
              fmt::format("could not be loaded: {}", get_message(process.status()))};
    }
    log_info("supervisor: booted {} {} (image {}) as process {}{}",
             is_loader_ ? "the supervisor of" : "firmware", get_primary().version(),
             get_primary().id(), process->get_process_id(),
             policy_.get_state().on_trial() ? ", on trial" : "");
    return watch_program(*process);
  }

  // Returns whether the fallback avoids the cause for which the primary has not started. A service
  // can always use the package's program.
  bool select_loadable_fallback() {
    wire::BootState state = policy_.get_state();
    if (is_service() && !is_package_image(state.primary())) {
      *state.mutable_fallback() = make_package_image();
      policy_ = BootPolicy(std::move(state));
      return true;
    }
    return !directory_.read_image(state.primary().id()).ok() &&
           directory_.read_image(state.fallback().id()).ok();
  }

  ProgramExit watch_program(const ProgramProcess& process) {
    Watchdog watchdog(options_.watchdog, policy_.is_new_image());
    Status health;
    TimePoint tick_time = get_time() + options_.watchdog.tick_interval;
    while (health.ok()) {
      wait_for_signal(tick_time);
      if (auto exit = process.poll_exit()) {
        return *std::move(exit);
      }
      if (stopping_ && !watchdog.is_stopping()) {
        watchdog.record_stop_request();
        process.send_signal(SIGTERM);
      }
      if (get_time() >= tick_time) {
        while (const auto progress = process.poll_progress()) {
          watchdog.record_progress(*progress);
        }
        health = watchdog.record_tick();
        tick_time = get_time() + options_.watchdog.tick_interval;
      }
    }
    if (stopping_) {
      log_error("supervisor: the {} {}", is_service() ? "service" : "controller",
                get_message(health));
    }
    process.send_signal(SIGKILL);
    return {ExitKind::failure, std::string(get_message(health)), wait_for_exit(process).uptime};
  }

  ProgramExit wait_for_exit(const ProgramProcess& process) {
    while (true) {
      if (auto exit = process.poll_exit()) {
        return *std::move(exit);
      }
      wait_for_signal(get_time() + 1s);
    }
  }

  // Returns the delay before the next boot.
  Duration record_exit(ProgramExit exit) {
    const wire::FirmwareImage image = get_primary();
    if (is_loader_) {
      exit.reason.insert(0, "has a supervisor that ");
    }
    if (exit.kind == ExitKind::restart) {
      log_info("supervisor: firmware {} {}", image.version(), exit.reason);
    } else {
      log_error("supervisor: firmware {} {}", image.version(), exit.reason);
    }
    const Duration min_delay =
        is_loader_ && exit.kind != ExitKind::restart ? orphan_exit_time : Duration{};
    auto stored = directory_.load_state();
    if (stored.ok() && stored->primary().id() == image.id() && stored->has_directive()) {
      policy_.set_directive(stored->directive());
    } else if (stored.ok() && stored->primary().id() != image.id() && is_loader_) {
      policy_ = BootPolicy(*std::move(stored));
      return min_delay;
    }
    return std::max(policy_.record_exit(exit), min_delay);
  }

  const SupervisorOptions& options_;
  const FirmwareDirectory& directory_;
  BootPolicy policy_;
  const SupervisorLink* loader_;
  sigset_t signals_ = block_signals();
  bool is_loader_ = false;  // The latest boot was that of an image's supervisor.
  bool stopping_ = false;
};

}  // namespace

StatusOr<int> run_supervisor(const SupervisorOptions& options) {
  ASSIGN_OR_RETURN(image::TrustedKeys keys, image::load_trusted_keys(options.trusted_key_paths));
  const FirmwareDirectory directory(options.firmware_directory, std::move(keys));
  if (is_supervised()) {
    ASSIGN_OR_RETURN(const SupervisorLink loader, SupervisorLink::open(supervisor_program_name));
    return Supervisor(options, directory, loader.get_boot_state(), &loader).run();
  }
  ASSIGN_OR_RETURN(const FileDescriptor lock, directory.acquire_lock());
  ASSIGN_OR_RETURN(wire::BootState state, directory.load_state());
  supervise_program(options, directory, std::move(state));
  return EXIT_SUCCESS;
}

void supervise_program(const SupervisorOptions& options, const FirmwareDirectory& directory,
                       wire::BootState state) {
  Supervisor(options, directory, std::move(state), /*loader=*/nullptr).run();
}

}  // namespace dyad::supervisor
