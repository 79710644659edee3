#pragma once

#include "controller/frontend/common/front_end.h"
#include "controller/frontend/common/host_view.h"
#include "controller/frontend/nvme/association.h"
#include "controller/frontend/nvme/reply.h"

namespace dyad::nvme {

constexpr uint32_t specification_version = 0x010400;  // 1.4.0

Reply execute_identify(const Command& command, const FrontEndOptions& options,
                       const Association& association, const HostView& view, MutableBytes buffer);

}  // namespace dyad::nvme
