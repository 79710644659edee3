#pragma once

#include <vector>

#include "common/base/time.h"
#include "common/format/versions.h"
#include "controller/datapath/assignment/tuning.h"
#include "enclosure/client/access.h"

namespace dyad {

struct ShardOptions {
  EnclosureAccess access;  // It also identifies this controller.
  uint32_t shard_count = 1;
  uint32_t transfer_limit_bytes = 0;
  Duration failure_timeout{};
  Tuning tuning;
  std::vector<VolumeId> quarantined_volume_ids;  // See ControllerOptions.
  VersionRange mirror_protocols = mirror_protocol_versions;
};

}  // namespace dyad
