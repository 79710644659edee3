#pragma once

#include "controller/frontend/nvme/association.h"
#include "controller/frontend/nvme/notices.h"
#include "controller/frontend/nvme/reply.h"

namespace dyad::nvme {

Reply execute_get_features(const Command& command, const Association& association,
                           const Notices& notices, MutableBytes buffer);

Reply execute_set_features(const Command& command, Association& association, Notices& notices,
                           TimePoint now);

}  // namespace dyad::nvme
