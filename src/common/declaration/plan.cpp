#include "common/declaration/plan.h"

#include <absl/strings/str_join.h>

#include "common/config/luns.h"
#include "common/declaration/planner.h"

namespace dyad {

std::string format_name_list(const NameList& names) { return absl::StrJoin(names, ", "); }

StatusOr<DeclarationPlan> plan_declaration(const wire::ArrayConfig& config,
                                           const Declaration& declaration,
                                           const PlanOptions& options, RandomSource fill_random) {
  RETURN_IF_ERROR(validate_declaration(declaration));
  DeclarationPlan plan{.config = config};
  Planner planner{.original = config,
                  .declaration = declaration,
                  .options = options,
                  .fill_random = fill_random,
                  .plan = plan};
  RETURN_IF_ERROR(plan_renames(planner));
  // Removals come first, because they free capacity, names and memberships.
  RETURN_IF_ERROR(plan_removals(planner));
  const wire::ArrayConfig pruned_config = plan.config;
  RETURN_IF_ERROR(plan_volumes(planner));
  RETURN_IF_ERROR(plan_hosts(planner));
  RETURN_IF_ERROR(plan_mappings(planner));
  RETURN_IF_ERROR(plan_schedules(planner));
  if (!options.may_reuse_addresses) {
    RETURN_IF_ERROR(check_no_address_reuse(pruned_config, plan.config));
  }
  RETURN_IF_ERROR(plan_extent_removals(planner));
  return plan;
}

}  // namespace dyad
