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

void apply_limits(const std::map<std::string, LimitRequest>& limits, const Links& links) {
  std::map<std::string, LinkBottlenecks> bottlenecks;
  for (const auto& [name, limit] : limits) {
    const auto forward = std::make_shared<Bottleneck>(limit.limits);
    const auto backward = std::make_shared<Bottleneck>(limit.limits);
    for (const bool is_reversed : {false, true}) {
      for (const auto& link_name : is_reversed ? limit.reversed_link_names : limit.link_names) {
        bottlenecks[link_name].to_server.push_back(is_reversed ? backward : forward);
        bottlenecks[link_name].to_client.push_back(is_reversed ? forward : backward);
      }
    }
  }
  for (const auto& [name, link] : links) {
    link->set_bottlenecks(bottlenecks[name]);
  }
}

Status apply_request(const std::string& request_path, const Links& links,
                     std::map<std::string, LimitRequest>& limits) {
  ASSIGN_OR_RETURN(const std::string request, read_file(request_path, kib));
  if (const std::optional<LimitRequest> limit = decode_limit_request(request)) {
    limits[limit->name] = *limit;
    apply_limits(limits, links);
    log_info("proxy: limited {}", limit->name);
  } else if (request == heal_request) {
    limits.clear();
    apply_limits(limits, links);
    for (const auto& [name, link] : links) {
      link->set_cut(false);
    }
    log_info("proxy: all links are up");
  } else if (links.contains(request)) {
    links.at(request)->set_cut(true);
    log_info("proxy: cut link {}", request);
  }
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

  std::map<std::string, LimitRequest> limits;
  for (int signal_number = request_signal; signal_number == request_signal;
       ::sigwait(&signals, &signal_number)) {
    if (const Status status = apply_request(get_request_path(config_path), links, limits);
        !status.ok()) {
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
