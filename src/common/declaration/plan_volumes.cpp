// Plans the declared volumes and their schedules.
#include <set>

#include "common/base/units.h"
#include "common/config/schedule_edits.h"
#include "common/config/volume_edits.h"
#include "common/declaration/planner.h"

namespace dyad {
namespace {

bool is_volume_declared(const Planner& planner, const std::string& name) {
  return std::ranges::count(planner.declaration.volumes, name, &VolumeDeclaration::name) > 0;
}

Status plan_rename(Planner& planner, const VolumeDeclaration& declared) {
  const std::string& old_name = declared.renamed_from;
  if (!find_volume(planner.config, old_name).ok() ||
      (is_volume_declared(planner, old_name) && find_volume(planner.config, declared.name).ok())) {
    return {};
  }
  planner.add_change({"rename", "volume", declared.name, "from " + old_name, true});
  return rename_volume(planner.config, old_name, declared.name);
}

Status plan_creation(Planner& planner, const VolumeDeclaration& declared) {
  const int deleted_count = planner.config.store().deleted_volumes_size();
  RETURN_IF_ERROR(create_volume(planner.config, planner.options.drive_bytes,
                                {.name = declared.name,
                                 .size_bytes = declared.size_bytes,
                                 .block_bytes = static_cast<uint32_t>(declared.block_bytes),
                                 .partition_loads = planner.options.partition_loads},
                                planner.fill_random));
  const bool has_erased = planner.config.store().deleted_volumes_size() < deleted_count;
  if (has_erased && !planner.options.should_prune) {
    return make_error(StatusCode::kFailedPrecondition,
                      "volume '{}' needs the NSID of a deleted volume: --prune erases that one",
                      declared.name);
  }
  planner.add_change({"create", "volume", declared.name,
                      format_size(declared.size_bytes) +
                          (has_erased ? "; erases a deleted volume for its NSID" : ""),
                      has_erased});
  return {};
}

Status plan_size(Planner& planner, const VolumeDeclaration& declared) {
  RETURN_IF_ERROR(
      planner.locate(declared, "block_size", validate_volume_size(1, declared.block_bytes)));
  RETURN_IF_ERROR(planner.locate(declared, "size",
                                 validate_volume_size(declared.size_bytes, declared.block_bytes)));
  const StatusOr<const wire::VolumeConfig*> volume = find_volume(planner.config, declared.name);
  if (!volume.ok()) {
    return planner.locate(declared, "name", plan_creation(planner, declared));
  }
  if ((*volume)->block_bytes() != declared.block_bytes) {
    return planner.locate(declared, "block_size",
                          make_input_error("volume '{}' has block_size {}, which cannot change",
                                           declared.name, (*volume)->block_bytes()));
  }
  if ((*volume)->size_bytes() == round_up(declared.size_bytes, declared.block_bytes)) {
    return {};
  }
  planner.add_change({"resize", "volume", declared.name,
                      fmt::format("from {} to {}", format_size((*volume)->size_bytes()),
                                  format_size(declared.size_bytes))});
  return planner.locate(declared, "size",
                        resize_volume(planner.config, planner.options.drive_bytes, declared.name,
                                      declared.size_bytes));
}

Status plan_limit(Planner& planner, const VolumeDeclaration& declared, const std::string& key,
                  const VolumeLimitChange& change) {
  const uint64_t rate = change.operations_per_second.value_or(change.bytes_per_second.value_or(0));
  planner.add_change({"limit", "volume", declared.name,
                      rate == 0 ? "no " + key : fmt::format("{} {}", key, rate)});
  return planner.locate(declared, key, set_volume_limits(planner.config, declared.name, change));
}

Status plan_limits(Planner& planner, const VolumeDeclaration& declared) {
  ASSIGN_OR_RETURN(const wire::VolumeConfig* volume, find_volume(planner.config, declared.name));
  if (volume->max_operations_per_second() != declared.max_iops) {
    RETURN_IF_ERROR(
        plan_limit(planner, declared, "max_iops", {.operations_per_second = declared.max_iops}));
  }
  return volume->max_bytes_per_second() == declared.max_bytes_per_second
             ? Status()
             : plan_limit(planner, declared, "max_bandwidth",
                          {.bytes_per_second = declared.max_bytes_per_second});
}

// Returns the volumes that a schedule must have: without pruning, it keeps its present ones.
NameList merge_scheduled_volumes(Planner& planner, const ScheduleDeclaration& declared,
                                 const NameList& present_names) {
  const std::set declared_names(declared.volumes.begin(), declared.volumes.end());
  NameList names = declared.volumes;
  NameList other_names = present_names;
  std::erase_if(other_names, [&](const auto& name) { return declared_names.contains(name); });
  if (!planner.options.should_prune && !other_names.empty()) {
    planner.plan.prunable_changes.push_back(
        {"remove", "schedule", declared.name, format_name_list(other_names), true});
    names.insert(names.end(), other_names.begin(), other_names.end());
  }
  return names;
}

Status plan_schedule(Planner& planner, const ScheduleDeclaration& declared) {
  wire::ArrayConfig& config = planner.config;
  const auto found = find_schedule(config, declared.name);
  const wire::ScheduleConfig previous = found.ok() ? **found : wire::ScheduleConfig();
  NameList present_names;
  for (const wire::VolumeConfig* volume : list_scheduled_volumes(config, previous)) {
    present_names.push_back(volume->name());
  }
  const ScheduleSpec spec{.name = declared.name,
                          .volume_names = merge_scheduled_volumes(planner, declared, present_names),
                          .interval_s = declared.interval_seconds,
                          .retention_s = declared.retention_seconds,
                          .is_locked = declared.locked};
  if (found.ok()) {
    if (previous.interval_s() == spec.interval_s && previous.retention_s() == spec.retention_s &&
        previous.is_locked() == spec.is_locked &&
        std::ranges::is_permutation(present_names, spec.volume_names)) {
      return {};
    }
    RETURN_IF_ERROR(delete_schedule(config, spec.name));
  }
  RETURN_IF_ERROR(create_schedule(config, spec));
  // The names of its snapshots continue.
  config.mutable_store()->mutable_schedules()->rbegin()->set_last_number(previous.last_number());
  planner.add_change(
      {found.ok() ? "update" : "create", "schedule", spec.name,
       fmt::format("every {}, retain {}{}: {}", format_duration(1s * spec.interval_s),
                   format_duration(1s * spec.retention_s), spec.is_locked ? ", locked" : "",
                   format_name_list(spec.volume_names)),
       found.ok() || spec.is_locked});
  return {};
}

}  // namespace

Status plan_renames(Planner& planner) {
  for (const VolumeDeclaration& declared : planner.declaration.volumes) {
    if (!declared.renamed_from.empty()) {
      RETURN_IF_ERROR(planner.locate(declared, "renamed_from", plan_rename(planner, declared)));
    }
  }
  return {};
}

Status plan_volumes(Planner& planner) {
  for (const VolumeDeclaration& declared : planner.declaration.volumes) {
    RETURN_IF_ERROR(plan_size(planner, declared));
    RETURN_IF_ERROR(plan_limits(planner, declared));
  }
  for (const wire::VolumeConfig& volume : planner.config.volumes()) {
    if (!planner.options.should_prune || is_volume_declared(planner, volume.name())) {
      planner.volume_ids[volume.name()] = volume.id();
    }
  }
  return {};
}

Status plan_schedules(Planner& planner) {
  for (const ScheduleDeclaration& declared : planner.declaration.schedules) {
    const Status status = plan_schedule(planner, declared);
    RETURN_IF_ERROR(
        planner.locate(declared, absl::IsNotFound(status) ? "volumes" : "name", status));
  }
  return {};
}

}  // namespace dyad
