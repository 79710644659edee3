#include "lab/link_proxy/proxy_config.h"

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

}  // namespace dyad::link_proxy
