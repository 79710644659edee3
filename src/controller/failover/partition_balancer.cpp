#include "controller/failover/partition_balancer.h"

#include "common/base/log.h"

namespace dyad {

PartitionBalancer::PartitionBalancer(Reactor& reactor, ControlPlane& control_plane,
                                     uint32_t threshold_percent)
    : reactor_(reactor), control_plane_(control_plane), policy_(threshold_percent) {
  timer_->start(BalancePolicy::sample_interval);
}

void PartitionBalancer::balance_partitions() {
  const std::optional<PartitionId> partition_id =
      policy_.choose_partition(control_plane_.get_view(), reactor_.get_time());
  if (!partition_id) {
    timer_->start(BalancePolicy::sample_interval);
    return;
  }
  control_plane_.update_config(
      [id = *partition_id](const ArrayView& view, wire::ArrayConfig& config) {
        if (!BalancePolicy::may_move(view, id)) {
          return make_error(StatusCode::kAborted, "partition {} may no longer move", id);
        }
        move_partition(config, id, get_partner(view.local_slot));
        return Status();
      },
      [this, id = *partition_id](const Status& status) {
        if (status.ok()) {
          log_info("partition {} goes to the partner, which has less load", id);
        }
        timer_->start(BalancePolicy::sample_interval);
      });
}

}  // namespace dyad
