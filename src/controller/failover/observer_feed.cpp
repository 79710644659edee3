#include "controller/failover/observer_feed.h"

#include "common/config/record_fields.h"

#include "controller/datapath/mirror/mirror_session.h"

namespace dyad {

void ObserverFeed::note_session(const MirrorSession* session) {
  if (observer_ == nullptr || session == nullptr ||
      session->get_peer().session_id == closed_session_id_) {
    return;
  }
  if (const wire::ControllerReport* report = session->get_partner_report()) {
    observer_->on_partner_report(*report);
  }
  if (!session->is_open()) {
    closed_session_id_ = session->get_peer().session_id;
    observer_->on_session_closed(session->get_close_cause(), session->get_last_message_time());
  }
}

void ObserverFeed::note_transaction_start() const {
  if (observer_ != nullptr) {
    observer_->on_transaction_start();
  }
}

void ObserverFeed::note_assignments(const ArrayState& state, const Observations& observations,
                                    const std::vector<VolumeAssignment>& assignments) const {
  if (observer_ == nullptr) {
    return;
  }
  const bool has_joiner = observations.session && !observations.is_partner_drained;
  OwnershipSummary summary{.generation = state.generation,
                           .takeover_count = get_takeover_count(*state.config, *state.records)};
  for (const VolumeAssignment& assignment : assignments) {
    const bool is_mirrored = assignment.record.has_partner();
    summary.is_any_volume_mirrored |= is_mirrored;
    if (assignment.role == VolumeRole::owner) {
      summary.held_volume_ids.push_back(assignment.target.volume_id);
      summary.mirrored_count += is_mirrored ? 1 : 0;
      summary.recovering_count += assignment.is_established() ? 0 : 1;
      summary.resyncing_count += has_joiner && !is_mirrored ? 1 : 0;
      summary.draining_count += assignment.should_hand_over ? 1 : 0;
    }
  }
  observer_->on_assignment(std::move(summary));
}

void ObserverFeed::note_statistics(const CacheStatistics& statistics) const {
  if (observer_ != nullptr) {
    observer_->on_resync_counters({.sent_bytes = statistics.resync_sent_bytes,
                                   .remaining_bytes = statistics.resync_remaining_bytes});
  }
}

void ObserverFeed::add_figures(wire::ControllerReport& report) const {
  if (observer_ != nullptr) {
    observer_->add_figures(report);
  }
}

void ObserverFeed::add_events(wire::ControllerReport& report) const {
  if (observer_ != nullptr) {
    observer_->add_events(report);
  }
}

}  // namespace dyad
