// The files of the web console and the fleet grid, which are compiled into the programs.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace dyad::console {

struct Asset {
  std::string content_type;
  // They forbid inline scripts, markup built from strings, outside assets and framing.
  std::map<std::string, std::string> headers;
  std::string contents;
};

// `name` is that of a file in console/assets/.
std::optional<Asset> find_asset(std::string_view name);

}  // namespace dyad::console
