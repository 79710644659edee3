// The NVMe/TCP target. A connection starts as a Handshake on any Worker. Its Connect command goes
// to the AssociationRegistry on the control reactor, which assigns it to a Worker for good, as an
// AdminQueue or an IoQueue.
#pragma once

#include <memory>

#include "controller/frontend/common/front_end.h"

namespace dyad::nvme {

// Call it on the control reactor.
std::unique_ptr<FrontEnd> create_target(FrontEndOptions options);

}  // namespace dyad::nvme
