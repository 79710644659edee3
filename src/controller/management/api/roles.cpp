#include "controller/management/api/roles.h"

#include "common/config/host_edits.h"

namespace dyad::api {
namespace {

struct RoleRule {
  std::string_view method;
  std::string_view path_pattern;
  Role role;
};

// A read-only route changes nothing, and returns neither a secret nor a volume's data. A
// provisioner's route deletes and overwrites nothing, ends no access, and changes no credential.
// Every listed change is routine, so the routes of admin that are not routine are absent.
constexpr auto role_rules = std::to_array<RoleRule>({
    {"GET", "/metrics", Role::read_only},
    {"GET", "/v1/audit", Role::read_only},
    {"GET", "/v1/audit/forwarding", Role::read_only},
    {"GET", "/v1/certificate", Role::read_only},
    {"GET", "/v1/configuration", Role::read_only},
    {"GET", "/v1/controllers/*", Role::read_only},
    {"GET", "/v1/deleted-volumes", Role::read_only},
    {"GET", "/v1/drives", Role::read_only},
    {"GET", "/v1/events", Role::read_only},
    {"GET", "/v1/host-groups", Role::read_only},
    {"GET", "/v1/host-groups/*", Role::read_only},
    {"GET", "/v1/hosts", Role::read_only},
    {"GET", "/v1/hosts/*", Role::read_only},
    {"GET", "/v1/imports", Role::read_only},
    {"GET", "/v1/log", Role::read_only},
    {"GET", "/v1/ping", Role::read_only},
    {"GET", "/v1/pool", Role::read_only},
    {"GET", "/v1/routes", Role::read_only},
    {"GET", "/v1/schedules", Role::read_only},
    {"GET", "/v1/shutdown", Role::read_only},
    {"GET", "/v1/snapshots", Role::read_only},
    {"GET", "/v1/snapshots/*", Role::read_only},
    {"GET", "/v1/statistics", Role::read_only},
    {"GET", "/v1/status", Role::read_only},
    {"GET", "/v1/timeline", Role::read_only},
    {"GET", "/v1/tokens", Role::read_only},
    {"GET", "/v1/upgrade", Role::read_only},
    {"GET", "/v1/volumes", Role::read_only},
    {"GET", "/v1/volumes/*", Role::read_only},
    {"GET", "/v1/volumes/*/changes", Role::read_only},
    {"GET", "/v1/volumes/*/lost-blocks", Role::read_only},
    {"GET", "/v1/volumes/*/reservations", Role::read_only},
    {"GET", "/v1/volumes/*/snapshots", Role::read_only},

    {"POST", "/v1/configuration", Role::provisioner},  // Its handler checks each planned change.
    {"POST", "/v1/host-groups", Role::provisioner},
    {"POST", "/v1/host-groups/*/add", Role::provisioner},
    {"POST", "/v1/host-groups/*/map", Role::provisioner},
    {"POST", "/v1/hosts", Role::provisioner},
    {"POST", "/v1/hosts/*/map", Role::provisioner},
    {"POST", "/v1/schedules", Role::provisioner},
    {"POST", "/v1/snapshots", Role::provisioner},
    {"POST", "/v1/volumes", Role::provisioner},
    {"POST", "/v1/volumes/*/clone", Role::provisioner},
    {"POST", "/v1/volumes/*/limits", Role::provisioner},
    {"POST", "/v1/volumes/*/resize", Role::provisioner},

    {"POST", "/v1/pool/scrub", Role::admin},
    {"POST", "/v1/resync-priority", Role::admin},
    {"POST", "/v1/upgrade/note", Role::admin},
    {"POST", "/v1/volumes/*/move", Role::admin},
});

const RoleRule* find_role_rule(std::string_view method, std::string_view path_pattern) {
  const auto* rule = std::ranges::find_if(role_rules, [&](const RoleRule& candidate) {
    return candidate.method == method && candidate.path_pattern == path_pattern;
  });
  return rule != role_rules.end() ? rule : nullptr;
}

bool has_changed_access(const wire::ArrayConfig& config, const wire::HostConfig& before,
                        const wire::HostConfig& after) {
  if (before.maps_all_read_only() == after.maps_all_read_only() &&
      std::ranges::equal(before.read_only_volume_ids(), after.read_only_volume_ids())) {
    return false;
  }
  return std::ranges::any_of(config.volumes(), [&](const wire::VolumeConfig& volume) {
    return is_volume_mapped(before, volume.id()) &&
           is_mapping_read_only(before, volume.id()) != is_mapping_read_only(after, volume.id());
  });
}

}  // namespace

Role get_required_role(std::string_view method, std::string_view path_pattern) {
  const RoleRule* rule = find_role_rule(method, path_pattern);
  return rule != nullptr ? rule->role : Role::admin;
}

bool is_routine_route(std::string_view method, std::string_view path_pattern) {
  return find_role_rule(method, path_pattern) != nullptr;
}

Status check_role(const wire::TokenConfig& token, Role required_role, std::string_view action) {
  if (get_role(token) < required_role) {
    return make_error(StatusCode::kPermissionDenied, "token '{}' is {}{}, and {} needs the role {}",
                      token.name(), get_role(token) == Role::provisioner ? "a " : "",
                      to_string(get_role(token)), action, to_string(required_role));
  }
  return {};
}

Status check_side_effects(const wire::TokenConfig& token, const wire::ArrayConfig& before,
                          const wire::ArrayConfig& after) {
  if (get_role(token) == Role::admin) {
    return {};
  }
  for (const wire::HostConfig& host : before.hosts()) {
    if (has_changed_access(before, host, *find_host(after, host.name()).value_or(&host))) {
      return check_role(token, Role::admin, "changing a mapping's access");
    }
  }
  return after.store().deleted_volumes_size() < before.store().deleted_volumes_size()
             ? check_role(token, Role::admin, "erasing a deleted volume to make room")
             : Status();
}

}  // namespace dyad::api
