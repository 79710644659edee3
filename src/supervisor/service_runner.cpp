#include "supervisor/service_runner.h"

#include <malloc.h>
#include <sys/stat.h>

#include "common/base/log.h"
#include "common/boot/exit_codes.h"
#include "common/boot/package_image.h"
#include "common/boot/supervisor_link.h"

namespace dyad::supervisor {
namespace {

// Hosts wait while the enclosure boots, so a defective image must fail well within their timeouts.
constexpr Duration service_trial_boot_timeout = 3s;
constexpr Duration service_trial_configure_timeout = 20s;

struct LockedDirectory {
  FirmwareDirectory directory;
  FileDescriptor lock;
};

StatusOr<LockedDirectory> lock_directory(const SupervisorOptions& options) {
  ASSIGN_OR_RETURN(image::TrustedKeys keys, image::load_trusted_keys(options.trusted_key_paths));
  FirmwareDirectory directory(options.firmware_directory, std::move(keys), options.state_directory);
  const std::string& path =
      directory.has_borrowed_images() ? options.state_directory : options.firmware_directory;
  if (::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_errno_error("cannot create " + path);
  }
  ASSIGN_OR_RETURN(FileDescriptor lock, directory.acquire_lock());
  return LockedDirectory{std::move(directory), std::move(lock)};
}

// The package may have changed since the state was stored. After the loss of the state, the
// controllers ask for their image again.
wire::BootState load_service_state(const FirmwareDirectory& directory) {
  wire::BootState state =
      directory.load_state().value_or(BootPolicy::make_factory_state(make_package_image()));
  if (is_package_image(state.primary())) {
    *state.mutable_primary() = make_package_image();
  } else if (!state.has_fallback() || is_package_image(state.fallback())) {
    *state.mutable_fallback() = make_package_image();
  }
  return state;
}

StatusOr<int> serve_once(ServeFunction serve, upgrade::LocalPlatformOptions options) {
  ASSIGN_OR_RETURN(const bool is_restart, serve(std::move(options)));
  return is_restart ? restart_exit_code : EXIT_SUCCESS;
}

}  // namespace

StatusOr<int> run_service(SupervisorOptions options, ServeFunction serve) {
  upgrade::LocalPlatformOptions platform_options{.program_name = options.program_name,
                                                 .firmware_directory = options.firmware_directory,
                                                 .state_directory = options.state_directory,
                                                 .trusted_key_paths = options.trusted_key_paths};
  if (is_supervised() || options.firmware_directory.empty()) {
    return serve_once(serve, std::move(platform_options));
  }
  const StatusOr<LockedDirectory> locked = lock_directory(options);
  if (!locked.ok()) {
    log_error("cannot boot firmware images: {}", get_message(locked.status()));
    return serve_once(serve, std::move(platform_options));
  }
  BootPolicy policy(load_service_state(locked->directory));
  if (is_package_image(policy.get_state().primary())) {
    platform_options.package_state = policy.get_state();
    ASSIGN_OR_RETURN(const int exit_code, serve_once(serve, std::move(platform_options)));
    if (exit_code != restart_exit_code) {
      return exit_code;
    }
    ::malloc_trim(0);
    policy.set_directive(load_service_state(locked->directory).directive());
    policy.record_exit({.kind = ExitKind::restart});
  }
  options.watchdog.trial_boot_timeout = service_trial_boot_timeout;
  options.watchdog.trial_configure_timeout = service_trial_configure_timeout;
  supervise_program(options, locked->directory, policy.get_state());
  return EXIT_SUCCESS;
}

}  // namespace dyad::supervisor
