// Plans the declared hosts, without their mappings.
#include <absl/strings/escaping.h>

#include "common/config/names.h"
#include "common/declaration/planner.h"
#include "common/nvme_wire/nvme_authentication.h"

namespace dyad {
namespace {

std::string generate_key(RandomSource fill_random) {
  std::string key(32, '\0');
  fill_random(std::as_writable_bytes(std::span(key)));
  return key;
}

// The random secrets refuse each login until an administrator sets the real ones.
Status plan_new_host(Planner& planner, const HostDeclaration& declared) {
  const std::string& name = declared.name;
  NameList details;
  for (const auto& [key, value] : {std::pair("nqn", declared.nqn), {"iqn", declared.iqn}}) {
    if (!value.empty()) {
      details.push_back(value);
      RETURN_IF_ERROR(planner.locate(
          declared, key,
          std::string_view(key) == "nqn" ? validate_nqn(value) : validate_iqn(value)));
    }
  }
  RETURN_IF_ERROR(planner.locate(
      declared, "name",
      add_host(planner.config, {.name = name, .nqn = declared.nqn, .iqn = declared.iqn})));
  if (declared.requires_chap) {
    const ChapSpec chap{name, absl::BytesToHexString(generate_key(planner.fill_random))};
    RETURN_IF_ERROR(
        planner.locate(declared, "requires_chap", set_host_chap(planner.config, name, chap, {})));
    details.push_back(fmt::format("no iSCSI login until 'dyad host set-chap {}'", name));
  }
  if (declared.requires_dhchap) {
    const std::string secret = nvme::format_dhchap_secret(generate_key(planner.fill_random));
    RETURN_IF_ERROR(planner.locate(declared, "requires_dhchap",
                                   set_host_dhchap(planner.config, name, secret, "")));
    details.push_back(fmt::format("no NVMe connection until 'dyad host set-dhchap {}'", name));
  }
  planner.add_change({"create", "host", name, format_name_list(details)});
  return {};
}

Status plan_iqn(Planner& planner, const HostDeclaration& declared, const wire::HostConfig& host) {
  if (host.iqn() == declared.iqn || is_same_iqn(host.iqn(), declared.iqn)) {
    return {};
  }
  if (!host.iqn().empty() && !planner.options.should_prune) {
    return make_error(StatusCode::kFailedPrecondition,
                      "host '{}' has the IQN {}: ending that initiator's access needs --prune",
                      host.name(), host.iqn());
  }
  planner.add_change(
      {"update", "host", declared.name, declared.iqn.empty() ? "no IQN" : declared.iqn, true});
  return set_host_iqn(planner.config, declared.name, declared.iqn);
}

Status plan_existing_host(Planner& planner, const HostDeclaration& declared,
                          const wire::HostConfig& host) {
  if (host.nqn() != declared.nqn) {
    return planner.locate(
        declared, "nqn",
        make_input_error("host '{}' has {}, which cannot change: remove the host first",
                         host.name(), host.nqn().empty() ? "no NQN" : "the NQN " + host.nqn()));
  }
  RETURN_IF_ERROR(planner.locate(declared, "iqn", plan_iqn(planner, declared, host)));
  const bool lacks_chap = declared.requires_chap && !host.has_chap();
  if (lacks_chap || (declared.requires_dhchap && host.dhchap_host_secret().empty())) {
    const std::string method = lacks_chap ? "chap" : "dhchap";
    return planner.locate(declared, "requires_" + method,
                          make_error(StatusCode::kFailedPrecondition,
                                     "host '{0}' has no such secret: run 'dyad host set-{1} {0}'",
                                     host.name(), method));
  }
  return {};
}

Status plan_relogin_delay(Planner& planner, const HostDeclaration& declared) {
  ASSIGN_OR_RETURN(const wire::HostConfig* host, find_host(planner.config, declared.name));
  if ((host->skips_relogin_delay() && !host->iqn().empty()) == declared.skip_relogin_delay) {
    return {};
  }
  planner.add_change({"update", "host", declared.name,
                      fmt::format("skip_relogin_delay {}", declared.skip_relogin_delay), true});
  return set_host_relogin_delay(planner.config, declared.name, declared.skip_relogin_delay);
}

}  // namespace

Status plan_hosts(Planner& planner) {
  // Existing hosts come first, because a new one can take the IQN that another gives up.
  for (const HostDeclaration& declared : planner.declaration.hosts) {
    if (const auto host = find_host(planner.config, declared.name); host.ok()) {
      RETURN_IF_ERROR(plan_existing_host(planner, declared, **host));
    }
  }
  for (const HostDeclaration& declared : planner.declaration.hosts) {
    if (!find_host(planner.config, declared.name).ok()) {
      RETURN_IF_ERROR(plan_new_host(planner, declared));
    }
    RETURN_IF_ERROR(
        planner.locate(declared, "skip_relogin_delay", plan_relogin_delay(planner, declared)));
  }
  return {};
}

}  // namespace dyad
