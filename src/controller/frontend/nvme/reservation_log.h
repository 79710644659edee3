#pragma once

#include <map>
#include <vector>

#include "common/nvme_wire/nvme_reservations.h"
#include "controller/frontend/common/host_view.h"
#include "controller/frontend/nvme/reply.h"

namespace dyad::nvme {

// An association's unread reservation notifications, and the two features that concern them.
class ReservationLog {
 public:
  explicit ReservationLog(const InitiatorId& initiator) : initiator_(initiator) {}

  // Returns whether the change of one volume adds a notification.
  bool record_change(const CatalogVolume& before, const CatalogVolume& after);
  bool is_empty() const { return notifications_.empty(); }
  ReservationNotification take_notification();

  // Executes Get Features or Set Features, or returns nullopt if the feature is another one.
  std::optional<Reply> execute_feature_command(const Command& command, const HostView& view);

 private:
  InitiatorId initiator_;
  std::vector<ReservationNotification> notifications_;  // Oldest first.
  uint64_t notification_count_ = 0;
  std::map<uint32_t, uint32_t> masks_by_nsid_;  // Bit n suppresses notifications of type n.
};

}  // namespace dyad::nvme
