#include "common/declaration/declaration.h"

#include <absl/container/flat_hash_set.h>

#include "common/config/host_group_edits.h"
#include "common/config/luns.h"
#include "common/config/names.h"
#include "common/config/schedule_edits.h"
#include "common/config/snapshot_rules.h"

namespace dyad {
namespace {

using NameSet = absl::flat_hash_set<std::string>;

GroupDeclaration export_group(const wire::ArrayConfig& config, const wire::HostGroupConfig& group) {
  GroupDeclaration result;
  result.name = group.name();
  result.hosts = list_group_members(config, group.name());
  for (const wire::GroupMapping& mapping : group.mappings()) {
    if (const wire::VolumeConfig* volume = find_volume_by_id(config, mapping.volume_id())) {
      (mapping.read_only() ? result.read_only_volumes : result.volumes).push_back(volume->name());
      result.luns[volume->name()] = get_host_visible_lun(mapping.lun());
    }
  }
  return result;
}

// It omits the mappings of the host's group, but not a LUN that differs from the group's.
void export_host_mappings(const wire::ArrayConfig& config, const wire::HostConfig& host,
                          HostDeclaration& result) {
  std::map<VolumeId, uint32_t> group_luns;
  if (const auto group = find_host_group(config, host.group()); group.ok()) {
    for (const wire::GroupMapping& mapping : (*group)->mappings()) {
      group_luns[mapping.volume_id()] = mapping.lun();
    }
  }
  for (const auto& [volume_id, lun] : list_luns(config, host)) {
    const std::string& name = find_volume_by_id(config, volume_id)->name();
    const auto group_lun = group_luns.find(volume_id);
    if (!host.iqn().empty() && (group_lun == group_luns.end() || group_lun->second != lun)) {
      result.luns[name] = get_host_visible_lun(lun);
    }
    if (group_lun != group_luns.end() || host.maps_all_read_only()) {
      continue;
    }
    if (is_mapping_read_only(host, volume_id)) {
      result.read_only_volumes.push_back(name);
    } else if (!host.maps_all_volumes()) {
      result.volumes.push_back(name);
    }
  }
}

HostDeclaration export_host(const wire::ArrayConfig& config, const wire::HostConfig& host) {
  HostDeclaration result;
  result.name = host.name();
  result.nqn = host.nqn();
  result.iqn = host.iqn();
  if (host.maps_all_volumes()) {
    result.all_volumes = host.maps_all_read_only() ? "read-only" : "read-write";
  }
  result.skip_relogin_delay = host.skips_relogin_delay() && !host.iqn().empty();
  result.requires_chap = host.has_chap();
  result.requires_dhchap = !host.dhchap_host_secret().empty();
  export_host_mappings(config, host, result);
  return result;
}

Status insert_names(const std::vector<std::string>& names, NameSet& known_names) {
  for (const std::string& name : names) {
    if (!known_names.insert(name).second) {
      return make_input_error("'{}' is listed twice", name);
    }
  }
  return {};
}

Status validate_declared_luns(const MappingDeclaration& object) {
  std::map<uint64_t, std::string_view> names_by_lun;
  for (const auto& [name, lun] : object.luns) {
    if (get_stored_lun(lun) >= max_volume_count ||
        get_host_visible_lun(get_stored_lun(lun)) != lun) {
      return make_input_error("invalid LUN {} of volume '{}': expected 0 to {}, or {} to {}", lun,
                              name, portable_lun_count - 1,
                              get_host_visible_lun(portable_lun_count),
                              get_host_visible_lun(max_volume_count - 1));
    }
    if (const auto [entry, is_new] = names_by_lun.emplace(lun, name); !is_new) {
      return make_input_error("volumes '{}' and '{}' both have LUN {}", entry->second, name, lun);
    }
  }
  return {};
}

Status validate_mappings(const Declaration& declaration, const MappingDeclaration& object) {
  NameSet names;
  RETURN_IF_ERROR(
      locate_error(declaration, object, "volumes", insert_names(object.volumes, names)));
  RETURN_IF_ERROR(locate_error(declaration, object, "read_only_volumes",
                               insert_names(object.read_only_volumes, names)));
  return locate_error(declaration, object, "luns", validate_declared_luns(object));
}

Status validate_all_volumes(const HostDeclaration& host) {
  if (!host.all_volumes.empty() && host.all_volumes != "read-write" &&
      host.all_volumes != "read-only") {
    return make_input_error(R"(invalid all_volumes '{}': expected "read-write" or "read-only")",
                            host.all_volumes);
  }
  return host.all_volumes == "read-only" && !host.volumes.empty()
             ? make_input_error("a host that maps all volumes read-only has no writable 'volumes'")
             : Status();
}

template <typename Object>
Status validate_object_names(const Declaration& declaration, std::string_view kind,
                             const std::vector<Object>& objects) {
  NameSet names;
  for (const ObjectDeclaration& object : objects) {
    RETURN_IF_ERROR(locate_error(declaration, object, "name", validate_name(kind, object.name)));
    if (!names.insert(object.name).second) {
      return locate_error(declaration, object, "name",
                          make_input_error("{} '{}' is declared twice", kind, object.name));
    }
  }
  return {};
}

}  // namespace

Declaration export_declaration(const wire::ArrayConfig& config) {
  Declaration result{.version = declaration_version};
  for (const wire::VolumeConfig& volume : config.volumes()) {
    VolumeDeclaration& declared = result.volumes.emplace_back();
    declared.name = volume.name();
    declared.size_bytes = volume.size_bytes();
    declared.block_bytes = volume.block_bytes();
    declared.max_iops = volume.max_operations_per_second();
    declared.max_bytes_per_second = volume.max_bytes_per_second();
  }
  for (const wire::HostConfig& host : config.hosts()) {
    result.hosts.push_back(export_host(config, host));
  }
  for (const wire::HostGroupConfig& group : config.host_groups()) {
    result.host_groups.push_back(export_group(config, group));
  }
  for (const wire::ScheduleConfig& schedule : config.store().schedules()) {
    ScheduleDeclaration declared;
    declared.name = schedule.name();
    for (const wire::VolumeConfig* volume : list_scheduled_volumes(config, schedule)) {
      declared.volumes.push_back(volume->name());
    }
    declared.interval_seconds = schedule.interval_s();
    declared.retention_seconds = schedule.retention_s();
    declared.locked = schedule.is_locked();
    if (!declared.volumes.empty()) {
      result.schedules.push_back(std::move(declared));
    }
  }
  return result;
}

Status validate_declaration(const Declaration& declaration) {
  if (declaration.version != declaration_version) {
    return make_input_error("unsupported version {}: this release reads version {}",
                            declaration.version, declaration_version);
  }
  RETURN_IF_ERROR(validate_object_names(declaration, "volume", declaration.volumes));
  RETURN_IF_ERROR(validate_object_names(declaration, "host", declaration.hosts));
  RETURN_IF_ERROR(validate_object_names(declaration, "host group", declaration.host_groups));
  RETURN_IF_ERROR(validate_object_names(declaration, "schedule", declaration.schedules));
  for (const HostDeclaration& host : declaration.hosts) {
    RETURN_IF_ERROR(validate_mappings(declaration, host));
    RETURN_IF_ERROR(locate_error(declaration, host, "all_volumes", validate_all_volumes(host)));
  }
  NameSet member_names;
  for (const GroupDeclaration& group : declaration.host_groups) {
    RETURN_IF_ERROR(validate_mappings(declaration, group));
    RETURN_IF_ERROR(
        locate_error(declaration, group, "hosts", insert_names(group.hosts, member_names)));
  }
  return {};
}

Status locate_error(const Declaration& declaration, const ObjectDeclaration& object,
                    const std::string& key, const Status& status) {
  if (status.ok()) {
    return status;
  }
  const auto line = object.lines.find(object.lines.contains(key) ? key : "name");
  const std::string location = line != object.lines.end()
                                   ? fmt::format("{}:{}", declaration.source, line->second)
                                   : object.name;
  return make_error(status.code(), "{}: {}", location, get_message(status));
}

}  // namespace dyad
