#include "enclosure/server/reclaimer.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/limits.h"

namespace dyad::enclosure {
namespace {

constexpr Duration retry_delay = 200ms;

}  // namespace

Reclaimer::Reclaimer(Reactor& reactor, Drives& drives, DriveScheduler& scheduler,
                     Callback<void()> on_progress)
    : reactor_(reactor),
      drives_(drives),
      scheduler_(scheduler),
      on_progress_(std::move(on_progress)),
      step_timer_(reactor.create_timer([this] { start_next_step(); })) {
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    Drive& drive = drive_states_[drive_index];
    drive.run = [](Job& job) {
      auto& resumed_drive = static_cast<Drive&>(job);
      resumed_drive.reclaimer->resume_step(resumed_drive);
    };
    drive.reactor = &reactor;
    drive.opcode = Opcode::deallocate;
    drive.range.drive_index = drive_index;
    drive.reclaimer = this;
  }
}

void Reclaimer::add_dirty_extents(const ExtentSet& extents) {
  if (!extents.empty()) {
    for (Drive& drive : drive_states_) {
      drive.unzeroed_extents.add_all(extents);
    }
    step_timer_->start(Duration::zero());
  }
}

bool Reclaimer::request_clean_extents(const ExtentSet& extents, const DriveUse& tolerance) {
  add_dirty_extents(extents.get_intersection(unverified_extents_));
  unverified_extents_.remove_all(extents);
  DriveMask dirty_drives;
  bool has_available_drive = false;
  for (Drive& drive : drive_states_) {
    if (tolerance.unused_drives[drive.range.drive_index]) {
      continue;
    }
    const ExtentSet unzeroed_part = extents.get_intersection(drive.unzeroed_extents);
    drive.urgent_extents.add_all(unzeroed_part);
    const bool is_unsynced = !extents.get_intersection(drive.unsynced_extents).empty();
    drive.needs_sync |= is_unsynced;
    if (is_unsynced || !unzeroed_part.empty()) {
      dirty_drives.set(drive.range.drive_index);
      has_available_drive |= drive.error.ok() && !drive.is_overdue;
    }
  }
  if (dirty_drives.any()) {
    step_timer_->start(Duration::zero());
  }
  DEBUG_ONLY(check_invariants());
  return tolerance.count_devices(dirty_drives) <= tolerance.tolerated_device_count &&
         !has_available_drive;
}

void Reclaimer::remove_extents(const ExtentSet& extents) {
  for (Drive& drive : drive_states_) {
    drive.unzeroed_extents.remove_all(extents);
    drive.unsynced_extents.remove_all(extents);
    drive.urgent_extents.remove_all(extents);
    drive.is_step_void |= drive.phase != Phase::idle &&
                          extents.overlaps({drive.range.offset_bytes, drive.range.length_bytes});
  }
}

Status Reclaimer::get_last_error(DriveMask ignored_drives) const {
  for (const Drive& drive : drive_states_) {
    if (ignored_drives[drive.range.drive_index]) {
      continue;
    }
    if (drive.is_overdue && drive.phase == Phase::queued) {
      return make_error(StatusCode::kDataLoss, "{} has not finished a write of their former holder",
                        drives_.get_name(drive.range.drive_index));
    }
    if (!drive.unzeroed_extents.empty()) {
      RETURN_IF_ERROR(drive.error);
    }
  }
  return {};
}

