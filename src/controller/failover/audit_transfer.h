#pragma once

#include "common/config/record_tables.h"
#include "controller/failover/state_store.h"

namespace dyad {

// Completes a change of the state of `store` by moving audit entries to where the format level of
// `config` keeps them. It suspends only if that level falls.
Task<Status> transfer_audit_entries(StateStore& store, wire::ArrayConfig& config,
                                    RecordEditor& records);

}  // namespace dyad
