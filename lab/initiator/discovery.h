#pragma once

#include "lab/initiator/association.h"

namespace dyad::host {

// Reads one portal's discovery log, and reports the first subsystem in it.
class Discovery : public Association {
 public:
  using OnDiscovered = Callback<void(std::string subsystem_nqn, std::vector<Endpoint> portals)>;

  Discovery(Reactor& reactor, const InitiatorOptions& options, const Endpoint& portal,
            OnDiscovered on_discovered)
      : Association(reactor, options, portal, nvme::discovery_nqn),
        on_discovered_(std::move(on_discovered)) {}

 private:
  Task<> use_controller() override;

  OnDiscovered on_discovered_;
};

}  // namespace dyad::host