void Reclaimer::start_next_step() {
  const TimePoint now = reactor_.get_time();
  TimePoint next_time = TimePoint::max();
  bool has_timely_step = false;
  Drive* next_drive = nullptr;
  for (Drive& drive : drive_states_) {
    if (drive.phase == Phase::idle && !drive.unsynced_extents.empty() &&
        (drive.unzeroed_extents.empty() || (drive.needs_sync && drive.urgent_extents.empty()))) {
      start_sync(drive);
    }
    if (drive.phase != Phase::idle) {
      if (const TimePoint overdue_time = drive.phase_start_time + overdue_duration;
          now < overdue_time) {
        next_time = std::min(next_time, overdue_time);
        has_timely_step |= drive.phase != Phase::syncing && !drive.was_overdue;
      } else if (!std::exchange(drive.is_overdue, true)) {
        on_progress_();
      }
    } else if (now < drive.retry_time) {
      next_time = std::min(next_time, drive.retry_time);
    } else if (!drive.unzeroed_extents.empty() &&
               (next_drive == nullptr ||
                (next_drive->urgent_extents.empty() && !drive.urgent_extents.empty()))) {
      next_drive = &drive;
    }
  }
  if (next_drive != nullptr && !has_timely_step) {
    queue_step(*next_drive);
    next_time = std::min(next_time, next_drive->was_overdue ? now : now + overdue_duration);
  }
  if (next_time != TimePoint::max()) {
    step_timer_->start(next_time - now);
  }
}

void Reclaimer::queue_step(Drive& drive) {
  const bool is_urgent = !drive.urgent_extents.empty();
  const Extent extent =
      (is_urgent ? drive.urgent_extents : drive.unzeroed_extents).get_first_extent();
  drive.needs_sync |= is_urgent;
  drive.range = {drive.range.drive_index, extent.offset_bytes, extent.length_bytes};
  if (drive.unsynced_extents.empty()) {
    drive.failure_count = drives_.get_sync_failure_count(drive.range.drive_index);
  }
  drive.phase = Phase::queued;
  drive.phase_start_time = reactor_.get_time();
  if (scheduler_.add_operation(drive)) {
    resume_step(drive);
  }
}

// Both the scheduler and the drives post a step.
void Reclaimer::resume_step(Drive& drive) {
  if (drive.phase == Phase::queued && !drive.is_step_void) {
    drive.phase = Phase::deallocating;
    drives_.submit(drive);
    return;
  }
  scheduler_.remove_operation(drive);
  if (drive.phase == Phase::deallocating && drive.status != DriveStatus::ok) {
    fail_drive(drive, "failed a deallocation");
  } else if (!drive.is_step_void) {
    const ExtentSet zeroed_extents({{drive.range.offset_bytes, drive.zero_bytes}});
    drive.error = {};
    drive.unsynced_extents.add_all(zeroed_extents);
    drive.unzeroed_extents.remove_all(zeroed_extents);
    drive.urgent_extents.remove_all(zeroed_extents);
  }
  end_phase(drive);
}

void Reclaimer::start_sync(Drive& drive) {
  drive.phase = Phase::syncing;
  drive.phase_start_time = reactor_.get_time();
  drive.needs_sync = false;
  drives_.sync(drive.range.drive_index, reactor_, [this, &drive] {
    if (drives_.get_sync_failure_count(drive.range.drive_index) == drive.failure_count) {
      drive.unsynced_extents = {};
      on_progress_();
    } else {
      fail_drive(drive, "failed a sync");
    }
    end_phase(drive);
  });
}

void Reclaimer::fail_drive(Drive& drive, std::string_view cause) {
  drive.error =
      make_error(StatusCode::kDataLoss, "{} {}", drives_.get_name(drive.range.drive_index), cause);
  drive.unzeroed_extents.add_all(std::exchange(drive.unsynced_extents, {}));
  drive.retry_time = reactor_.get_time() + retry_delay;
  on_progress_();
}

void Reclaimer::end_phase(Drive& drive) {
  drive.phase = Phase::idle;
  drive.was_overdue = std::exchange(drive.is_overdue, false);
  drive.is_step_void = false;
  start_next_step();
  DEBUG_ONLY(check_invariants());
}

void Reclaimer::check_invariants() const {
  for (const Drive& drive : drive_states_) {
    DCHECK(drive.unzeroed_extents.get_intersection(drive.unsynced_extents).empty());
    DCHECK(drive.urgent_extents.empty() || !drive.unzeroed_extents.empty());
  }
}

}  // namespace dyad::enclosure
