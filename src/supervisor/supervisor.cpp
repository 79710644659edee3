#include "supervisor/supervisor.h"

#include <absl/time/time.h>

#include <csignal>

#include "common/base/log.h"
#include "common/boot/firmware_directory.h"
#include "supervisor/controller_process.h"

namespace dyad::supervisor {
namespace {

TimePoint get_time() { return std::chrono::steady_clock::now(); }

sigset_t block_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : {SIGCHLD, SIGINT, SIGTERM}) {
    // An inherited SIG_IGN would discard exit statuses, and reach the controller.
    std::signal(signal_number, SIG_DFL);
    ::sigaddset(&signals, signal_number);
  }
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

class Supervisor {
 public:
  Supervisor(const SupervisorOptions& options, const FirmwareDirectory& directory,
             wire::BootState state)
      : options_(options), directory_(directory), policy_(std::move(state)) {}

  void run() {
    while (!stopping_) {
      const ControllerExit exit = boot_primary();
      // A signal to the whole process group is a shutdown, not a failure of the image.
      wait_for_signal(get_time());
      if (stopping_ || exit.kind == ExitKind::shutdown) {
        return;
      }
      const TimePoint next_boot_time = get_time() + record_exit(exit);
      while (!stopping_ && get_time() < next_boot_time) {
        wait_for_signal(next_boot_time);
      }
    }
  }

 private:
  void wait_for_signal(TimePoint deadline) {
    const timespec timeout =
        absl::ToTimespec(absl::FromChrono(std::max(deadline - get_time(), Duration{})));
    const int signal_number = ::sigtimedwait(&signals_, nullptr, &timeout);
    stopping_ = stopping_ || signal_number == SIGINT || signal_number == SIGTERM;
  }

  StatusOr<ControllerProcess> start_primary() const {
    const wire::BootState& state = policy_.get_state();
    ASSIGN_OR_RETURN(const std::string program, directory_.read_program(state.primary().id()));
    return ControllerProcess::start(program, options_.controller_arguments, state);
  }

  ControllerExit boot_primary() {
    const wire::BootState& state = policy_.get_state();
    // A full or read-only disk must not keep the controller down.
    if (const Status status = directory_.save_state(state); !status.ok()) {
      log_error("supervisor: {}", get_message(status));
    }
    const auto process = start_primary();
    if (!process.ok()) {
      return {can_load_only_fallback() ? ExitKind::unloadable : ExitKind::machine_error,
              fmt::format("could not be loaded: {}", get_message(process.status()))};
    }
    log_info("supervisor: booted firmware {} (image {}) as process {}{}", state.primary().version(),
             state.primary().id(), process->get_process_id(), state.on_trial() ? ", on trial" : "");
    return watch_controller(*process);
  }

  bool can_load_only_fallback() const {
    const wire::BootState& state = policy_.get_state();
    return !directory_.read_image(state.primary().id()).ok() &&
           directory_.read_image(state.fallback().id()).ok();
  }

  ControllerExit watch_controller(const ControllerProcess& process) {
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
      log_error("supervisor: the controller {}", get_message(health));
    }
    process.send_signal(SIGKILL);
    return {ExitKind::failure, std::string(get_message(health)), wait_for_exit(process).uptime};
  }

  ControllerExit wait_for_exit(const ControllerProcess& process) {
    while (true) {
      if (auto exit = process.poll_exit()) {
        return *std::move(exit);
      }
      wait_for_signal(get_time() + 1s);
    }
  }

  Duration record_exit(const ControllerExit& exit) {
    const wire::FirmwareImage& image = policy_.get_state().primary();
    if (exit.kind == ExitKind::restart) {
      log_info("supervisor: firmware {} {}", image.version(), exit.reason);
    } else {
      log_error("supervisor: firmware {} {}", image.version(), exit.reason);
    }
    const auto stored = directory_.load_state();
    if (stored.ok() && stored->primary().id() == image.id() && stored->has_directive()) {
      policy_.set_directive(stored->directive());
    }
    return policy_.record_exit(exit);
  }

  const SupervisorOptions& options_;
  const FirmwareDirectory& directory_;
  BootPolicy policy_;
  sigset_t signals_ = block_signals();
  bool stopping_ = false;
};

}  // namespace

Status run_supervisor(const SupervisorOptions& options) {
  ASSIGN_OR_RETURN(image::TrustedKeys keys, image::load_trusted_keys(options.trusted_key_paths));
  const FirmwareDirectory directory(options.firmware_directory, std::move(keys));
  ASSIGN_OR_RETURN(const FileDescriptor lock, directory.acquire_lock());
  ASSIGN_OR_RETURN(wire::BootState state, directory.load_state());
  Supervisor(options, directory, std::move(state)).run();
  return {};
}

}  // namespace dyad::supervisor
