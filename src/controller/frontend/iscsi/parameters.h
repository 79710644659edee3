// The negotiation of operational keys (RFC 7143, section 13). A session has one connection, error
// recovery level 0, data in order, one R2T per task, and no unsolicited data but immediate data.
#pragma once

#include "controller/frontend/iscsi/pdu.h"
#include "controller/frontend/iscsi/text.h"

namespace dyad::iscsi {

// The initial values are the protocol's defaults.
struct SessionParameters {
  Digests digests;
  uint32_t max_send_segment_bytes = 8 * kib;
  uint32_t max_burst_bytes = 256 * kib;
  bool skips_relogin_delay = false;  // See wire::HostConfig.
};

// Applies one key from the initiator, and appends its answer, if it needs one, to `reply`.
void negotiate_key(const std::string& key, const std::string& value, SessionParameters& parameters,
                   std::string& reply);

}  // namespace dyad::iscsi
