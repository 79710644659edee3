// Arbitrary configurations, and the properties of a declaration's plan.
#pragma once

#include "common/config/names.h"
#include "common/config/schedule_edits.h"
#include "common/config/volume_deletion.h"
#include "common/declaration/plan.h"
#include "support/host_group_edits.h"

namespace dyad {

inline Status edit_declared_objects(wire::ArrayConfig& config, IndexSource draw_index) {
  const std::string volume = fmt::format("vol{}", draw_index(group_test_object_count + 2));
  const std::string host = fmt::format("host{}", draw_index(group_test_object_count));
  const std::string schedule = fmt::format("schedule{}", draw_index(2));
  const bool flag = draw_index(2) == 0;
  switch (draw_index(24)) {
    case 0:
    case 1:
      return create_volume(config, test_store_drive_bytes,
                           {.name = volume, .size_bytes = mib + draw_index(3) * sector_bytes},
                           SeededBytes(config.last_volume_id() + 1));
    case 2:
      return retain_volume(config, volume, /*force=*/true, 0);
    case 3:
      return set_volume_limits(config, volume, {draw_index(3) * 10, draw_index(3) * 1'000'001});
    case 4:
      return create_schedule(config, {schedule, {volume}, 1 + draw_index(100), 60, flag});
    case 5:
      return map_volumes(config, host, {.all = true, .is_read_only = flag});
    case 6:
    case 7:
      return map_volume_at_lun(config, host, volume, draw_index(8), flag);
    case 8:
      return set_host_relogin_delay(config, host, flag);
    case 9:
      return flag ? remove_host(config, host) : undelete_volume(config, volume, "");
    default:
      return edit_groups_or_hosts(config, draw_index);
  }
}

inline void edit_config_randomly(wire::ArrayConfig& config, IndexSource draw_index) {
  for (size_t count = draw_index(60); count > 0; --count) {
    wire::ArrayConfig edited = config;
    if (edit_declared_objects(edited, draw_index).ok() && reconcile_host_groups(edited).ok()) {
      config = std::move(edited);
    }
  }
}

inline StatusOr<DeclarationPlan> plan_test_declaration(const wire::ArrayConfig& config,
                                                       const Declaration& declaration,
                                                       bool should_prune) {
  return plan_declaration(config, declaration,
                          {.should_prune = should_prune, .drive_bytes = test_store_drive_bytes},
                          SeededBytes(1000 + config.last_volume_id()));
}

inline void check_host_keeps_mappings(const wire::ArrayConfig& before, const wire::HostConfig& host,
                                      const wire::ArrayConfig& after, bool may_lose_mappings) {
  const StatusOr<const wire::HostConfig*> next_host = find_host(after, host.name());
  CHECK(next_host.ok() || may_lose_mappings);
  if (!next_host.ok() || !is_same_iqn(host.iqn(), (*next_host)->iqn())) {
    return;
  }
  const std::map<VolumeId, uint32_t> next_luns = list_luns(after, **next_host);
  for (const auto& [volume_id, lun] : list_luns(before, host)) {
    CHECK(next_luns.contains(volume_id) ? next_luns.at(volume_id) == lun : may_lose_mappings);
  }
}

// Checks the invariants of plan.h, and returns whether the declaration was accepted.
inline bool check_plan_properties(const wire::ArrayConfig& config, const Declaration& declaration,
                                  bool should_prune) {
  const StatusOr<DeclarationPlan> plan = plan_test_declaration(config, declaration, should_prune);
  if (!plan.ok()) {
    return false;
  }
  CHECK(validate_array_config(plan->config, test_store_drive_bytes).ok());
  CHECK(plan->changes.empty() == (plan->config.SerializeAsString() == config.SerializeAsString()));
  CHECK(should_prune || plan->config.volumes_size() >= config.volumes_size());
  for (const wire::HostConfig& host : config.hosts()) {
    check_host_keeps_mappings(config, host, plan->config, should_prune);
  }
  const auto next_plan = plan_test_declaration(plan->config, declaration, should_prune);
  CHECK(next_plan.ok());
  CHECK(next_plan->changes.empty());
  return true;
}

}  // namespace dyad
