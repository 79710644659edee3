#pragma once

#include <optional>

#include "common/base/ids.h"
#include "common/base/limits.h"
#include "lab/history/history.h"

namespace dyad::sim {

using history::OperationType;

struct HostIo {
  OperationType type = OperationType::read;
  VolumeId volume_id = 1;  // A run creates too few volumes to reuse an NSID, so it is the NSID too.
  uint64_t offset_bytes = 0;
  uint32_t length_bytes = page_bytes;
  // The path of the first attempt: a's ports, then b's.
  std::optional<size_t> path_index;

  bool is_write() const { return type != OperationType::read && type != OperationType::flush; }
};

}  // namespace dyad::sim
