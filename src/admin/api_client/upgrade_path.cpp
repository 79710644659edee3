#include "admin/api_client/upgrade_path.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "common/config/node_config.h"
#include "common/config/parity.h"
#include "common/format/features.h"
#include "common/format/store_geometry.h"
#include "common/format/versions.h"
#include "controller/management/upgrade/level_requirements.h"
#include "controller/management/upgrade/secret_copy.h"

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

upgrade::Obstacles parse_obstacles(const Json& documents) {
  upgrade::Obstacles obstacles;
  for (const Json& obstacle : documents) {
    obstacles.push_back({obstacle.at("code"), obstacle.at("cause"), obstacle.at("remedy")});
  }
  return obstacles;
}

std::optional<std::vector<std::string>> find_outdated_nodes(const Json& status) {
  const Json nodes = status.at("upgrade").value("outdated_nodes", Json());
  return nodes.is_null() ? std::nullopt : std::optional(nodes.get<std::vector<std::string>>());
}

upgrade::Obstacles predict_activation_obstacles(const Json& status, uint32_t level) {
  const Json free_bytes = status.value("file_system_free_bytes", Json());
  return upgrade::check_level_requirements(
      {.format_level = status.at("upgrade").at("format_level"),
       .cache_bytes = status.value("cache_bytes", uint64_t{0}),
       .free_bytes =
           free_bytes.is_null() ? std::nullopt : std::optional(free_bytes.get<uint64_t>()),
       // Only protocol 1 has no inventory of the drives.
       .has_enclosure_protocol_1 = status.value("enclosure_reachable", false) &&
                                   status.value("used_bytes", Json()).is_null(),
       .outdated_nodes = find_outdated_nodes(status)},
      level);
}

upgrade::Obstacles predict_parity_obstacles(const Json& drives, uint32_t level) {
  std::set<std::string> paths;
  for (const Json& drive : drives.at("drives")) {
    paths.insert(drive.at("path").get<std::string>());
  }
  const Status status = check_parity_possible(max_parity_count, paths.size());
  if (!has_feature(level, Feature::store) || paths.empty() || status.ok()) {
    return {};
  }
  return {{"too_few_devices", std::string(get_message(status)), "do that after the upgrade"}};
}

StatusOr<Json> build_activation_body(const Json& upgrade, const std::string& secret_path) {
  const auto needs_copy = [&](const Json& image) {
    return !image.is_null() &&
           upgrade::needs_secret_copy(upgrade.at("format_level"), image.at("max_format_level"));
  };
  const Json& images = upgrade.at("running");
  if (!std::all_of(images.begin(), images.end(), needs_copy)) {
    return Json::object();
  }
  const StatusOr<std::string> secret = read_secret_file(secret_path);
  if (!secret.ok()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "format level 4 needs a copy of the array secret, without which no data can "
                      "be read: copy a controller's /etc/dyad/secret to {}, and back it up: {}",
                      secret_path, get_message(secret.status()));
  }
  return Json{{upgrade::secret_check_field, upgrade::compute_secret_check_value(*secret)}};
}

}  // namespace dyad::api
