#include "enclosure/server/store_copies.h"

#include <algorithm>

#include "common/base/check.h"
#include "enclosure/server/store_copy_format.h"

namespace dyad::enclosure {
namespace {

// A log ends after this many bytes of updates, or a multiple of its snapshot's. That bounds a
// start's reads, and for how long a copy can be corrupt unnoticed.
constexpr uint64_t min_update_bytes = mib;
// The commit that ends a log waits for the next snapshots, and it may be a takeover's.
constexpr uint64_t update_bytes_per_snapshot_byte = 8;
constexpr size_t max_queued_record_count = 8;
// A drive cannot become a holder during its erasure.
constexpr uint32_t max_erasure_count = 8;
constexpr Duration erasure_retry_delay = 10s;
// Only an overlay of many MiB makes a snapshot too large, and encoding that delays the heartbeats.
constexpr Duration oversized_snapshot_delay = 5s;

uint64_t count_record_bytes(const AlignedBuffer& record) { return record.size() * page_bytes; }

}  // namespace

uint32_t count_required_copies(const DriveUse& use) {
  const uint64_t remaining_count =
      subtract_saturating(use.count_devices(DriveMask().set()), use.tolerated_device_count);
  return static_cast<uint32_t>(
      std::clamp<uint64_t>(remaining_count, 1, use.tolerated_device_count + 1));
}

StoreCopies::StoreCopies(Reactor& reactor, Drives& drives)
    : reactor_(reactor),
      drives_(drives),
      overdue_timer_(reactor.create_timer([this] { handle_overdue_commit(); })) {
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    const InitialDriveState& initial = drives.get_initial_state(drive_index);
    Drive& drive = drive_states_[drive_index];
    drive.has_failed = !initial.status.ok();
    drive.dirty_bytes = drive.has_failed || !initial.copy_log.empty() ? max_copy_log_bytes : 0;
  }
}

void StoreCopies::commit_update(const StoredState& state, const StateUpdate& update,
                                Callback<void(bool)> on_done) {
  CHECK(!on_done_);
  state_ = &state;
  update_ = &update;
  on_done_ = std::move(on_done);
  holder_count_ = count_required_copies(*state.drive_use) + tolerated_drive_count;
  const auto record =
      std::make_shared<const AlignedBuffer>(encode_copy_record(update, state.enclosure_id));
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    Drive& drive = drive_states_[drive_index];
    if (!drive.is_holder) {
      continue;
    }
    if (!update.removed_volumes.empty() || state.drive_use->unused_drives[drive_index] ||
        count_record_bytes(*record) > drive.remaining_bytes ||
        drive.queue.size() >= max_queued_record_count) {
      retire_holder(drive);
      continue;
    }
    drive.remaining_bytes -= count_record_bytes(*record);
    drive.last_commit_count = update.history->counters.commit_count;
    drive.queue.push_back(record);
    start_write(drive_index);
  }
  add_holders();
  overdue_timer_->start(is_snapshot_too_large() ? Duration() : overdue_duration);
}

void StoreCopies::retire_holders() {
  for (Drive& drive : drive_states_) {
    retire_holder(drive);
  }
}

bool StoreCopies::is_snapshot_too_large() const {
  return reactor_.get_time() < next_snapshot_time_;
}

void StoreCopies::add_holders() {
  for (DriveMask holders = select_holders(); holders.count() < holder_count_;) {
    const std::optional<uint32_t> drive_index = choose_drive(holders);
    if (!drive_index || is_snapshot_too_large()) {
      break;
    }
    if (!snapshot_) {
      snapshot_ = std::make_shared<const AlignedBuffer>(
          encode_copy_record(make_snapshot(*state_, *update_), state_->enclosure_id));
    }
    const uint64_t snapshot_bytes = count_record_bytes(*snapshot_);
    if (snapshot_bytes > max_copy_log_bytes) {
      next_snapshot_time_ = reactor_.get_time() + oversized_snapshot_delay;
      break;
    }
    Drive& drive = drive_states_[*drive_index];
    drive.is_holder = true;
    drive.log_bytes = 0;
    drive.remaining_bytes =
        std::min(std::max(update_bytes_per_snapshot_byte * snapshot_bytes, min_update_bytes),
                 subtract_saturating(max_copy_log_bytes, snapshot_bytes));
    drive.last_commit_count = update_->history->counters.commit_count;
    drive.queue.push_back(snapshot_);
    holders.set(*drive_index);
    next_drive_index_ = *drive_index + 1;
    start_write(*drive_index);
  }
  DEBUG_ONLY(check_invariants());
}

