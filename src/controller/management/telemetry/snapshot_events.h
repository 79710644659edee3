#pragma once

#include "common/protocol/array_config.pb.h"
#include "controller/management/telemetry/event_log.h"

namespace dyad::telemetry {

// Records restores, and what has been erased for good. The audit log has the commands.
void record_snapshot_events(const wire::ArrayConfig& previous, const wire::ArrayConfig& config,
                            EventLog& events);

}  // namespace dyad::telemetry
