// Plans the mappings of hosts and of host groups, and their LUNs.
//
// The edits choose a LUN for each new mapping, which settle_luns then replaces by the declared one.
#include <absl/container/flat_hash_set.h>

#include "common/config/luns.h"
#include "common/config/names.h"
#include "common/config/snapshot_rules.h"
#include "common/declaration/planner.h"

namespace dyad {
namespace {

using LunMap = std::map<VolumeId, uint32_t>;
// Returns whether a volume is mapped read-only, or nullopt if it is not mapped.
using AccessLookup = absl::FunctionRef<std::optional<bool>(VolumeId)>;
using MapEdit = absl::FunctionRef<Status(const NameList&, bool is_read_only)>;

StatusOr<VolumeId> find_planned_volume(const Planner& planner, const std::string& name) {
  if (const auto entry = planner.volume_ids.find(name); entry != planner.volume_ids.end()) {
    return entry->second;
  }
  return make_error(StatusCode::kNotFound, "volume '{}' is not declared{}", name,
                    planner.options.should_prune ? "" : ", and does not exist");
}

std::optional<bool> get_host_access(const wire::HostConfig& host, VolumeId volume_id) {
  return is_volume_mapped(host, volume_id) ? std::optional(is_mapping_read_only(host, volume_id))
                                           : std::nullopt;
}

const wire::GroupMapping* find_group_mapping(const wire::HostGroupConfig& group,
                                             VolumeId volume_id) {
  const auto mapping =
      std::ranges::lower_bound(group.mappings(), volume_id, {}, &wire::GroupMapping::volume_id);
  return mapping != group.mappings().end() && mapping->volume_id() == volume_id ? &*mapping
                                                                                : nullptr;
}

// Maps each declared volume that is not mapped with its declared access.
Status plan_declared_mappings(Planner& planner, const std::string& kind,
                              const MappingDeclaration& declared, AccessLookup get_access,
                              MapEdit map_names) {
  for (const bool is_read_only : {false, true}) {
    const std::string key = is_read_only ? "read_only_volumes" : "volumes";
    NameList names;
    bool changes_access = false;
    for (const std::string& name : is_read_only ? declared.read_only_volumes : declared.volumes) {
      const StatusOr<VolumeId> volume_id = find_planned_volume(planner, name);
      RETURN_IF_ERROR(planner.locate(declared, key, volume_id.status()));
      if (const std::optional<bool> access = get_access(*volume_id); access != is_read_only) {
        names.push_back(name);
        changes_access |= access.has_value() && *volume_id <= planner.original.last_volume_id();
      }
    }
    if (!names.empty()) {
      RETURN_IF_ERROR(planner.locate(declared, key, map_names(names, is_read_only)));
      planner.add_change({"map", kind, declared.name,
                          (is_read_only ? "read-only: " : "") + format_name_list(names),
                          changes_access});
    }
  }
  return {};
}

Status plan_all_volumes(Planner& planner, const HostDeclaration& declared,
                        const wire::HostConfig& host) {
  const bool is_read_only = declared.all_volumes == "read-only";
  if (!host.maps_all_volumes() || host.maps_all_read_only() != is_read_only) {
    planner.add_change({"map", "host", declared.name, "all volumes " + declared.all_volumes});
    return map_volumes(planner.config, declared.name, {.all = true, .is_read_only = is_read_only});
  }
  const absl::flat_hash_set<std::string> read_only_names(declared.read_only_volumes.begin(),
                                                         declared.read_only_volumes.end());
  NameList names;
  for (const VolumeId volume_id : host.read_only_volume_ids()) {
    const wire::VolumeConfig* volume = find_volume_by_id(planner.config, volume_id);
    if (!is_read_only && volume != nullptr && !read_only_names.contains(volume->name())) {
      names.push_back(volume->name());
    }
  }
  if (names.empty()) {
    return {};
  }
  planner.add_change({"map", "host", declared.name, format_name_list(names), true});
  return map_volumes(planner.config, declared.name, {.names = names});
}

Status plan_host_mappings(Planner& planner, const HostDeclaration& declared) {
  ASSIGN_OR_RETURN(const wire::HostConfig* host, find_host(planner.config, declared.name));
  if (!declared.all_volumes.empty()) {
    RETURN_IF_ERROR(
        planner.locate(declared, "all_volumes", plan_all_volumes(planner, declared, *host)));
  }
  return plan_declared_mappings(
      planner, "host", declared, [&](VolumeId id) { return get_host_access(*host, id); },
      [&](const NameList& names, bool is_read_only) {
        return map_volumes(planner.config, declared.name,
                           {.names = names, .is_read_only = is_read_only});
      });
}

Status make_lun_change_error(std::string_view name, uint32_t lun) {
  return make_error(StatusCode::kFailedPrecondition,
                    "volume '{}' is mapped at LUN {}, which cannot change: unmap it first", name,
                    get_host_visible_lun(lun));
}

StatusOr<LunMap> resolve_declared_luns(const Planner& planner, const MappingDeclaration& declared,
                                       AccessLookup get_access) {
  LunMap luns;
  for (const auto& [name, lun] : declared.luns) {
    ASSIGN_OR_RETURN(const VolumeId volume_id, find_planned_volume(planner, name));
    if (!get_access(volume_id)) {
      return make_input_error("'{}' has a LUN for volume '{}', but does not map it", declared.name,
                              name);
    }
    luns[volume_id] = get_stored_lun(lun);
  }
  return luns;
}

// Stores the declared LUNs in the group's new mappings, and adds them to `preferred_luns`.
Status settle_group_luns(Planner& planner, const LunMap& declared_luns,
                         const wire::HostGroupConfig& group, LunMap& preferred_luns) {
  const wire::HostGroupConfig& original =
      *find_host_group(planner.original, group.name())
           .value_or(&wire::HostGroupConfig::default_instance());
  for (const auto& [volume_id, lun] : declared_luns) {
    if (const wire::GroupMapping* mapping = find_group_mapping(original, volume_id);
        mapping != nullptr && mapping->lun() != lun) {
      return make_lun_change_error(find_volume_by_id(planner.config, volume_id)->name(),
                                   mapping->lun());
    }
    const_cast<wire::GroupMapping*>(find_group_mapping(group, volume_id))->set_lun(lun);
  }
  preferred_luns = declared_luns;
  return {};
}

Status plan_group(Planner& planner, const GroupDeclaration& declared, LunMap& preferred_luns) {
  wire::ArrayConfig& config = planner.config;
  const std::string& name = declared.name;
  if (!find_host_group(config, name).ok()) {
    RETURN_IF_ERROR(planner.locate(declared, "name", create_host_group(config, name, {})));
    planner.add_change({"create", "host-group", name});
  }
  const NameList members = list_group_members(config, name);
  NameList hosts = declared.hosts;
  std::erase_if(hosts, [&](const auto& host) { return std::ranges::count(members, host); });
  if (!hosts.empty()) {
    RETURN_IF_ERROR(planner.locate(declared, "hosts", add_group_members(config, name, hosts)));
    planner.add_change({"add", "host-group", name, format_name_list(hosts)});
  }
  ASSIGN_OR_RETURN(const wire::HostGroupConfig* group, find_host_group(config, name));
  const auto get_access = [&](VolumeId volume_id) {
    const wire::GroupMapping* mapping = find_group_mapping(*group, volume_id);
    return mapping != nullptr ? std::optional(mapping->read_only()) : std::nullopt;
  };
  RETURN_IF_ERROR(plan_declared_mappings(
      planner, "host-group", declared, get_access, [&](const NameList& names, bool is_read_only) {
        return map_group_volumes(config, name, names, is_read_only);
      }));
  const StatusOr<LunMap> luns = resolve_declared_luns(planner, declared, get_access);
  return planner.locate(
      declared, "luns",
      luns.ok() ? settle_group_luns(planner, *luns, *group, preferred_luns) : luns.status());
}

// A host cannot declare another access than its group gives it.
Status check_group_agrees(const Planner& planner, const HostDeclaration& declared,
                          const wire::HostConfig& host) {
  const auto group = find_host_group(planner.config, host.group());
  if (!group.ok()) {
    return {};
  }
  if (host.maps_all_volumes()) {
    return make_input_error("host '{}' is in host group '{}', so it cannot map all volumes",
                            host.name(), host.group());
  }
  for (const bool is_read_only : {false, true}) {
    for (const std::string& name : is_read_only ? declared.read_only_volumes : declared.volumes) {
      const wire::GroupMapping* mapping = find_group_mapping(**group, planner.volume_ids.at(name));
      if (mapping != nullptr && mapping->read_only() != is_read_only) {
        return make_input_error("host group '{}' gives host '{}' another access to volume '{}'",
                                host.group(), host.name(), name);
      }
    }
  }
  return {};
}

// A mapping gets the first of these: its LUN before the plan, the host's declared one, the group's
// declared one, and the one that the edits have chosen. Only the last two may be in use.
Status settle_luns(Planner& planner, const LunMap& declared_luns, const LunMap& group_luns,
                   wire::HostConfig& host) {
  const LunMap chosen_luns = list_luns(planner.config, host);
  LunMap luns;
  LunSet used_luns;
  const auto try_assign = [&](VolumeId volume_id, uint32_t lun) {
    if (!used_luns[lun] && chosen_luns.contains(volume_id) && luns.emplace(volume_id, lun).second) {
      used_luns.set(lun);
    }
  };
  const auto assign_free_luns = [&](const LunMap& candidates) {
    for (const auto& [volume_id, lun] : candidates) {
      try_assign(volume_id, lun);
    }
  };
  if (const auto original = find_host(planner.original, host.name());
      original.ok() && is_same_iqn((*original)->iqn(), host.iqn())) {
    assign_free_luns(list_luns(planner.original, **original));
  }
  for (const auto& [volume_id, lun] : declared_luns) {
    try_assign(volume_id, lun);
    const std::string& name = find_volume_by_id(planner.config, volume_id)->name();
    if (!luns.contains(volume_id)) {
      return make_error(StatusCode::kAlreadyExists,
                        "volume '{}' cannot have LUN {}: host '{}' has another volume there", name,
                        get_host_visible_lun(lun), host.name());
    }
    RETURN_IF_ERROR(luns[volume_id] == lun ? Status()
                                           : make_lun_change_error(name, luns[volume_id]));
  }
  assign_free_luns(group_luns);
  assign_free_luns(chosen_luns);
  if (luns != chosen_luns) {
    assign_luns(planner.config, luns, host);
  }
  return {};
}

Status plan_host_luns(Planner& planner, const HostDeclaration& declared, const LunMap& group_luns,
                      wire::HostConfig& host) {
  if (host.iqn().empty()) {
    return declared.luns.empty()
               ? Status()
               : make_input_error("host '{}' has no IQN, so it has no LUNs", host.name());
  }
  ASSIGN_OR_RETURN(const LunMap luns, resolve_declared_luns(planner, declared, [&](VolumeId id) {
                     return get_host_access(host, id);
                   }));
  return settle_luns(planner, luns, group_luns, host);
}

}  // namespace

Status plan_mappings(Planner& planner) {
  const Declaration& declaration = planner.declaration;
  for (const HostDeclaration& declared : declaration.hosts) {
    RETURN_IF_ERROR(plan_host_mappings(planner, declared));
  }
  std::map<std::string, LunMap> luns_by_group;
  for (const GroupDeclaration& declared : declaration.host_groups) {
    RETURN_IF_ERROR(plan_group(planner, declared, luns_by_group[declared.name]));
  }
  const HostDeclaration undeclared_host;
  for (wire::HostConfig& host : *planner.config.mutable_hosts()) {
    const auto entry = std::ranges::find(declaration.hosts, host.name(), &HostDeclaration::name);
    const HostDeclaration& declared = entry != declaration.hosts.end() ? *entry : undeclared_host;
    RETURN_IF_ERROR(planner.locate(declared, "name", check_group_agrees(planner, declared, host)));
    RETURN_IF_ERROR(planner.locate(
        declared, "luns", plan_host_luns(planner, declared, luns_by_group[host.group()], host)));
  }
  return {};
}

}  // namespace dyad
