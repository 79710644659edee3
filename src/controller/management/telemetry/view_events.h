#pragma once

#include "controller/control_plane/control_plane.h"
#include "controller/management/telemetry/event_log.h"

namespace dyad::telemetry {

// Records an event for each difference between two successive views that an administrator should
// know of: in the enclosure link, destage, drains, the drives and the upgrade.
void record_view_changes(const ArrayView& previous, const ArrayView& view, EventLog& events);

}  // namespace dyad::telemetry
