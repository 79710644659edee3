#pragma once

#include "common/base/callback.h"
#include "controller/control_plane/failover_observer.h"
#include "controller/management/telemetry/event_log.h"
#include "controller/management/telemetry/measurements.h"

namespace dyad::telemetry {

// Times the phases of each takeover, eviction and handover of this controller, and records them as
// events. docs/monitoring.md defines the phases.
//
// It recognizes them by comparing successive assignments, so it also sees a transaction whose reply
// was lost. An event is recorded when ownership changes, and amended as host I/O resumes.
class InterruptionTracker {
 public:
  InterruptionTracker(EventLog& events, Callback<void(ResumeProbe)> start_probe)
      : events_(events), start_probe_(std::move(start_probe)) {}

  // `last_contact_time` is the latest instant at which the partner is known to have worked.
  void note_session_loss(std::string_view cause, TimePoint last_contact_time, TimePoint now);
  void note_transaction_start(TimePoint now) { transaction_start_time_ = now; }
  void note_assignment(OwnershipSummary summary, TimePoint now);
  void note_partner_generation(uint64_t assigned_generation, TimePoint now);
  // Amends the events with the latest figures of their probes.
  void update_events(TimePoint now);

 private:
  enum class Kind : uint8_t { takeover, eviction, handover };

  struct SessionLoss {
    std::string cause;
    TimePoint last_contact_time;
    TimePoint close_time;
  };

  struct Interruption {
    // The phase began when the previous one ended.
    void end_phase(const char* name, TimePoint end_time) { phases.emplace_back(name, end_time); }
    wire::Event make_event() const;

    Kind kind = Kind::takeover;
    wire::Event header;  // The fields that never change.
    std::string cause;
    size_t volume_count = 0;
    TimePoint start_time;
    std::vector<std::pair<const char*, TimePoint>> phases;
    TimePoint pause_start_time;
    std::optional<TimePoint> resume_time;
    std::shared_ptr<ResumeFigures> figures;
    std::vector<VolumeId> moved_volume_ids;
    // Of a handover whose receiver has not yet reported that it serves. Otherwise 0.
    uint64_t awaited_generation = 0;
  };

  Interruption begin_interruption(Kind kind, TimePoint start_time, TimePoint now);
  Interruption begin_with_fence(Kind kind, TimePoint now);
  void track_takeover(const OwnershipSummary& summary, TimePoint now);
  void track_eviction(const OwnershipSummary& summary, TimePoint now);
  void track_handover(const OwnershipSummary& summary, TimePoint now);
  void mark_resumed(Interruption& interruption, TimePoint now);

  EventLog& events_;
  Callback<void(ResumeProbe)> start_probe_;
  std::optional<OwnershipSummary> previous_;
  std::optional<SessionLoss> session_loss_;  // Until the next generation.
  TimePoint transaction_start_time_;
  std::optional<Interruption> takeover_;
  std::optional<Interruption> handover_;
  std::vector<Interruption> resumed_;  // Their probes are still running.
};

}  // namespace dyad::telemetry
