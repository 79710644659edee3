// Carries out the moves of a BalancePolicy. A move is the configuration change of `volume move`
// without its pin, so the handover is the same. It runs on the control reactor.
#pragma once

#include "common/io/reactor.h"
#include "controller/failover/balance_policy.h"

namespace dyad {

class PartitionBalancer {
 public:
  PartitionBalancer(Reactor& reactor, ControlPlane& control_plane, uint32_t threshold_percent);

 private:
  void balance_partitions();

  Reactor& reactor_;
  ControlPlane& control_plane_;
  BalancePolicy policy_;
  std::unique_ptr<Timer> timer_ = reactor_.create_timer([this] { balance_partitions(); });
};

}  // namespace dyad