std::optional<uint32_t> StoreCopies::choose_drive(DriveMask holders) const {
  const DriveUse& use = *state_->drive_use;
  const DriveMask busy_drives =
      select_drives([this](uint32_t index) { return drive_states_[index].is_busy; });
  const auto get_rank = [&](uint32_t index) {
    const Drive& drive = drive_states_[index];
    // Before the run's first commit, any log may have the last complete one.
    const bool has_needed_log =
        drive.dirty_bytes > 0 && drive.last_commit_count >= complete_commit_count_;
    return std::tuple(use.shares_device(index, holders), drive.has_failed, has_needed_log,
                      use.shares_device(index, busy_drives), drive.dirty_bytes > 0,
                      (index + drive_count - next_drive_index_) % drive_count);
  };
  const DriveMask candidates = ~(holders | busy_drives | failed_drives_ | use.unused_drives);
  std::optional<uint32_t> best_index;
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (candidates[index] && (!best_index || get_rank(index) < get_rank(*best_index))) {
      best_index = index;
    }
  }
  return best_index;
}

void StoreCopies::retire_holder(Drive& drive) {
  drive.is_holder = false;
  drive.queue.clear();
}

void StoreCopies::start_write(uint32_t drive_index) {
  Drive& drive = drive_states_[drive_index];
  if (drive.is_busy || drive.queue.empty()) {
    return;
  }
  drive.is_busy = true;
  const uint64_t offset_bytes = drive.log_bytes;
  drive.log_bytes += count_record_bytes(*drive.queue.front());
  drive.dirty_bytes = std::max(drive.dirty_bytes, drive.log_bytes);
  drives_.write_copy(
      drive_index, offset_bytes, drive.queue.front(), reactor_,
      [this, drive_index](const Status& status) { finish_write(drive_index, status); });
}

void StoreCopies::finish_write(uint32_t drive_index, const Status& status) {
  Drive& drive = drive_states_[drive_index];
  drive.is_busy = false;
  drive.has_failed = !status.ok();
  if (!status.ok()) {
    retire_holder(drive);
    failed_drives_[drive_index] = on_done_ != nullptr;
  } else if (drive.is_holder) {
    drive.queue.pop_front();
    start_write(drive_index);
  }
  if (!on_done_) {
    start_erasures();
    return;
  }
  const DriveMask durable_drives = select_drives([this](uint32_t index) {
    return drive_states_[index].is_holder && drive_states_[index].queue.empty();
  });
  const DriveUse& use = *state_->drive_use;
  if (use.count_devices(durable_drives) >= count_required_copies(use)) {
    complete_commit(/*is_copied=*/true);
  } else if (absl::IsResourceExhausted(status) && ++full_drive_count_ >= holder_count_) {
    complete_commit(/*is_copied=*/false);
  } else {
    add_holders();
  }
}

void StoreCopies::complete_commit(bool is_copied) {
  overdue_timer_->cancel();
  complete_commit_count_ = update_->history->counters.commit_count;
  // An overdue commit has added holders. Those that it has done without give way.
  const uint32_t regular_count = count_required_copies(*state_->drive_use) + tolerated_drive_count;
  for (Drive& drive : drive_states_) {
    if (!drive.queue.empty() && select_holders().count() > regular_count) {
      retire_holder(drive);
    }
  }
  snapshot_.reset();
  full_drive_count_ = 0;
  failed_drives_.reset();
  start_erasures();
  DEBUG_ONLY(check_invariants());
  std::exchange(on_done_, nullptr)(is_copied);
}

// No holder is retired, since all drives may be this slow.
void StoreCopies::handle_overdue_commit() {
  if (is_snapshot_too_large()) {
    complete_commit(/*is_copied=*/false);
    return;
  }
  holder_count_ = std::min(holder_count_ + 1, drive_count);
  failed_drives_.reset();
  add_holders();
  overdue_timer_->start(overdue_duration);
}

void StoreCopies::start_erasures() {
  for (uint32_t index = 0; index < drive_count && erasure_count_ < max_erasure_count; ++index) {
    Drive& drive = drive_states_[index];
    if (drive.is_holder || drive.is_busy || drive.dirty_bytes == 0 ||
        drive.last_commit_count >= complete_commit_count_ ||
        reactor_.get_time() < drive.next_erasure_time) {
      continue;
    }
    drive.is_busy = true;
    ++erasure_count_;
    drives_.erase_copy(index, drive.dirty_bytes, reactor_, [this, &drive](const Status& status) {
      --erasure_count_;
      drive.is_busy = false;
      drive.has_failed = !status.ok();
      if (status.ok()) {
        drive.dirty_bytes = 0;
      } else {
        drive.next_erasure_time = reactor_.get_time() + erasure_retry_delay;
      }
      start_erasures();
    });
  }
}

DriveMask StoreCopies::select_holders() const {
  return select_drives([this](uint32_t index) { return drive_states_[index].is_holder; });
}

void StoreCopies::check_invariants() const {
  for (const Drive& drive : drive_states_) {
    DCHECK(drive.queue.empty() || (drive.is_holder && drive.is_busy));
    DCHECK_LE(drive.queue.size(), max_queued_record_count);
    DCHECK_LE(drive.dirty_bytes, max_copy_log_bytes);
  }
}

}  // namespace dyad::enclosure
