#include "admin/api_client/offline_status.h"

#include <nlohmann/json.hpp>

#include "common/base/ids.h"

namespace dyad::api {

Json describe_unreachable_array(const Profile& profile, const Status& cause) {
  Json controllers = Json::array();
  for (const Slot slot : all_slots) {
    Json nvme_portals = Json::array();
    for (const Endpoint& portal : profile.nvme_portals[to_index(slot)]) {
      nvme_portals.push_back(to_string(portal));
    }
    controllers.push_back({{"slot", to_string(slot)},
                           {"online", false},
                           {"serving", false},
                           {"firmware", ""},
                           {"nvme_portals", std::move(nvme_portals)},
                           {"iscsi_portals", Json::array()}});
  }
  return {{"state", "offline"},
          {"cause", get_message(cause)},
          {"remedy",
           "Check the management network, and start the enclosure and a controller. If one runs, "
           "its log has the cause, such as firmware that cannot read the format level."},
          {"nqn", profile.nqn},
          {"iqn", nullptr},
          {"reported_by", nullptr},
          {"balanced", false},
          {"mirror_protocol", nullptr},
          {"takeover_count", nullptr},
          {"dirty_bytes", nullptr},
          {"single_copy_bytes", nullptr},
          {"controllers", std::move(controllers)},
          {"components", Json::array()},
          {"volumes", Json::array()}};
}

void diagnose_unreadable_format(Json& status) {
  const auto format_level = status.at("format_level").get<uint32_t>();
  std::string cause;
  for (const Json& controller : status.at("controllers")) {
    if (controller.at("online") != true) {
      continue;
    }
    const auto slot_name = controller.at("slot").get<std::string>();
    const Json& image = status.at("upgrade").at("running").at(slot_name);
    if (image.is_null() || image.at("max_format_level") >= format_level) {
      return;
    }
    cause += fmt::format("{}Controller {} runs firmware {}, which cannot read format level {}.",
                         cause.empty() ? "" : " ", slot_name,
                         image.at("version").get<std::string>(), format_level);
  }
  if (!cause.empty()) {
    status["cause"] = cause;
    status["remedy"] =
        "Start a controller with newer firmware, or reinstall a controller's firmware as "
        "runbooks.md describes. Its partner then fetches that firmware.";
  }
}

}  // namespace dyad::api
