#pragma once

#include "controller/frontend/common/front_end.h"

namespace dyad {

// Returns the NVMe and iSCSI targets as one front end, whose listen() takes the NVMe endpoints.
std::unique_ptr<FrontEnd> create_host_targets(const FrontEndOptions& options);

}  // namespace dyad
