#include "admin/cli/fleet_summary.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace dyad::cli {

using api::Json;

std::string find_problem(const Json& status) {
  const auto get_first_cause = [](const Json& entries) {
    if (entries.size() < 2) {
      return entries.empty() ? Json("") : entries.front().at("cause");
    }
    return Json(fmt::format("{} (and {} more)", entries.front().at("cause").get<std::string>(),
                            entries.size() - 1));
  };
  const Json& upgrade = status.at("upgrade");
  const bool is_paused = upgrade.at("in_progress") == true && upgrade.at("paused") == true;
  for (const Json& text : {status.at("cause"), upgrade.at("failure"),
                           get_first_cause(status.value("warnings", Json())),
                           Json(is_paused ? "The upgrade is paused." : ""),
                           get_first_cause(upgrade.at("obstacles"))}) {
    if (text != "") {
      return text.get<std::string>();
    }
  }
  return "";
}

Json get_pool_member(const Json& status, const char* key) {
  return status.value(Json::json_pointer("/pool") / key, Json());
}

}  // namespace dyad::cli
