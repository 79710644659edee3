#include "enclosure/server/sync_tracker.h"
#include "common/base/check.h"

namespace dyad::enclosure {

SyncTracker::SyncTracker(Reactor& reactor, Drives& drives, RoundCallback on_round)
    : reactor_(reactor),
      drives_(drives),
      on_round_(std::move(on_round)),
      start_call_(reactor.create_deferred_call([this] { start_round(); })) {}

void SyncTracker::mark_dirty(uint32_t drive_index, uint64_t failure_count) {
  std::optional<uint64_t>& oldest_count = next_round_.failure_counts[drive_index];
  oldest_count = std::min(oldest_count.value_or(failure_count), failure_count);
}

void SyncTracker::add_flush(uint16_t command_id) {
  next_round_.flush_ids.push_back(command_id);
  start_call_->schedule();
}

void SyncTracker::start_round() {
  DEBUG_ONLY(check_invariants());
  if (pending_sync_count_ > 0 || next_round_.flush_ids.empty()) {
    return;
  }
  std::swap(current_round_, next_round_);
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    if (current_round_.failure_counts[drive_index]) {
      ++pending_sync_count_;
      drives_.sync(drive_index, reactor_, [this] {
        if (--pending_sync_count_ == 0) {
          finish_round();
          start_call_->schedule();
        }
      });
    }
  }
  if (pending_sync_count_ == 0) {
    finish_round();
  }
}

void SyncTracker::finish_round() {
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    const auto failure_count =
        std::exchange(current_round_.failure_counts[drive_index], std::nullopt);
    if (failure_count && *failure_count != drives_.get_sync_failure_count(drive_index)) {
      has_failed_ = true;
    }
  }
  on_round_(current_round_.flush_ids, has_failed_);
  current_round_.flush_ids.clear();
}

void SyncTracker::check_invariants() const {
  DCHECK_EQ(pending_sync_count_ == 0, current_round_.flush_ids.empty());
  DCHECK_LE(pending_sync_count_, drive_count);
}

}  // namespace dyad::enclosure
