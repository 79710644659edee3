// Brings a configuration to a declared state, with the edits of common/config.
//
// Invariants:
// - Planning the same declaration on a plan's result changes nothing.
// - Without `should_prune`, no object, mapping, membership or initiator name is removed.
// - No secret of an existing host changes, and no mapping's LUN.
#pragma once

#include "common/config/store_edits.h"
#include "common/declaration/declaration.h"

namespace dyad {

struct PlanOptions {
  bool should_prune = false;
  bool may_reuse_addresses = false;  // Skips check_no_address_reuse.
  uint64_t drive_bytes = 0;
  PartitionLoads partition_loads;
  int64_t unix_time_ms = 0;
};

struct PlannedChange {
  std::string action;  // Such as "create" or "map".
  std::string kind;    // "volume", "host", "host-group" or "schedule".
  std::string name;
  std::string detail;
  bool needs_admin = false;  // The role that the equivalent command needs.
};

struct DeclarationPlan {
  wire::ArrayConfig config;  // The result.
  std::vector<PlannedChange> changes;
  std::vector<PlannedChange> prunable_changes;  // What `should_prune` would add.
};

// An error that concerns a declared object begins with its line. The caller checks the result
// against the connected hosts and the format level.
StatusOr<DeclarationPlan> plan_declaration(const wire::ArrayConfig& config,
                                           const Declaration& declaration,
                                           const PlanOptions& options, RandomSource fill_random);

}  // namespace dyad
