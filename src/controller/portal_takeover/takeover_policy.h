// Decides which controller serves each portal address. It has no I/O, no clock and no memory.
//
// A controller adopts its partner's addresses once the partner's mailbox has stopped and it has
// taken over every volume, or when the partner reports that they have no carrier. It keeps them
// until the array is redundant again. No safety rule depends on this: a wrong decision costs time.
#pragma once

#include "common/protocol/portal_service.pb.h"
#include "controller/control_plane/control_plane.h"
#include "controller/portal_takeover/portal_addresses.h"

namespace dyad {

// `network` is the latest reply of dyad-portals. The result has no stale_connections.
wire::PortalRequest plan_portal_request(const ArrayView& view, const PortalAddresses& addresses,
                                        const wire::PortalReply& network);

}  // namespace dyad
