#pragma once

#include <memory>

#include "common/io/reactor.h"
#include "controller/control_plane/control_plane.h"

namespace dyad::telemetry {
class Monitor;
}
namespace dyad::upgrade {
class Agent;
}

namespace dyad::api {

// One controller's management API: HTTPS and JSON, on threads of its own. They post to the control
// reactor only to call the control plane or the upgrade agent.
//
// Destroy it after the control reactor has stopped, and before that reactor is destroyed. Its
// destructor interrupts every request in progress.
class Server {
 public:
  // Listens on the local slot's management port, with the configuration's certificate and token.
  // Call it on the control reactor, after Agent::attach_control_plane. Without
  // `upgrade_agent`, upgrade commands are refused, and without `monitor`, telemetry queries.
  static StatusOr<std::unique_ptr<Server>> start(Reactor& control_reactor,
                                                 ControlPlane& control_plane,
                                                 upgrade::Agent* upgrade_agent,
                                                 telemetry::Monitor* monitor = nullptr);
  virtual ~Server() = default;

  virtual Endpoint get_endpoint() const = 0;
};

}  // namespace dyad::api
