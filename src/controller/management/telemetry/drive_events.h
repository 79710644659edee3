#pragma once

#include "common/protocol/array_config.pb.h"
#include "controller/management/telemetry/event_log.h"

namespace dyad::telemetry {

// Both controllers derive the same ID for the event, so the log has it once. `occurrence` tells it
// from others with the same message.
void record_shared_event(std::string_view kind, const std::string& message, bool is_warning,
                         uint64_t occurrence, EventLog& events);

// Records each drive's failure, abandonment and replacement, the start and the end of a rebuild,
// and the result of a scrub. Both controllers derive the same IDs, so the log has each once.
void record_drive_events(const wire::StoreConfig& previous, const wire::StoreConfig& store,
                         EventLog& events);

}  // namespace dyad::telemetry
