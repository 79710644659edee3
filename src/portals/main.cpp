// dyad-portals: the only process of a controller's machine that has network capabilities.
#include <CLI/CLI.hpp>
#include <csignal>

#include "common/base/log_relay.h"
#include "common/base/process_setup.h"
#include "common/base/version.h"
#include "common/portal_service/service_socket.h"
#include "portals/request_server.h"

namespace dyad::portals {
namespace {

Status run_service() {
  RETURN_IF_ERROR(start_log_relay());
  ASSIGN_OR_RETURN(const FileDescriptor signals, open_signal_descriptor({SIGTERM, SIGINT}));
  // This fails while another service owns the nftables table.
  ASSIGN_OR_RETURN(Network network, Network::open());
  ASSIGN_OR_RETURN(std::vector<FileDescriptor> listeners, listen_for_controller());
  ASSIGN_OR_RETURN(const auto loop, create_event_loop(IoBackend::epoll));
  AddressManager manager(*loop, std::move(network));
  RequestServer server(*loop, std::move(listeners), manager);
  const auto signal_watch = loop->watch_readable(signals.get(), [&] { loop->stop(); });
  raise_thread_priority();
  loop->run();
  manager.record_disconnection();
  return {};
}

}  // namespace
}  // namespace dyad::portals

int main(int argc, char** argv) {
  CLI::App app(
      "Moves portal addresses between the controllers of a Dyad array, at the request of this "
      "machine's controller. It needs CAP_NET_ADMIN and CAP_NET_RAW.",
      "dyad-portals");
  app.set_version_flag("--version", std::string(dyad::get_firmware_version()));
  CLI11_PARSE(app, argc, argv);

  const dyad::Status status = dyad::portals::run_service();
  if (!status.ok()) {
    fmt::print(stderr, "dyad-portals: {}\n", dyad::get_message(status));
  }
  return status.ok() ? 0 : 1;
}
