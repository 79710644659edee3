#pragma once

#include "enclosure/server/drive_scheduler.h"
#include "enclosure/server/extent_set.h"

namespace dyad::enclosure {

// Durably zeroes released extents in the background, on the control reactor.
//
// Every unreserved range is either durably zero or dirty, and a dirty range is never granted. So
// a grant needs no drive I/O, and zeroing never touches a reservation.
class Reclaimer {
 public:
  // `on_progress` runs when some extents have ceased to be dirty.
  Reclaimer(Reactor& reactor, Drives& drives, DriveScheduler& scheduler,
            Callback<void()> on_progress);

  // `extents` are unreserved, and no further command can start to write them.
  void add_dirty_extents(const ExtentSet& extents);
  // The same for extents that only an unverified table shows as unreserved. If that table is an old
  // copy they hold live data, so they are zeroed only when a transaction asks for them.
  void add_unverified_extents(const ExtentSet& extents) { unverified_extents_.add_all(extents); }

  // Returns true if none of `extents` is dirty. Otherwise they are zeroed before all others.
  bool request_clean_extents(const ExtentSet& extents);

  // Returns the error of the latest pass.
  const Status& get_last_error() const { return last_error_; }

 private:
  void start_pass();
  void continue_pass();
  void finish_deallocation();
  void skip_drive(uint32_t drive_index, std::string_view cause);
  void finish_sync();
  void finish_pass();

  void check_invariants() const;

  // Deallocates a snapshot of the dirty or urgent extents, one step at a time, then syncs.
  // A drive that fails stops no other.
  struct Pass {
    ExtentSet extents;
    bool is_urgent;
    // The initial sync failure count of each drive that has work and has not failed.
    std::map<uint32_t, uint64_t> failure_counts;
    Status error;
    std::vector<DriveRange> remaining_ranges;
    uint32_t pending_sync_count;
  };

  struct Deallocation : DriveOperation {
    Reclaimer* reclaimer = nullptr;
  };

  Reactor& reactor_;
  Drives& drives_;
  DriveScheduler& scheduler_;
  Callback<void()> on_progress_;
  ExtentSet unverified_extents_;
  ExtentSet dirty_extents_;
  ExtentSet urgent_extents_;                                // A subset of dirty_extents_.
  std::array<ExtentSet, drive_count> dirty_drive_extents_;  // Their union is dirty_extents_.
  std::optional<Pass> pass_;
  Deallocation deallocation_;
  Status last_error_;
  std::unique_ptr<Timer> start_timer_;
};

}  // namespace dyad::enclosure
