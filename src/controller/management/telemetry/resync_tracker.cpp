#include "controller/management/telemetry/resync_tracker.h"

#include "common/base/units.h"
#include "controller/management/telemetry/io_counters.h"

namespace dyad::telemetry {

void ResyncTracker::note_assignment(const OwnershipSummary& summary, TimePoint now) {
  if (!resync_ && summary.resyncing_count > 0) {
    resync_ = Resync{.event = events_.make_event("resync", "Started to resync the partner"),
                     .start_time = now,
                     .initial_sent_bytes = counters_.sent_bytes};
    events_.record_event(resync_->event);
  } else if (resync_ && summary.resyncing_count == 0) {
    const bool is_complete = summary.mirrored_count == summary.held_volume_ids.size();
    resync_->event.set_is_warning(!is_complete);
    resync_->event.set_message(fmt::format(
        "{}: copied {} in {:.0f} ms",
        is_complete ? "Resynced the partner" : "The partner left before the end of its resync",
        format_size(get_progress(now)->copied_bytes()),
        to_milliseconds(now - resync_->start_time)));
    events_.record_event(resync_->event);
    resync_.reset();
  }
}

std::optional<wire::ResyncProgress> ResyncTracker::get_progress(TimePoint now) const {
  if (!resync_) {
    return std::nullopt;
  }
  wire::ResyncProgress progress;
  progress.set_elapsed_us(to_microseconds(now - resync_->start_time));
  progress.set_copied_bytes(counters_.sent_bytes - resync_->initial_sent_bytes);
  progress.set_remaining_bytes(counters_.remaining_bytes);
  return progress;
}

}  // namespace dyad::telemetry
