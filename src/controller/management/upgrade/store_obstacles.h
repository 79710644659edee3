// What prevents the activation of format level 4, the conversion after it, and the rollback from it
// (rule S12).
#pragma once

#include "common/config/conversion_space.h"
#include "common/protocol/obstacle.h"
#include "controller/control_plane/control_plane.h"

namespace dyad::upgrade {

// Returns the store that suits the enclosure's drives.
StoreSpec choose_store_spec(const ArrayView& view);

// Returns how many of the volume's written bytes its other layout lacks. They count with the
// volume's size until they are measured.
uint64_t estimate_uncopied_bytes(const ArrayView& view, const wire::VolumeConfig& volume);
DataUsage measure_data_usage(const ArrayView& view);

// `config` is that of `view`, with the extents of format level 3.
Obstacles check_store_activation(const ArrayView& view, wire::ArrayConfig config, StoreSpec spec);
// These two are for an array with a store. Each drive must work for a conversion in either
// direction, since extents have no parity.
Obstacles check_conversion_drives(const ArrayView& view);
Obstacles check_conversion_space(const ArrayView& view, ConversionDirection direction);
// Returns what a rollback that has announced its level still waits for.
Obstacles check_volumes_converted_back(const ArrayView& view);

}  // namespace dyad::upgrade
