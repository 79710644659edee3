#include "common/config/host_group_edits.h"

#include <algorithm>
#include <set>

#include "common/config/field_checks.h"
#include "common/config/luns.h"
#include "common/config/names.h"
#include "common/config/volume_edits.h"

namespace dyad {
namespace {

using Hosts = std::vector<wire::HostConfig*>;
using Volumes = std::vector<const wire::VolumeConfig*>;
using GroupMappings = std::map<VolumeId, wire::GroupMapping>;

StatusOr<wire::HostGroupConfig*> find_mutable_group(wire::ArrayConfig& config,
                                                    std::string_view name) {
  ASSIGN_OR_RETURN(const wire::HostGroupConfig* group, find_host_group(config, name));
  return const_cast<wire::HostGroupConfig*>(group);
}

template <typename Predicate>
Hosts select_hosts(wire::ArrayConfig& config, Predicate is_selected) {
  Hosts hosts;
  for (wire::HostConfig& host : *config.mutable_hosts()) {
    if (is_selected(host)) {
      hosts.push_back(&host);
    }
  }
  return hosts;
}

Hosts select_members(wire::ArrayConfig& config, std::string_view name) {
  return select_hosts(config, [&](const wire::HostConfig& host) { return host.group() == name; });
}

StatusOr<Hosts> find_named_hosts(wire::ArrayConfig& config, const NameList& names) {
  const std::set<std::string> unique_names(names.begin(), names.end());
  for (const std::string& name : unique_names) {
    RETURN_IF_ERROR(find_host(config, name).status());
  }
  return select_hosts(
      config, [&](const wire::HostConfig& host) { return unique_names.contains(host.name()); });
}

StatusOr<Volumes> find_named_volumes(const wire::ArrayConfig& config, const NameList& names) {
  Volumes volumes;
  for (const std::string& name : std::set(names.begin(), names.end())) {
    ASSIGN_OR_RETURN(volumes.emplace_back(), find_volume(config, name));
  }
  std::ranges::sort(volumes, {}, &wire::VolumeConfig::id);
  return volumes;
}

GroupMappings load_mappings(const wire::HostGroupConfig& group) {
  GroupMappings mappings;
  for (const wire::GroupMapping& mapping : group.mappings()) {
    mappings.emplace_hint(mappings.end(), mapping.volume_id(), mapping);
  }
  return mappings;
}

void store_mappings(const GroupMappings& mappings, wire::HostGroupConfig& group) {
  group.clear_mappings();
  for (const auto& [volume_id, mapping] : mappings) {
    *group.add_mappings() = mapping;
  }
}

Volumes list_group_volumes(const wire::ArrayConfig& config, const GroupMappings& mappings) {
  Volumes volumes;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    if (mappings.contains(volume.id())) {
      volumes.push_back(&volume);
    }
  }
  return volumes;
}

void set_membership(google::protobuf::RepeatedField<uint32_t>& sorted_ids, VolumeId volume_id,
                    bool is_member) {
  const auto position = std::lower_bound(sorted_ids.begin(), sorted_ids.end(), volume_id);
  const auto index = position - sorted_ids.begin();
  const bool was_member = position != sorted_ids.end() && *position == volume_id;
  if (was_member && !is_member) {
    sorted_ids.erase(position);
  } else if (!was_member && is_member) {
    sorted_ids.Add(volume_id);
    std::rotate(sorted_ids.begin() + index, sorted_ids.end() - 1, sorted_ids.end());
  }
}

// Chooses the LUN of each new mapping of a group.
class GroupLunChooser {
 public:
  GroupLunChooser(const wire::ArrayConfig& config, const wire::HostGroupConfig& group,
                  const Hosts& members) {
    for (const wire::GroupMapping& mapping : group.mappings()) {
      group_luns_.set(mapping.lun());
    }
    for (const wire::HostConfig* host : members) {
      if (!host->iqn().empty()) {
        member_luns_.emplace_back(config, *host);
      }
    }
  }

  // Prefers a LUN that a member has for the volume, then the default one, and then the lowest.
  uint32_t choose_lun(const wire::VolumeConfig& volume) {
    std::vector<uint32_t> candidates;
    for (const LunUsage& usage : member_luns_) {
      if (const std::optional<uint32_t> lun = usage.find_lun(volume.id())) {
        candidates.push_back(*lun);
      }
    }
    const uint32_t fallback_lun = candidates.empty() ? get_default_lun(volume) : candidates.front();
    if (get_default_lun(volume) < portable_lun_count) {
      candidates.push_back(get_default_lun(volume));
    }
    const LunSet unavailable_luns = list_unavailable_luns(volume.id());
    for (uint32_t lun = 0; lun < unavailable_luns.size(); ++lun) {
      candidates.push_back(lun);
    }
    const auto choice =
        std::ranges::find_if(candidates, [&](uint32_t lun) { return !unavailable_luns[lun]; });
    const uint32_t lun = choice != candidates.end() ? *choice : fallback_lun;
    group_luns_.set(lun);
    return lun;
  }

