// Combines the figures of this controller's partitions with those of its partner's.
//
// The session's reports carry the versions in rotation, so they stay small, and the receiver may
// skip any of them.
#pragma once

#include "controller/control_plane/control_plane.h"
#include "controller/store/format/partition_assignment.h"

namespace dyad {

class SpaceExchange {
 public:
  // `partner_report` is the session's, or null.
  void update_table(const wire::StoreConfig& store, std::span<const PartitionProgress> partitions,
                    const wire::ControllerReport* partner_report, TimePoint now);
  void add_next_families(wire::ControllerReport& report);
  void add_to_view(ArrayView& view) const {
    view.space = table_;
    view.growth = growth_.get_growth();
  }

 private:
  SpaceTable::Families local_families_;
  // The next report begins after this version of this family.
  std::pair<FamilyId, VersionId> cursor_;
  std::shared_ptr<const SpaceTable> table_ = std::make_shared<const SpaceTable>();
  GrowthEstimator growth_;
};

}  // namespace dyad
