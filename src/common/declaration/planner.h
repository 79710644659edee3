// The state that the steps of plan_declaration share. It is private to this module.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/config/host_group_edits.h"
#include "common/declaration/plan.h"

namespace dyad {

struct Planner {
  Status locate(const ObjectDeclaration& object, const std::string& key,
                const Status& status) const {
    return locate_error(declaration, object, key, status);
  }
  void add_change(PlannedChange change) { plan.changes.push_back(std::move(change)); }

  const wire::ArrayConfig& original;
  const Declaration& declaration;
  const PlanOptions& options;
  RandomSource fill_random;
  DeclarationPlan& plan;
  wire::ArrayConfig& config = plan.config;
  // Of the volumes that the result will have. plan_volumes fills it.
  absl::flat_hash_map<std::string, VolumeId> volume_ids;
};

// The steps, in their order.
Status plan_renames(Planner& planner);
Status plan_removals(Planner& planner);
Status plan_volumes(Planner& planner);
Status plan_hosts(Planner& planner);
Status plan_mappings(Planner& planner);
Status plan_schedules(Planner& planner);
// The enclosure does not let one transaction reuse the extents that it frees.
Status plan_extent_removals(Planner& planner);

// Joins the names with commas.
std::string format_name_list(const NameList& names);

}  // namespace dyad
