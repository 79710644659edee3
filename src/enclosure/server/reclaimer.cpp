#include "enclosure/server/reclaimer.h"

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
      start_timer_(reactor.create_timer([this] { start_pass(); })) {
  deallocation_.run = [](Job& job) {
    static_cast<Deallocation&>(job).reclaimer->finish_deallocation();
  };
  deallocation_.reactor = &reactor;
  deallocation_.opcode = Opcode::deallocate;
  deallocation_.reclaimer = this;
}

void Reclaimer::add_dirty_extents(const ExtentSet& extents) {
  if (!extents.empty()) {
    dirty_extents_.add_all(extents);
    for (ExtentSet& drive_extents : dirty_drive_extents_) {
      drive_extents.add_all(extents);
    }
    start_timer_->start(Duration::zero());
  }
}

bool Reclaimer::request_clean_extents(const ExtentSet& extents) {
  add_dirty_extents(extents.get_intersection(unverified_extents_));
  unverified_extents_.remove_all(extents);
  const ExtentSet dirty_part = extents.get_intersection(dirty_extents_);
  urgent_extents_.add_all(dirty_part);
  DEBUG_ONLY(check_invariants());
  return dirty_part.empty();
}

void Reclaimer::start_pass() {
  if (pass_ || dirty_extents_.empty()) {
    return;
  }
  const bool is_urgent = !urgent_extents_.empty();
  pass_ = Pass{.extents = is_urgent ? urgent_extents_ : dirty_extents_, .is_urgent = is_urgent};
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    for (const Extent& extent :
         pass_->extents.get_intersection(dirty_drive_extents_[drive_index]).get_extents()) {
      pass_->remaining_ranges.push_back({drive_index, extent.offset_bytes, extent.length_bytes});
      pass_->failure_counts[drive_index] = drives_.get_sync_failure_count(drive_index);
    }
  }
  continue_pass();
}

void Reclaimer::continue_pass() {
  if (pass_->failure_counts.empty()) {
    finish_pass();
  } else if (pass_->remaining_ranges.empty()) {
    pass_->pending_sync_count = static_cast<uint32_t>(pass_->failure_counts.size());
    for (const auto& [drive_index, failure_count] : pass_->failure_counts) {
      drives_.sync(drive_index, reactor_, [this] { finish_sync(); });
    }
  } else if (!pass_->is_urgent && !urgent_extents_.empty()) {
    // Little work is lost: a later pass skips the holes that this one made.
    pass_.reset();
    start_pass();
  } else if (const DriveRange range = pass_->remaining_ranges.back();
             scheduler_.count_unchanging_bytes(range) < range.length_bytes) {
    skip_drive(range.drive_index, "has not finished a write of their former holder");
  } else {
    deallocation_.range = range;
    drives_.submit(deallocation_);
  }
}

void Reclaimer::finish_deallocation() {
  if (deallocation_.status != DriveStatus::ok) {
    skip_drive(deallocation_.range.drive_index, "failed a deallocation");
    return;
  }
  DriveRange& range = pass_->remaining_ranges.back();
  range.offset_bytes += deallocation_.zero_bytes;
  range.length_bytes -= deallocation_.zero_bytes;
  if (range.length_bytes == 0) {
    pass_->remaining_ranges.pop_back();
  }
  continue_pass();
}

void Reclaimer::skip_drive(uint32_t drive_index, std::string_view cause) {
  pass_->error = make_error(StatusCode::kDataLoss, "{} {}", drives_.get_name(drive_index), cause);
  pass_->failure_counts.erase(drive_index);
  std::erase_if(pass_->remaining_ranges,
                [&](const DriveRange& range) { return range.drive_index == drive_index; });
  continue_pass();
}

void Reclaimer::finish_sync() {
  if (--pass_->pending_sync_count == 0) {
    finish_pass();
  }
}

void Reclaimer::finish_pass() {
  const Pass pass = *std::exchange(pass_, std::nullopt);
  last_error_ = pass.error;
  for (const auto& [drive_index, failure_count] : pass.failure_counts) {
    if (drives_.get_sync_failure_count(drive_index) == failure_count) {
      dirty_drive_extents_[drive_index].remove_all(pass.extents);
    } else {
      last_error_ = make_error(StatusCode::kDataLoss, "a drive sync failed");
    }
  }
  // After a failure too, so that the other drives get to the remaining extents.
  urgent_extents_.remove_all(pass.extents);
  if (!last_error_.ok()) {
    start_timer_->start(retry_delay);
    return;
  }
  dirty_extents_.remove_all(pass.extents);
  start_pass();
  on_progress_();
}

void Reclaimer::check_invariants() const {
  DCHECK(urgent_extents_.empty() || !dirty_extents_.empty());
  DCHECK(dirty_extents_.empty() || pass_ || start_timer_->is_pending());
}

}  // namespace dyad::enclosure
