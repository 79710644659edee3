#pragma once

#include "controller/frontend/common/front_end.h"

namespace dyad::iscsi {

// Releases each SCSI RESERVE whose host has lost the volume, or whose session has ended on this
// controller. One from another boot stays, since its host may continue on another path. It runs on
// the control reactor.
class UnitReleaser {
 public:
  UnitReleaser(const FrontEndOptions& options, Callback<bool(AssociationId)> has_session);

  void update_catalog(std::shared_ptr<const Catalog> catalog);
  // Call it after the end of a session. `on_done` runs once no release is in progress.
  void release_lost_units(Callback<void()> on_done = nullptr);

 private:
  void notify_waiters();
  bool is_lost(const CatalogVolume& volume, const UnitReservation& reservation);

  const FrontEndOptions& options_;
  Callback<bool(AssociationId)> has_session_;
  std::shared_ptr<const Catalog> catalog_;
  std::set<VolumeId> releasing_volume_ids_;
  std::vector<Callback<void()>> waiters_;  // At most one for each session.
  const std::unique_ptr<Timer> retry_timer_;
};

}  // namespace dyad::iscsi
