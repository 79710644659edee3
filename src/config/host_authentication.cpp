#include "config/host_authentication.h"

#include "config/host_edits.h"
#include "wire/nvme_authentication.h"

namespace dyad {
namespace {

// An empty `secret` has an empty key.
StatusOr<std::string> parse_key(std::string_view field_name, const std::string& secret) {
  if (secret.empty()) {
    return secret;
  }
  const auto parsed = nvme::parse_dhchap_secret(secret);
  if (!parsed.ok()) {
    return make_input_error("{} is invalid: {}", field_name, get_message(parsed.status()));
  }
  return parsed->key;
}

}  // namespace

Status set_host_dhchap(wire::ArrayConfig& config, std::string_view name,
                       const std::string& host_secret, const std::string& controller_secret) {
  RETURN_IF_ERROR(find_host(config, name).status());
  wire::HostConfig& host =
      *std::find_if(config.mutable_hosts()->begin(), config.mutable_hosts()->end(),
                    [&](const wire::HostConfig& candidate) { return candidate.name() == name; });
  ASSIGN_OR_RETURN(const std::string host_key, parse_key("host_secret", host_secret));
  ASSIGN_OR_RETURN(const std::string controller_key,
                   parse_key("controller_secret", controller_secret));
  if (!controller_key.empty() && (host_key.empty() || host_key == controller_key)) {
    return make_input_error("controller_secret needs a host_secret with a different key");
  }
  if (!host_key.empty() && host.nqn().empty()) {
    return make_error(StatusCode::kFailedPrecondition, "host '{}' has no NQN", name);
  }
  host.set_dhchap_host_secret(host_secret);
  host.set_dhchap_controller_secret(controller_secret);
  return {};
}

}  // namespace dyad
