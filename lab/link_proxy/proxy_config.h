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

// The request file holds the name of a link to cut, or heal_request. The proxy reads it once it
// listens and after each request_signal, and removes it when the request is in effect.
inline std::string get_request_path(const std::string& config_path) {
  return config_path + ".request";
}
constexpr std::string_view heal_request = "heal";
constexpr int request_signal = SIGUSR1;

}  // namespace dyad::link_proxy
