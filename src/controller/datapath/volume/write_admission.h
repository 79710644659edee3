#pragma once

#include "controller/datapath/volume/volume.h"

namespace dyad {

// Shares a shard's cache space among its volumes by start-time fair queueing: the volume that has
// been admitted the fewest bytes goes next. So a volume that floods a full cache waits, and a quiet
// one gets the next frames that are freed.
class WriteAdmission {
 public:
  // Starts the queued writes that can start. Returns whether one is left waiting for cache space.
  bool admit_writes(std::span<Volume* const> volumes, const MirrorLink* link);

 private:
  std::vector<Volume*> heap_;
  uint64_t virtual_time_bytes_ = 0;
};

}  // namespace dyad
