// dyad-link-proxy: carries the links of a lab array, each on its own thread.
#include <unistd.h>

#include <latch>

#include "common/base/file.h"
#include "common/base/log.h"
#include "common/io/event_loop.h"
#include "lab/link_proxy/proxy_config.h"

namespace dyad::link_proxy {
namespace {

constexpr std::string_view usage =
    "Usage: dyad-link-proxy CONFIG\n"
    "Forwards the TCP links of a lab array. 'dyad lab up --link-faults' starts it.\n";

struct NamedLink {
  std::string name;
  Reactor* reactor;
  std::unique_ptr<ProxiedLink> link;
};

Status apply_request(const std::string& request_path, const std::vector<NamedLink>& links) {
  ASSIGN_OR_RETURN(const std::string request, read_file(request_path, kib));
  std::latch applied(std::ssize(links));
  for (const NamedLink& entry : links) {
    entry.reactor->post([&] {
      if (request == heal_request || request == entry.name) {
        entry.link->set_cut(request != heal_request);
      }
      applied.count_down();
    });
  }
  applied.wait();
  log_info("proxy: {}", request == heal_request ? "all links are up" : "cut link " + request);
  return ::unlink(request_path.c_str()) == 0 ? Status()
                                             : make_errno_error("cannot remove " + request_path);
}

Status run_proxy(const std::string& config_path) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : {request_signal, SIGINT, SIGTERM}) {
    ::sigaddset(&signals, signal_number);
  }
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);

  ASSIGN_OR_RETURN(const ProxyConfig config, load_proxy_config(config_path));
  ASSIGN_OR_RETURN(const auto loops,
                   EventLoopGroup::create("link", config.size(), IoBackend::automatic));
  std::vector<NamedLink> links;
  for (const auto& [name, routes] : config) {
    Reactor& reactor = loops->get_loop(links.size());
    links.push_back({name, &reactor, std::make_unique<ProxiedLink>(reactor)});
    for (const Route& route : routes) {
      RETURN_IF_ERROR(links.back().link->add_route(route).status());
    }
  }

  loops->start();
  for (int signal_number = request_signal; signal_number == request_signal;
       ::sigwait(&signals, &signal_number)) {
    if (const Status status = apply_request(get_request_path(config_path), links); !status.ok()) {
      log_warning("proxy: {}", get_message(status));
    }
  }
  loops->stop();
  return {};
}

}  // namespace
}  // namespace dyad::link_proxy

int main(int argc, char** argv) {
  const bool is_help = argc == 2 && std::string_view(argv[1]) == "--help";
  if (is_help || argc != 2) {
    fmt::print(is_help ? stdout : stderr, "{}", dyad::link_proxy::usage);
    return is_help ? 0 : 2;
  }
  const dyad::Status status = dyad::link_proxy::run_proxy(argv[1]);
  if (!status.ok()) {
    dyad::log_error("proxy: {}", dyad::get_message(status));
  }
  return status.ok() ? 0 : 1;
}
