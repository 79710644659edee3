// The value of the system volume.
//
// Firmware validates the configuration before it looks at the format level, and release 1.3.0
// rejects a volume without extents. So from level 4 the value is a stub that every release accepts.
// It has only what a spare needs to fetch other firmware, what the enclosure needs of the drives
// (common/protocol/drive_use.h), and the configuration in `nested_config`.
#pragma once

#include "common/config/array_config.h"

namespace dyad {

// Returns the value of ArrayConfig.drive_use for `config`, which has a store.
std::string encode_drive_use(const wire::ArrayConfig& config);

// `config` has the stored form of secret_sealer.h.
std::string encode_stored_config(const wire::ArrayConfig& config);

// Returns the stub itself if this build lacks the format level. It validates nothing.
StatusOr<wire::ArrayConfig> decode_stored_config(const std::string& value);

}  // namespace dyad
