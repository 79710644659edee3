#pragma once

#include <memory>
#include <set>

#include "common/base/ids.h"
#include "common/config/array_config.h"
#include "common/format/reservation_ids.h"

namespace dyad {

// What the coordinator last told the shards, the front end, the partner and the observers. Each is
// told again when its inputs change.
struct Announcements {
  struct AssignmentInputs {
    uint64_t generation = 0;
    SessionId session_id = 0;
    bool may_hand_over = false;
    bool do_both_have_batteries = false;
    Lsn unannounced_checkpoint_sum = 0;
    std::set<PartitionId> requested_partition_ids;  // By the partner.

    bool operator==(const AssignmentInputs&) const = default;
  };
  struct CatalogInputs {
    std::shared_ptr<const wire::ArrayConfig> config;
    uint64_t path_change_count = 0;  // Volumes, and changes of their holders.
    SessionId session_id = 0;

    bool operator==(const CatalogInputs&) const = default;
  };
  struct ReportInputs {
    uint64_t assigned_generation = 0;
    uint64_t applied_generation = 0;
    SessionId session_id = 0;

    bool operator==(const ReportInputs&) const = default;
  };
  struct ViewInputs {
    uint64_t generation = 0;
    uint64_t common_generation = 0;
    SessionId session_id = 0;
    BootId live_partner_boot_id = 0;

    bool operator==(const ViewInputs&) const = default;
  };

  AssignmentInputs assigned;
  CatalogInputs cataloged;
  ReportInputs reported;
  ViewInputs observed;
};

}  // namespace dyad
