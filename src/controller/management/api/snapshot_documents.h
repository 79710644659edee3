// The JSON documents of snapshots, schedules and deleted volumes. docs/openapi.yaml describes them.
#pragma once

#include "common/protocol/management.h"
#include "controller/control_plane/control_plane.h"

namespace dyad::api {

int64_t get_unix_time_ms();
// Returns when the retention clock will read `time_us`, by this machine's clock.
Json describe_deadline(const ArrayView& view, uint64_t time_us);

Json describe_deleted_volume(const ArrayView& view, const wire::VolumeConfig& volume);

}  // namespace dyad::api
