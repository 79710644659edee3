#include "controller/datapath/backing_store/destage_health.h"

namespace dyad {

bool DestageHealth::can_use_drives() const { return !is_stalled && !is_delayed; }

}  // namespace dyad