 private:
  // A member that maps the volume keeps its LUN, so it restricts nothing.
  LunSet list_unavailable_luns(VolumeId volume_id) const {
    LunSet luns = group_luns_;
    for (const LunUsage& usage : member_luns_) {
      luns |= usage.find_lun(volume_id) ? LunSet() : usage.list_unavailable_luns(volume_id);
    }
    return luns;
  }

  LunSet group_luns_;
  std::vector<LunUsage> member_luns_;
};

void grant_mappings(const wire::ArrayConfig& config, const wire::HostGroupConfig& group,
                    wire::HostConfig& host) {
  const LunUsage usage(config, host);
  std::map<VolumeId, uint32_t> luns = list_luns(config, host);
  LunSet granted_luns;
  for (const wire::GroupMapping& mapping : group.mappings()) {
    const VolumeId volume_id = mapping.volume_id();
    if (!luns.contains(volume_id) && !granted_luns[mapping.lun()] &&
        !usage.list_unavailable_luns(volume_id)[mapping.lun()]) {
      luns[volume_id] = mapping.lun();
      granted_luns.set(mapping.lun());
    }
    set_membership(*host.mutable_volume_ids(), volume_id, true);
    set_membership(*host.mutable_read_only_volume_ids(), volume_id, mapping.read_only());
  }
  assign_luns(config, luns, host);
}

void revoke_mappings(wire::ArrayConfig& config, const Volumes& volumes, wire::HostConfig& host) {
  release_luns(config, host, volumes);
  for (const wire::VolumeConfig* volume : volumes) {
    set_membership(*host.mutable_volume_ids(), volume->id(), false);
    set_membership(*host.mutable_read_only_volume_ids(), volume->id(), false);
  }
}

StatusOr<Hosts> find_joining_hosts(wire::ArrayConfig& config, const std::string& name,
                                   const NameList& host_names) {
  ASSIGN_OR_RETURN(Hosts hosts, find_named_hosts(config, host_names));
  std::erase_if(hosts, [&](const wire::HostConfig* host) { return host->group() == name; });
  for (const wire::HostConfig* host : hosts) {
    if (!host->group().empty()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "host '{}' is in host group '{}': remove it there first", host->name(),
                        host->group());
    }
    if (host->maps_all_volumes()) {
      return make_error(
          StatusCode::kFailedPrecondition,
          "host '{}' maps all volumes, which a group's member cannot: map them by name",
          host->name());
    }
  }
  if (hosts.size() + list_group_members(config, name).size() > max_group_member_count) {
    return make_error(StatusCode::kResourceExhausted, "a host group has at most {} members",
                      max_group_member_count);
  }
  return hosts;
}

Status check_member_mappings(const wire::ArrayConfig& config, const wire::HostGroupConfig& group,
                             const wire::HostConfig& host) {
  if (host.maps_all_volumes()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "host '{}' is in host group '{}', so it cannot map all volumes", host.name(),
                      group.name());
  }
  for (const wire::GroupMapping& mapping : group.mappings()) {
    if (!is_volume_mapped(host, mapping.volume_id()) ||
        is_mapping_read_only(host, mapping.volume_id()) != mapping.read_only()) {
      return make_error(
          StatusCode::kFailedPrecondition,
          "host '{}' has volume '{}' through host group '{}': use 'dyad host-group'", host.name(),
          list_group_volumes(config, {{mapping.volume_id(), mapping}}).front()->name(),
          group.name());
    }
  }
  return {};
}

}  // namespace

StatusOr<const wire::HostGroupConfig*> find_host_group(const wire::ArrayConfig& config,
                                                       std::string_view name) {
  for (const wire::HostGroupConfig& group : config.host_groups()) {
    if (group.name() == name) {
      return &group;
    }
  }
  return make_error(StatusCode::kNotFound, "host group '{}' does not exist", name);
}

NameList list_group_members(const wire::ArrayConfig& config, std::string_view group_name) {
  NameList names;
  for (const wire::HostConfig& host : config.hosts()) {
    if (host.group() == group_name) {
      names.push_back(host.name());
    }
  }
  return names;
}

Status create_host_group(wire::ArrayConfig& config, const std::string& name,
                         const NameList& host_names) {
  RETURN_IF_ERROR(validate_name("host group", name));
  if (find_host_group(config, name).ok()) {
    return make_error(StatusCode::kAlreadyExists, "host group '{}' already exists", name);
  }
  if (config.host_groups_size() >= max_host_group_count) {
    return make_error(StatusCode::kResourceExhausted, "the array is at its limit of {} host groups",
                      max_host_group_count);
  }
  RETURN_IF_ERROR(find_joining_hosts(config, name, host_names).status());
  config.add_host_groups()->set_name(name);
  return add_group_members(config, name, host_names);
}

