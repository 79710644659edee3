#include "lab/load/array_attachment.h"

#include <absl/strings/numbers.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "common/base/checksum.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/base/network_namespace.h"

namespace dyad::load {
namespace {

// A temporary host is named <prefix><process ID>. The prefix identifies the boot and the PID
// namespace in which that ID is valid.
StatusOr<std::string> make_host_name_prefix() {
  ASSIGN_OR_RETURN(const std::string boot_id, read_boot_id());
  struct stat pid_namespace{};
  if (::stat("/proc/self/ns/pid", &pid_namespace) != 0) {
    return make_errno_error("cannot identify the PID namespace");
  }
  return fmt::format("dyad-host-{:08x}-",
                     compute_crc32c(view_bytes(boot_id), pid_namespace.st_ino));
}

// Killed processes leave their hosts behind, and an array has a limited number of hosts.
Status remove_orphaned_hosts(api::Client& client, const std::string& prefix) {
  ASSIGN_OR_RETURN(const api::Json list, client.get_document("/v1/hosts?brief=true"));
  for (const api::Json& host : list.at("hosts")) {
    const std::string name = host.at("name");
    pid_t process_id = 0;
    if (name.starts_with(prefix) && absl::SimpleAtoi(name.substr(prefix.size()), &process_id) &&
        (process_id == ::getpid() || (::kill(process_id, 0) != 0 && errno == ESRCH))) {
      // Another process may remove it first.
      client.send_forced_change("DELETE", "/v1/hosts/" + name).IgnoreError();
    }
  }
  return {};
}

}  // namespace

ArrayAttachment::~ArrayAttachment() {
  if (host_name_.empty()) {
    return;
  }
  if (const auto reply = client_->send_forced_change("DELETE", "/v1/hosts/" + host_name_);
      !reply.ok()) {
    log_warning("cannot remove temporary host {}: {}", host_name_, get_message(reply.status()));
  }
}

Status ArrayAttachment::complete_options(const std::string& location, LoadOptions& options) {
  ASSIGN_OR_RETURN(const Profile profile, load_profile(location));
  RETURN_IF_ERROR(enter_network_namespace(profile.network_namespace));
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
    ASSIGN_OR_RETURN(const std::string prefix, make_host_name_prefix());
    RETURN_IF_ERROR(remove_orphaned_hosts(*client_, prefix));
    const std::string name = prefix + std::to_string(::getpid());
    initiator.host_nqn = "nqn.2025-01.example.dyad:" + name;
    const api::Json body{{"name", name}, {"nqn", initiator.host_nqn}, {"all_volumes", true}};
    RETURN_IF_ERROR(client_->send_change("POST", "/v1/hosts", body.dump()).status());
    host_name_ = name;
  }
  return {};
}

}  // namespace dyad::load
