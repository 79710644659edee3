#pragma once

#include <functional>

#include "common/base/ids.h"
#include "controller/store/format/store_settings.h"

namespace dyad {

// Returns whether a replay may need any of these records, as VolumeDirectory::may_replay does. It
// must answer for volumes that are offline here too, and by the persisted checkpoint.
using ReplayTest = std::function<bool(VolumeId, Epoch, Lsn first_lsn, Lsn last_lsn)>;

}  // namespace dyad
