#include "lab/link_proxy/proxy_config.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "common/base/file.h"
#include "common/config/toml_table.h"

namespace dyad::link_proxy {

StatusOr<ProxyConfig> load_proxy_config(const std::string& path) {
  ASSIGN_OR_RETURN(const TomlTable file, TomlTable::load(path));
  ProxyConfig config;
  for (const TomlTable& route : file.get_tables("route")) {
    config[route.get_string("link")].push_back(
        {.listen = route.get_endpoint("listen"), .target = route.get_endpoint("target")});
  }
  RETURN_IF_ERROR(file.validate());
  return config;
}

Status save_proxy_config(const std::string& path, const ProxyConfig& config) {
  std::string text;
  for (const auto& [link_name, routes] : config) {
    for (const Route& route : routes) {
      text += fmt::format("[[route]]\nlink = {}\nlisten = \"{}\"\ntarget = \"{}\"\n\n",
                          format_toml_string(link_name), to_string(route.listen),
                          to_string(route.target));
    }
  }
  return write_file_atomically(path, text, 0644);
}

std::string encode_limit_request(const LimitRequest& request) {
  return fmt::format("{} {} {} {} {} {}", request.name, request.limits.bytes_per_second,
                     request.limits.delay.count(), request.limits.queue_time.count(),
                     absl::StrJoin(request.link_names, ","),
                     absl::StrJoin(request.reversed_link_names, ","));
}

std::optional<LimitRequest> decode_limit_request(std::string_view text) {
  const std::vector<std::string> words = absl::StrSplit(std::string(text), ' ');
  uint64_t bytes_per_second = 0;
  int64_t delay_ns = 0;
  int64_t queue_ns = 0;
  if (words.size() != 6 || !absl::SimpleAtoi(words[1], &bytes_per_second) ||
      !absl::SimpleAtoi(words[2], &delay_ns) || !absl::SimpleAtoi(words[3], &queue_ns)) {
    return std::nullopt;
  }
  return LimitRequest{.name = words[0],
                      .limits = {bytes_per_second, Duration(delay_ns), Duration(queue_ns)},
                      .link_names = absl::StrSplit(words[4], ',', absl::SkipEmpty()),
                      .reversed_link_names = absl::StrSplit(words[5], ',', absl::SkipEmpty())};
}

}  // namespace dyad::link_proxy
