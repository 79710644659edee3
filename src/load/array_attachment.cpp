#include "load/array_attachment.h"

#include <nlohmann/json.hpp>

#include "base/log.h"

namespace dyad::load {

ArrayAttachment::~ArrayAttachment() {
  if (host_name_.empty()) {
    return;
  }
  if (const auto reply = client_->send_change("DELETE", "/v1/hosts/" + host_name_); !reply.ok()) {
    log_warning("cannot remove temporary host {}: {}", host_name_, get_message(reply.status()));
  }
}

Status ArrayAttachment::complete_options(const std::string& location, uint64_t unique_id,
                                         LoadOptions& options) {
  ASSIGN_OR_RETURN(const Profile profile, load_profile(location));
  host::InitiatorOptions& initiator = options.initiator;
  initiator.subsystem_nqn = initiator.subsystem_nqn.empty() ? profile.nqn : initiator.subsystem_nqn;
  if (initiator.portals.empty()) {
    for (const std::vector<Endpoint>& portals : profile.nvme_portals) {
      initiator.portals.insert(initiator.portals.end(), portals.begin(), portals.end());
    }
  }

  ASSIGN_OR_RETURN(client_, api::Client::create(profile));
  ASSIGN_OR_RETURN(const api::Json list, client_->wait_until(
                                             "/v1/volumes", [](const api::Json&) { return true; },
                                             options.connect_timeout));
  for (const api::Json& volume : list.at("volumes")) {
    options.volume_names[volume.at("nsid")] = volume.at("name");
  }
  if (initiator.host_nqn.empty()) {
    const std::string name = fmt::format("dyad-host-{:016x}", unique_id);
    initiator.host_nqn = "nqn.2025-01.example.dyad:" + name;
    const api::Json body{{"name", name}, {"nqn", initiator.host_nqn}, {"all_volumes", true}};
    RETURN_IF_ERROR(client_->send_change("POST", "/v1/hosts", body.dump()).status());
    host_name_ = name;
  }
  return {};
}

}  // namespace dyad::load
