// The iSCSI target. A connection logs in as a Handshake on any Worker. The control reactor then
// admits it, and assigns it to a Worker for good, as a Session.
#pragma once

#include <memory>

#include "controller/frontend/common/front_end.h"

namespace dyad::iscsi {

// Call it on the control reactor. Its portals can change online, so listen() takes no endpoints,
// and the target follows Catalog::iscsi_listen_endpoints from then on.
std::unique_ptr<FrontEnd> create_target(FrontEndOptions options);

}  // namespace dyad::iscsi