Status delete_host_group(wire::ArrayConfig& config, const std::string& name) {
  RETURN_IF_ERROR(find_host_group(config, name).status());
  std::ranges::for_each(select_members(config, name), &wire::HostConfig::clear_group);
  auto& groups = *config.mutable_host_groups();
  groups.erase(std::find_if(groups.begin(), groups.end(),
                            [&](const auto& group) { return group.name() == name; }));
  return {};
}

Status add_group_members(wire::ArrayConfig& config, const std::string& name,
                         const NameList& host_names) {
  ASSIGN_OR_RETURN(const wire::HostGroupConfig* group, find_host_group(config, name));
  ASSIGN_OR_RETURN(const Hosts hosts, find_joining_hosts(config, name, host_names));
  for (wire::HostConfig* host : hosts) {
    host->set_group(name);
    grant_mappings(config, *group, *host);
  }
  return {};
}

Status remove_group_members(wire::ArrayConfig& config, const std::string& name,
                            const NameList& host_names) {
  ASSIGN_OR_RETURN(const wire::HostGroupConfig* group, find_host_group(config, name));
  ASSIGN_OR_RETURN(const Hosts hosts, find_named_hosts(config, host_names));
  for (const wire::HostConfig* host : hosts) {
    if (host->group() != name) {
      return make_error(StatusCode::kNotFound, "host '{}' is not in host group '{}'", host->name(),
                        name);
    }
  }
  const Volumes volumes = list_group_volumes(config, load_mappings(*group));
  for (wire::HostConfig* host : hosts) {
    host->clear_group();
    revoke_mappings(config, volumes, *host);
  }
  return {};
}

Status map_group_volumes(wire::ArrayConfig& config, const std::string& name,
                         const NameList& volume_names, bool is_read_only) {
  ASSIGN_OR_RETURN(wire::HostGroupConfig * group, find_mutable_group(config, name));
  ASSIGN_OR_RETURN(const Volumes volumes, find_named_volumes(config, volume_names));
  const Hosts members = select_members(config, name);
  GroupLunChooser chooser(config, *group, members);
  GroupMappings mappings = load_mappings(*group);
  for (const wire::VolumeConfig* volume : volumes) {
    const auto [entry, is_new] = mappings.try_emplace(volume->id());
    entry->second.set_volume_id(volume->id());
    entry->second.set_read_only(is_read_only);
    if (is_new) {
      entry->second.set_lun(chooser.choose_lun(*volume));
    }
  }
  store_mappings(mappings, *group);
  for (wire::HostConfig* host : members) {
    grant_mappings(config, *group, *host);
  }
  return {};
}

Status unmap_group_volumes(wire::ArrayConfig& config, const std::string& name,
                           const NameList& volume_names) {
  ASSIGN_OR_RETURN(wire::HostGroupConfig * group, find_mutable_group(config, name));
  ASSIGN_OR_RETURN(Volumes volumes, find_named_volumes(config, volume_names));
  GroupMappings mappings = load_mappings(*group);
  // A member keeps its own mapping of a volume that the group lacks.
  std::erase_if(
      volumes, [&](const wire::VolumeConfig* volume) { return mappings.erase(volume->id()) == 0; });
  store_mappings(mappings, *group);
  for (wire::HostConfig* host : select_members(config, name)) {
    revoke_mappings(config, volumes, *host);
  }
  return {};
}

Status reconcile_host_groups(wire::ArrayConfig& config) {
  std::vector<VolumeId> volume_ids;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    volume_ids.push_back(volume.id());
  }
  std::ranges::sort(volume_ids);
  const auto is_deleted = [&](const wire::GroupMapping& mapping) {
    return !std::ranges::binary_search(volume_ids, mapping.volume_id());
  };
  for (wire::HostGroupConfig& group : *config.mutable_host_groups()) {
    auto& mappings = *group.mutable_mappings();
    mappings.erase(std::remove_if(mappings.begin(), mappings.end(), is_deleted), mappings.end());
    for (const wire::HostConfig* host : select_members(config, group.name())) {
      RETURN_IF_ERROR(check_member_mappings(config, group, *host));
    }
  }
  return {};
}

Status validate_host_groups(const wire::ArrayConfig& config) {
  RETURN_IF_ERROR(
      check_range("host_group_count", config.host_groups_size(), 0, max_host_group_count));
  std::set<std::string> names{""};
  for (const wire::HostGroupConfig& group : config.host_groups()) {
    RETURN_IF_ERROR(insert_unique("host group", group.name(), names));
    VolumeId previous_id = 0;
    for (const wire::GroupMapping& mapping : group.mappings()) {
      if (mapping.volume_id() <= previous_id || mapping.lun() >= max_volume_count) {
        return make_input_error("host group {} has an invalid mapping of volume_id={}",
                                group.name(), mapping.volume_id());
      }
      previous_id = mapping.volume_id();
    }
  }
  for (const wire::HostConfig& host : config.hosts()) {
    if (!names.contains(host.group())) {
      return make_input_error("the group of host {} does not exist", host.name());
    }
  }
  return {};
}

}  // namespace dyad
