#include "admin/api_client/upgrade_path.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/format/versions.h"

namespace dyad::api {

upgrade::Obstacles find_upgrade_path_obstacles(const Json& status) {
  for (const auto& [slot_name, image] : status.at("upgrade").at("running").items()) {
    if (!image.is_null() && image.at("max_mirror_protocol") < mirror_protocol_versions.min) {
      return {{"firmware_too_old",
               fmt::format("controller {} runs firmware {}, which is older than release 1.3.0",
                           slot_name, image.at("version").get<std::string>()),
               "first upgrade the array to release 1.3.0, with that release's `dyad` command"}};
    }
  }
  return {};
}

}  // namespace dyad::api
