#pragma once

#include "frontend/front_end.h"
#include "frontend/host_view.h"
#include "nvme/association.h"
#include "nvme/reply.h"

namespace dyad::nvme {

constexpr uint32_t specification_version = 0x010400;  // 1.4.0

Reply execute_identify(const Command& command, const FrontEndOptions& options,
                       const Association& association, const HostView& view, MutableBytes buffer);

}  // namespace dyad::nvme
