#pragma once

#include <memory>
#include <vector>

#include "control/control_plane.h"
#include "io/cache_medium.h"
#include "io/reactor.h"

namespace dyad {

struct ControllerOptions {
  Slot slot = Slot::a;
  Endpoint enclosure_endpoint;
  std::string secret;
  // A partner that is silent for this long is taken over.
  Duration failure_timeout = 200ms;
  // The largest read or write. Cache reserves and link windows scale with it.
  uint32_t transfer_limit_bytes = 4 * mib;
  // The checkpoint_lsn of a new volume.
  Lsn initial_lsn = 0;

  Reactor* control_reactor = nullptr;
  std::vector<Reactor*> io_reactors;
  CacheMedium* cache_medium = nullptr;

  // These run on the control reactor.
  Callback<wire::FirmwareReport()> get_firmware_report;
  // The configuration is loaded. If the firmware report excludes its format level, the controller
  // goes no further: it only keeps the view current, and refuses changes.
  Callback<void(ControlPlane&)> on_configured;
  // Every reactor has just made progress. It runs about ten times a second, from the start.
  Callback<void()> on_progress;
  // The process must end at once: to be booted again if `cause` is kAborted, else as a failure.
  Callback<void(Status cause)> on_exit;
};

// One boot of the firmware. Construct it on the control reactor, and destroy it only after all
// reactors have stopped.
class Controller {
 public:
  explicit Controller(ControllerOptions options);
  ~Controller();
};

}  // namespace dyad
