#include "controller/management/telemetry/interruption_tracker.h"

#include "common/base/log.h"

namespace dyad::telemetry {
namespace {

// Returns the volumes that `summary` holds and `other` does not.
std::vector<VolumeId> subtract_volumes(const OwnershipSummary& summary,
                                       const OwnershipSummary& other) {
  std::vector<VolumeId> volume_ids;
  std::ranges::set_difference(summary.held_volume_ids, other.held_volume_ids,
                              std::back_inserter(volume_ids));
  return volume_ids;
}

void add_phase(wire::Event& event, const char* name, Duration duration) {
  wire::Event::Phase& phase = *event.add_phases();
  phase.set_name(name);
  phase.set_duration_us(to_microseconds(duration));
}

void log_phases(const wire::Event& event) {
  std::string text;
  for (const wire::Event::Phase& phase : event.phases()) {
    text += fmt::format(" {}_us={}", phase.name(), phase.duration_us());
  }
  log_info("{} of {} volume(s): pause_us={}{}", event.kind(), event.volume_count(),
           event.pause_us(), text);
}

}  // namespace

wire::Event InterruptionTracker::Interruption::make_event() const {
  constexpr std::array actions{"Took over", "Stopped mirroring", "Handed over"};
  wire::Event event = header;
  event.set_message(fmt::format("{} {} volume(s){}{}", actions.at(static_cast<size_t>(kind)),
                                volume_count, cause.empty() ? "" : ": ", cause));
  event.set_volume_count(static_cast<uint32_t>(volume_count));
  TimePoint time = start_time;
  for (const auto& [name, end_time] : phases) {
    add_phase(event, name, end_time - std::exchange(time, end_time));
  }
  if (resume_time && kind == Kind::takeover) {
    add_phase(event, "host_retry", figures->host_retry.get_value());
  }
  if (resume_time) {
    add_phase(event, "backlog", figures->backlog.get_value());
  }
  event.set_pause_us(
      to_microseconds(std::max(time - pause_start_time, figures->pause.get_value())));
  return event;
}

void InterruptionTracker::note_session_loss(std::string_view cause, TimePoint last_contact_time,
                                            TimePoint now) {
  // Volumes in solo mode do not wait for the session.
  if (previous_ && previous_->is_any_volume_mirrored) {
    session_loss_ = {std::string(cause), std::min(last_contact_time, now), now};
  }
}

void InterruptionTracker::note_assignment(OwnershipSummary summary, TimePoint now) {
  if (previous_) {
    track_takeover(summary, now);
    track_eviction(summary, now);
    track_handover(summary, now);
    if (summary.generation != previous_->generation) {
      session_loss_.reset();
    }
  }
  previous_ = std::move(summary);
}

void InterruptionTracker::note_partner_generation(uint64_t assigned_generation, TimePoint now) {
  for (Interruption& interruption : resumed_) {
    if (interruption.awaited_generation != 0 &&
        interruption.awaited_generation <= assigned_generation) {
      interruption.awaited_generation = 0;
      interruption.end_phase("recover", now);
    }
  }
}

void InterruptionTracker::update_events(TimePoint now) {
  if (takeover_) {
    events_.record_event(takeover_->make_event());
  }
  std::erase_if(resumed_, [&](const Interruption& interruption) {
    const wire::Event event = interruption.make_event();
    events_.record_event(event);
    const bool is_final = now - *interruption.resume_time > ResumeProbe::duration;
    if (is_final) {
      log_phases(event);
    }
    return is_final;
  });
}

InterruptionTracker::Interruption InterruptionTracker::begin_interruption(Kind kind,
                                                                          TimePoint start_time,
                                                                          TimePoint now) {
  constexpr std::array names{"takeover", "eviction", "handover"};
  wire::Event header =
      events_.make_event(names.at(static_cast<size_t>(kind)), {}, kind == Kind::takeover);
  header.set_time_us(header.time_us() - to_microseconds(now - start_time));
  return {.kind = kind,
          .header = std::move(header),
          .start_time = start_time,
          .pause_start_time = start_time,
          .figures = std::make_shared<ResumeFigures>()};
}

InterruptionTracker::Interruption InterruptionTracker::begin_with_fence(Kind kind, TimePoint now) {
  Interruption interruption = begin_interruption(
      kind, session_loss_ ? session_loss_->last_contact_time : transaction_start_time_, now);
  interruption.cause = session_loss_ ? session_loss_->cause : "there is no mirror session";
  if (session_loss_) {
    interruption.end_phase("detect", session_loss_->close_time);
  }
  interruption.end_phase("fence", now);
  return interruption;
}

void InterruptionTracker::track_takeover(const OwnershipSummary& summary, TimePoint now) {
  const std::vector<VolumeId> gained_ids = subtract_volumes(summary, *previous_);
  if (summary.takeover_count != previous_->takeover_count && !gained_ids.empty()) {
    if (!takeover_) {
      takeover_ = begin_with_fence(Kind::takeover, now);
    }
    takeover_->volume_count += gained_ids.size();
    std::ranges::copy(gained_ids, std::back_inserter(takeover_->moved_volume_ids));
  }
  if (takeover_ && summary.recovering_count == 0) {
    takeover_->end_phase("recover", now);
    std::ranges::sort(takeover_->moved_volume_ids);
    mark_resumed(resumed_.emplace_back(*std::exchange(takeover_, std::nullopt)), now);
  }
}

// The transaction of a takeover evicts too, and that needs no second event.
void InterruptionTracker::track_eviction(const OwnershipSummary& summary, TimePoint now) {
  if (session_loss_ && summary.takeover_count == previous_->takeover_count &&
      previous_->mirrored_count > 0 && summary.mirrored_count == 0 &&
      !summary.held_volume_ids.empty()) {
    Interruption& eviction = resumed_.emplace_back(begin_with_fence(Kind::eviction, now));
    eviction.volume_count = previous_->mirrored_count;
    // `detect` is only an upper bound, and the probe sees each request that waited during it.
    eviction.pause_start_time = session_loss_->close_time;
    mark_resumed(eviction, now);
  }
}

// Volumes that drain at different speeds move in several transactions. The last one sets the
// phases.
void InterruptionTracker::track_handover(const OwnershipSummary& summary, TimePoint now) {
  if (!handover_) {
    if (summary.draining_count > 0) {
      handover_ = begin_interruption(Kind::handover, now, now);
    }
    return;
  }
  if (const size_t moved_count = subtract_volumes(*previous_, summary).size(); moved_count > 0) {
    handover_->volume_count += moved_count;
    handover_->awaited_generation = summary.generation;
    handover_->phases = {{"drain", transaction_start_time_}, {"fence", now}};
    mark_resumed(*handover_, now);
  }
  if (summary.draining_count == 0) {
    if (handover_->volume_count > 0) {
      resumed_.push_back(*std::move(handover_));
    }
    handover_.reset();
  }
}

void InterruptionTracker::mark_resumed(Interruption& interruption, TimePoint now) {
  interruption.resume_time = now;
  start_probe_({.resume_time = now,
                .moved_volume_ids = interruption.moved_volume_ids,
                .figures = interruption.figures});
}

}  // namespace dyad::telemetry
