// dyad-link-proxy: carries the links of a lab array, each on its own threads.
#include <unistd.h>

#include "common/base/cpu_affinity.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "lab/link_proxy/link_workers.h"
#include "lab/link_proxy/proxy_config.h"

namespace dyad::link_proxy {
namespace {

constexpr std::string_view usage =
    "Usage: dyad-link-proxy CONFIG\n"
    "Forwards the TCP links of a lab array. 'dyad lab up --link-faults' starts it.\n";

using Links = std::map<std::string, std::unique_ptr<LinkWorkers>>;

Status apply_request(const std::string& request_path, const Links& links) {
  ASSIGN_OR_RETURN(const std::string request, read_file(request_path, kib));
  for (const auto& [name, link] : links) {
    if (request == heal_request || request == name) {
      link->set_cut(request != heal_request);
    }
  }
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
  // The reference load keeps about three links busy: both host links and the mirror.
  const size_t thread_count = std::clamp(count_allowed_cpus() / 3, 1U, 4U);
  Links links;
  for (const auto& [name, routes] : config) {
    ASSIGN_OR_RETURN(links[name], LinkWorkers::start(name, routes, thread_count));
  }

  for (int signal_number = request_signal; signal_number == request_signal;
       ::sigwait(&signals, &signal_number)) {
    if (const Status status = apply_request(get_request_path(config_path), links); !status.ok()) {
      log_warning("proxy: {}", get_message(status));
    }
  }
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
