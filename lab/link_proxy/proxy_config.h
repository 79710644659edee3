// The files through which dyad-link-proxy is configured and controlled.
#pragma once

#include <csignal>
#include <map>
#include <string>
#include <vector>

#include "lab/link_proxy/proxied_link.h"

namespace dyad::link_proxy {

// The routes of each link, by the link's name.
using ProxyConfig = std::map<std::string, std::vector<Route>>;

StatusOr<ProxyConfig> load_proxy_config(const std::string& path);
Status save_proxy_config(const std::string& path, const ProxyConfig& config);

// Links that share one bottleneck in each direction.
struct LimitRequest {
  std::string name;  // It replaces an earlier request of this name.
  LinkLimits limits;
  // One queue takes what the clients of the first links send, and what the servers of the others
  // do.
  std::vector<std::string> link_names;
  std::vector<std::string> reversed_link_names;
};

std::string encode_limit_request(const LimitRequest& request);
// Returns nothing if `text` is not a result of encode_limit_request.
std::optional<LimitRequest> decode_limit_request(std::string_view text);

// The request file holds the name of a link to cut, a LimitRequest or heal_request. The proxy reads
// it once it listens and after each request_signal, and removes it when the request is in effect.
inline std::string get_request_path(const std::string& config_path) {
  return config_path + ".request";
}
constexpr std::string_view heal_request = "heal";
constexpr int request_signal = SIGUSR1;

}  // namespace dyad::link_proxy
