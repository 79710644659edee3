// Finds what the declaration lacks, and removes it if the options say so.
#include <absl/container/flat_hash_set.h>

#include "common/base/units.h"
#include "common/config/luns.h"
#include "common/config/schedule_edits.h"
#include "common/config/snapshot_rules.h"
#include "common/config/volume_deletion.h"
#include "common/declaration/planner.h"

namespace dyad {
namespace {

using DeclaredNames = absl::flat_hash_set<std::string>;

template <typename Object>
const Object* find_declared(const std::vector<Object>& objects, const std::string& name) {
  const auto object = std::ranges::find(objects, name, &Object::name);
  return object != objects.end() ? &*object : nullptr;
}

void insert_mapped_names(const MappingDeclaration& object, DeclaredNames& names) {
  names.insert(object.volumes.begin(), object.volumes.end());
  names.insert(object.read_only_volumes.begin(), object.read_only_volumes.end());
}

Status plan_removal(Planner& planner, PlannedChange change, absl::FunctionRef<Status()> remove) {
  change.needs_admin = true;
  if (!planner.options.should_prune) {
    planner.plan.prunable_changes.push_back(std::move(change));
    return {};
  }
  if (const Status status = remove(); !status.ok()) {
    return make_error(status.code(), "cannot prune {} '{}': {}", change.kind, change.name,
                      get_message(status));
  }
  planner.add_change(std::move(change));
  return {};
}

Status prune_group(Planner& planner, const wire::HostGroupConfig& group) {
  wire::ArrayConfig& config = planner.config;
  const std::string& name = group.name();
  const GroupDeclaration* declared = find_declared(planner.declaration.host_groups, name);
  if (declared == nullptr) {
    return plan_removal(planner, {"delete", "host-group", name},
                        [&] { return delete_host_group(config, name); });
  }
  NameList hosts = list_group_members(config, name);
  std::erase_if(hosts, [&](const auto& host) { return std::ranges::count(declared->hosts, host); });
  if (!hosts.empty()) {
    RETURN_IF_ERROR(plan_removal(planner, {"remove", "host-group", name, format_name_list(hosts)},
                                 [&] { return remove_group_members(config, name, hosts); }));
  }
  DeclaredNames declared_names;
  insert_mapped_names(*declared, declared_names);
  NameList volumes;
  for (const wire::GroupMapping& mapping : group.mappings()) {
    const wire::VolumeConfig* volume = find_volume_by_id(config, mapping.volume_id());
    if (volume != nullptr && !declared_names.contains(volume->name())) {
      volumes.push_back(volume->name());
    }
  }
  return volumes.empty()
             ? Status()
             : plan_removal(planner, {"unmap", "host-group", name, format_name_list(volumes)},
                            [&] { return unmap_group_volumes(config, name, volumes); });
}

Status prune_host_mappings(Planner& planner, const HostDeclaration& declared,
                           const wire::HostConfig& host) {
  if (!declared.all_volumes.empty()) {
    return {};
  }
  DeclaredNames declared_names;
  insert_mapped_names(declared, declared_names);
  for (const GroupDeclaration& group : planner.declaration.host_groups) {
    if (std::ranges::count(group.hosts, declared.name) > 0) {
      insert_mapped_names(group, declared_names);
    }
  }
  VolumeSelection volumes;
  for (const wire::VolumeConfig& volume : planner.config.volumes()) {
    if (is_volume_mapped(host, volume.id()) && !declared_names.contains(volume.name())) {
      volumes.names.push_back(volume.name());
    }
  }
  if (volumes.names.empty() && !host.maps_all_volumes()) {
    return {};
  }
  NameList descriptions = volumes.names;
  if (host.maps_all_volumes()) {
    descriptions.emplace_back("future volumes");
  }
  return plan_removal(planner, {"unmap", "host", declared.name, format_name_list(descriptions)},
                      [&] { return unmap_volumes(planner.config, declared.name, volumes); });
}

Status prune_host(Planner& planner, const std::string& name) {
  const HostDeclaration* declared = find_declared(planner.declaration.hosts, name);
  if (declared == nullptr) {
    return plan_removal(planner, {"delete", "host", name},
                        [&] { return remove_host(planner.config, name); });
  }
  ASSIGN_OR_RETURN(const wire::HostConfig* host, find_host(planner.config, name));
  return prune_host_mappings(planner, *declared, *host);
}

// Releases the LUNs of `volumes` at each host that maps all, and hides that flag of the returned
// hosts. Otherwise each deletion would rewrite the LUN history of each of them.
std::vector<wire::HostConfig*> release_luns_together(
    wire::ArrayConfig& config, const std::vector<const wire::VolumeConfig*>& volumes) {
  std::vector<wire::HostConfig*> hosts;
  for (wire::HostConfig& host : *config.mutable_hosts()) {
    if (host.maps_all_volumes()) {
      release_luns(config, host, volumes);
      host.set_maps_all_volumes(false);
      hosts.push_back(&host);
    }
  }
  return hosts;
}

Status prune_volumes(Planner& planner, bool has_extents) {
  std::vector<PlannedChange> deletions;
  std::vector<const wire::VolumeConfig*> volumes;
  for (const wire::VolumeConfig& volume : planner.config.volumes()) {
    if (volume.extents().empty() != has_extents &&
        find_declared(planner.declaration.volumes, volume.name()) == nullptr) {
      volumes.push_back(&volume);
      deletions.push_back({"delete", "volume", volume.name(),
                           check_snapshot_support(planner.config, volume).ok()
                               ? "kept for " + format_duration(deleted_volume_retention)
                               : "its data is destroyed at once"});
    }
  }
  const std::vector<wire::HostConfig*> hosts_with_all_volumes =
      planner.options.should_prune ? release_luns_together(planner.config, volumes)
                                   : std::vector<wire::HostConfig*>();
  for (const PlannedChange& deletion : deletions) {
    // A mapping that remains is declared, and a later step reports its line.
    RETURN_IF_ERROR(plan_removal(planner, deletion, [&] {
      return retain_volume(planner.config, deletion.name, /*force=*/true,
                           planner.options.unix_time_ms);
    }));
  }
  for (wire::HostConfig* host : hosts_with_all_volumes) {
    host->set_maps_all_volumes(true);
  }
  return reconcile_host_groups(planner.config);
}

}  // namespace

Status plan_removals(Planner& planner) {
  const wire::ArrayConfig& original = planner.original;
  for (const wire::ScheduleConfig& schedule : original.store().schedules()) {
    // An export omits a schedule whose volumes are all deleted. It ends when they are erased.
    if (find_declared(planner.declaration.schedules, schedule.name()) == nullptr &&
        !list_scheduled_volumes(original, schedule).empty()) {
      RETURN_IF_ERROR(plan_removal(planner, {"delete", "schedule", schedule.name()}, [&] {
        return delete_schedule(planner.config, schedule.name());
      }));
    }
  }
  for (const wire::HostGroupConfig& group : original.host_groups()) {
    RETURN_IF_ERROR(prune_group(planner, group));
  }
  for (const wire::HostConfig& host : original.hosts()) {
    RETURN_IF_ERROR(prune_host(planner, host.name()));
  }
  return prune_volumes(planner, /*has_extents=*/false);
}

Status plan_extent_removals(Planner& planner) {
  return prune_volumes(planner, /*has_extents=*/true);
}

}  // namespace dyad
