// dyad-portals: the only process of a controller's machine that has network capabilities.
#include <CLI/CLI.hpp>
#include <csignal>

#include "common/base/log_relay.h"
#include "common/base/process_setup.h"
#include "common/base/version.h"
#include "common/boot/supervisor_link.h"
#include "common/firmware/progress_reporter.h"
#include "common/portal_service/service_socket.h"
#include "portals/request_server.h"
#include "supervisor/service_runner.h"

namespace dyad::portals {
namespace {

// See supervisor::ServeFunction.
StatusOr<bool> serve_requests(upgrade::LocalPlatformOptions platform_options) {
  ASSIGN_OR_RETURN(const FileDescriptor signals, open_signal_descriptor({SIGTERM, SIGINT}));
  // This fails while another service owns the nftables table.
  ASSIGN_OR_RETURN(Network network, Network::open());
  ASSIGN_OR_RETURN(std::vector<FileDescriptor> listeners, listen_for_controller());
  ASSIGN_OR_RETURN(const auto loop, create_event_loop(IoBackend::epoll));
  AddressManager manager(*loop, std::move(network));
  bool is_restart = false;
  platform_options.on_restart = [&] {
    is_restart = true;
    loop->stop();
  };
  ASSIGN_OR_RETURN(const auto platform,
                   upgrade::LocalPlatform::open(*loop, std::move(platform_options)));
  upgrade::ServiceAgent agent(*platform);
  const upgrade::ProgressReporter reporter(*loop, {}, *platform);
  RequestServer server(*loop, std::move(listeners), manager, agent);
  const auto signal_watch = loop->watch_readable(signals.get(), [&] { loop->stop(); });
  raise_thread_priority();
  loop->run();
  manager.record_disconnection();
  return is_restart;
}

// Returns the exit code.
StatusOr<int> run_portals(const supervisor::SupervisorOptions& options) {
  supervisor::close_bundled_libraries();
  RETURN_IF_ERROR(start_log_relay());
  return supervisor::run_service(options, serve_requests);
}

}  // namespace
}  // namespace dyad::portals

int main(int argc, char** argv) {
  CLI::App app(
      "Moves portal addresses between the controllers of a Dyad array, at the request of this "
      "machine's controller. It needs CAP_NET_ADMIN and CAP_NET_RAW.",
      "dyad-portals");
  dyad::supervisor::SupervisorOptions options{.program_name = dyad::portals_program_name,
                                              .program_arguments = {argv + 1, argv + argc}};
  CLI::Option* firmware_option = app.add_option(
      "--firmware-directory", options.firmware_directory,
      "The controller's firmware directory. Without it, upgrades leave this program out");
  firmware_option->needs(app.add_option("--state-directory", options.state_directory,
                                        "A directory for this program's own boot state"));
  firmware_option->needs(app.add_option("--trusted-key", options.trusted_key_paths,
                                        "A public key whose images it boots; repeatable"));
  app.set_version_flag("--version", std::string(dyad::get_firmware_version()));
  CLI11_PARSE(app, argc, argv);

  const auto exit_code = dyad::portals::run_portals(options);
  if (!exit_code.ok()) {
    fmt::print(stderr, "dyad-portals: {}\n", dyad::get_message(exit_code.status()));
  }
  return exit_code.value_or(EXIT_FAILURE);
}
