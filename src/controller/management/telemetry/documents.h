// The JSON forms of telemetry. docs/monitoring.md describes their members.
#pragma once

#include "common/protocol/management.h"
#include "controller/control_plane/control_plane.h"
#include "controller/management/telemetry/io_window.h"
#include "controller/management/telemetry/monitor.h"

namespace dyad::telemetry {

using api::Json;

// Returns null if `summary` has no window.
Json describe_io(const IoSummary& summary);
// Describes the last ten seconds of those controllers in `slots` that are online.
Json describe_recent_io(const ArrayView& view, std::span<const Slot> slots);
// Returns null unless a resync is in progress.
Json describe_resync(const ArrayView& view);
// Describes the two controllers' parts of a resync or a rebuild together.
Json describe_copy_progress(const wire::ResyncProgress& first, const wire::ResyncProgress& second);

Json describe_event(const wire::Event& event);
Json describe_sample(const TimelineSample& sample);

Json describe_counters(const IoCounters& counters);
// The inverse of describe_counters. Like any access to a document, it throws Json::exception.
IoCounters parse_counters(const Json& document);

}  // namespace dyad::telemetry
