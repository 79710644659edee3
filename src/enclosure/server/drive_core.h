#pragma once

#include "enclosure/server/access_table.h"
#include "enclosure/server/connection.h"
#include "enclosure/server/state_committer.h"
#include "enclosure/server/storage.h"
#include "enclosure/server/transfer_buffers.h"
#include "enclosure/server/write_audit.h"
#include "enclosure/server/write_rate_limiter.h"

namespace dyad::enclosure {

// What the drive connections of one reactor share.
struct DriveCore {
  Reactor& reactor;
  AccessTable access_table;
  TransferBuffers buffers;

  // Thread-safe, and shared with the other reactors.
  Drives& drives;
  DriveScheduler& scheduler;
  WriteRateLimiter& rate_limiter;
  WriteAudit* write_audit;
  Duration drain_timeout;

  // `committer` is used only through work posted to `control_reactor`.
  Reactor& control_reactor;
  StateCommitter& committer;

  ConnectionSet connections{reactor};
};

}  // namespace dyad::enclosure
