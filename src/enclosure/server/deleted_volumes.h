// An old store may have a volume that was deleted since, and whose extents now hold another
// volume's data. So the drives record the deleted volume IDs before any extent is granted again.
// An ID is never reused, and a volume counts as live while it can be undeleted. So a record of any
// age is true.
#pragma once

#include <bitset>
#include <set>

#include "enclosure/server/storage.h"

namespace dyad::enclosure {

// Every ID up to `last_deleted_id` is deleted, except for `live_ids`.
struct DeletionRecord {
  VolumeId last_deleted_id = 0;
  std::set<VolumeId> live_ids;

  bool is_deleted(VolumeId id) const { return id <= last_deleted_id && !live_ids.contains(id); }
};

// Returns the record that each drive had when it was opened.
std::vector<DeletionRecord> load_deletion_records(const Drives& drives);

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

}  // namespace dyad::enclosure
