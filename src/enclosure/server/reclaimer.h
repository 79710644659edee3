#pragma once

#include "enclosure/server/drive_scheduler.h"
#include "enclosure/server/extent_set.h"

namespace dyad::enclosure {

// Durably zeroes released extents in the background, on the control reactor.
//
// - On each drive, every unreserved range is either durably zero or dirty. A range is granted only
//   if it is dirty on no drive, or on as few unavailable ones as its holder tolerates.
// - Zeroing never touches a reservation: a step covers only dirty ranges when it starts, and
//   DriveScheduler makes the commands of a later holder wait for it.
// - One deallocation step runs at a time, apart from those of drives that are or just were overdue.
class Reclaimer {
 public:
  // A drive is unavailable after a failure, and while its step or sync is older than this.
  static constexpr Duration overdue_duration = 40ms;

  // `on_progress` runs when some extents have ceased to be dirty, or a drive became unavailable.
  Reclaimer(Reactor& reactor, Drives& drives, DriveScheduler& scheduler,
            Callback<void()> on_progress);

  // `extents` are unreserved, and no further command can start to write them.
  void add_dirty_extents(const ExtentSet& extents);
  // The same for extents that only an unverified table shows as unreserved. If that table is an old
  // copy they hold live data, so they are zeroed only when a transaction asks for them.
  void add_unverified_extents(const ExtentSet& extents) { unverified_extents_.add_all(extents); }

  // Returns true if `extents` are dirty only on drives that `tolerance` does not use, and on
  // unavailable ones of as few devices as it tolerates. Otherwise they are zeroed before all
  // others.
  bool request_clean_extents(const ExtentSet& extents, const DriveUse& tolerance);
  // Call it before `extents` are granted. They are no longer zeroed on any drive.
  void remove_extents(const ExtentSet& extents);

  // Returns why a drive other than `ignored_drives` is unavailable, or OK.
  Status get_last_error(DriveMask ignored_drives) const;

 private:
  enum class Phase : uint8_t { idle, queued, deallocating, syncing };

  struct Drive : DriveOperation {
    Reclaimer* reclaimer = nullptr;
    Phase phase = Phase::idle;
    TimePoint phase_start_time;
    bool is_overdue = false;
    bool was_overdue = false;   // In its last phase.
    bool is_step_void = false;  // A grant has overtaken the step, so its result counts for nothing.
    bool needs_sync = false;    // A transaction waits for some of `unsynced_extents`.
    // These two are disjoint, and their union is dirty.
    ExtentSet unzeroed_extents;
    ExtentSet unsynced_extents;
    ExtentSet urgent_extents;    // A subset of `unzeroed_extents`.
    uint64_t failure_count = 0;  // From before the first step since the last sync.
    Status error;                // Of its last step or sync.
    TimePoint retry_time;
  };

  void start_next_step();
  void queue_step(Drive& drive);
  void resume_step(Drive& drive);
  void start_sync(Drive& drive);
  void fail_drive(Drive& drive, std::string_view cause);
  void end_phase(Drive& drive);
  void check_invariants() const;

  Reactor& reactor_;
  Drives& drives_;
  DriveScheduler& scheduler_;
  Callback<void()> on_progress_;
  ExtentSet unverified_extents_;
  std::array<Drive, drive_count> drive_states_;
  std::unique_ptr<Timer> step_timer_;
};

}  // namespace dyad::enclosure
