// An old store may have a volume that was deleted since, and whose extents now hold another
// volume's data. So the drives record the deleted volume IDs before any extent is granted again.
// An ID is never reused, so a record of any age is true.
#pragma once

#include <bitset>

#include "enclosure/server/storage.h"

namespace dyad::enclosure {

// Writes the record, on the control reactor.
class DeletionRecorder {
 public:
  // `on_recorded` runs after each successful write.
  DeletionRecorder(Reactor& reactor, Drives& drives, Callback<void()> on_recorded)
      : reactor_(reactor), drives_(drives), on_recorded_(std::move(on_recorded)) {}

  // Returns true if a drive durably has the deletions of `table`. Otherwise it writes them to all.
  bool request_record(const ReservationTable& table);

 private:
  Reactor& reactor_;
  Drives& drives_;
  Callback<void()> on_recorded_;
  std::string durable_record_;
  std::bitset<drive_count> pending_writes_;
};

// Fails with kFailedPrecondition if `table` lacks a deletion that a drive records.
Status verify_deletions(const ReservationTable& table, const Drives& drives);

// Applies the recorded deletions to `table`, and returns the reservations that it has removed.
std::vector<VolumeId> apply_deletions(const Drives& drives, ReservationTable& table);

}  // namespace dyad::enclosure
