// Decides whether the partner, a link or the enclosure has failed: ticks and measurements in,
// verdicts out. It has no I/O and no clock. A wrong verdict costs time, never data.
//
// Time is counted in this controller's own ticks, and against the partner's mailbox only while the
// enclosure answers. So neither a stall of this controller nor one of the enclosure makes the
// partner suspect.
//
// Congestion is not failure. A slow link counts only if it is not busy, and if it is much slower
// than this controller's link to the enclosure, on which a takeover would depend. The limits on
// silence grow with the round trips that have recently completed, so silence itself never extends
// them.
//
// journal/decisions/failure-detector.md and congestion.md explain the rules.
#pragma once

#include <optional>

#include "common/base/status.h"
#include "common/base/timeouts.h"
#include "common/protocol/controller_report.pb.h"
#include "controller/datapath/mirror/link_gauge.h"
#include "controller/failover/background_window.h"
#include "controller/failover/link_load.h"

namespace dyad {

// What a controller tells its partner about its links. A partner before 2.0.0 has the defaults.
struct NetworkReport {
  Duration enclosure_delay{};  // The shorter one of the last two heartbeats' round trips.
  bool is_enclosure_link_busy = false;
  bool are_links_busy = false;  // All of them together, which may share one port.
};

// The partner's mailbox, as one heartbeat has read it.
struct MailboxSample {
  BootId boot_id = 0;
  uint64_t heartbeat_count = 0;
  bool is_disconnected = false;
  bool lacks_drive_connection = false;
  // The partner's DataPathSample::thread_delay. Releases before 1.3.0 do not report it.
  std::optional<Duration> thread_delay;
  bool reports_slow_mirror_link = false;
  NetworkReport network;
};

// What a controller has measured during one tick.
struct HealthSample {
  bool has_session = false;
  bool has_control_message = false;  // The session's control channel has received a byte.
  Duration control_delay{};          // That channel's round trip, which waits behind no data.
  DataPathSample data_path;
  // This machine's tasks wait for CPUs, memory or disks.
  bool is_machine_congested = false;
  // This controller's cache is in sync for every volume of the partner.
  bool can_replace_partner = false;
  // The partner has volumes, and this controller is eligible for each, if only by a replay.
  bool can_recover_partner_volumes = false;
  bool are_both_serving = false;  // They listen for hosts.
  // The partner listens for hosts, and has fewer host paths than this controller.
  bool has_more_host_paths = false;
};

class FailureDetector {
 public:
  explicit FailureDetector(const FailureTimeouts& timeouts) : timeouts_(timeouts) {}

  const FailureTimeouts& get_timeouts() const { return timeouts_; }

  // Call it every tick_interval, without making up for missed ticks. An error is the reason to
  // close the mirror session.
  Status tick(const HealthSample& sample);

  // `elapsed` is tick_interval for the heartbeat that a tick has sent, and 0 for an extra one.
  void record_heartbeat_reply(const MailboxSample& mailbox, Duration elapsed, Duration round_trip);
  void record_heartbeat_failure();
  void record_session_start();
  // Returns the part that was failing. Either controller may have closed the session.
  wire::FailedPart record_session_end();

  bool is_enclosure_reachable() const { return enclosure_silence_ < get_silence_limit(); }
  Duration get_enclosure_silence() const { return enclosure_silence_; }

  // Returns 0 if the partner is dead, hung or cut off from the enclosure.
  BootId get_live_partner_boot_id() const;
  // Returns whether the partner's heartbeats have stopped, or have long been far too slow.
  bool has_partner_stalled() const;
  // Outside a session: returns the partner's boot that keeps its volumes, 0 if there is none, and
  // nothing if an empty mailbox may still be filled by a partner that is reconnecting.
  std::optional<BootId> get_protected_boot_id() const;
  // Returns whether both controllers have served for a while with no mirror session.
  bool is_mirror_link_down() const { return link_outage_duration_ >= timeouts_.yield_delay; }
  // Returns the partner's boot that must yield because of a slow I/O thread, or 0.
  BootId get_starved_boot_id() const { return starved_boot_id_; }
  // Returns for how long the session has carried full-size messages with no recent stall, while
  // the partner reached the drives.
  Duration get_healthy_duration() const { return session_.healthy_duration; }
  // The same at the last tick, but allowing for the link delay that a resync itself causes.
  bool is_session_usable() const { return session_.is_usable; }
  // Returns whether the partner has yet to prove the link again after a slow failure.
  bool does_partner_suspect_link() const { return mailbox_.reports_slow_mirror_link; }
  // Returns whether the mirror link's own traffic queues in the network, so that less should be
  // sent.
  bool is_mirror_link_congested() const { return session_.remaining_congestion > Duration(); }
  uint64_t get_background_window_bytes() const { return background_window_.get_size_bytes(); }
  NetworkReport get_network_report() const;

  void check_invariants() const;

 private:
  struct SessionHealth {
    Duration control_silence{};
    Duration link_silence{};  // Of all shards' links together.
    Duration answer_wait{};   // For the oldest probe of a link.
    // Leaky sums of the time for which each part was stalled.
    Duration link_stall_sum{};
    Duration thread_stall_sum{};
    Duration control_delay{};  // At the last tick, or 0 if the channel was silent.
    Duration remaining_congestion{};
    Duration healthy_duration{};
    Duration link_failure_duration{};  // For how long link_stall_sum has been at its limit.
    bool is_usable = false;
  };

  void track_thread_delays(const HealthSample& sample);
  void track_network(const HealthSample& sample);
  void track_mailbox_lateness(Duration interval, int heartbeat_count);
  bool is_partner_congested() const;
  Duration get_congestion_allowance() const;
  Duration get_silence_limit() const {
    return timeouts_.failure_timeout + get_congestion_allowance();
  }
  void track_starvation(const HealthSample& sample);
  bool may_have_common_cause() const;
  bool is_excessive(Duration delay, Duration tolerance, Duration other_delay) const;
  void update_stall_sum(Duration& sum, bool is_stalled) const;
  void track_silence(const HealthSample& sample);
  void track_stalls(const HealthSample& sample);
  void track_mirror_queue(Duration control_delay, Duration other_delay);
  Status judge_session() const;
  wire::FailedPart find_failed_part() const;
  bool is_mailbox_current() const;
  bool has_mailbox_failed() const;

  const FailureTimeouts timeouts_;

  MailboxSample mailbox_;
  Duration enclosure_silence_{};
  Duration mailbox_silence_{};
  Duration mailbox_lateness_{};  // A leaky sum of the excess intervals between heartbeats.
  bool is_mailbox_slow_ = false;

  LinkLoad mirror_load_;
  LinkLoad enclosure_load_;
  LinkLoad total_load_;
  BackgroundWindow background_window_;
  Duration last_round_trip_{};       // Of a heartbeat.
  Duration sustained_round_trip_{};  // The shorter one of the last two.

  // Decaying maxima.
  Duration enclosure_delay_{};
  Duration network_delay_{};  // Of sustained delays. It decays within seconds, not ticks.
  Duration own_thread_delay_{};
  Duration partner_thread_delay_{};
  Duration remaining_overload_{};

  Duration starvation_sum_{};  // As the session's sums. A starved partner may keep no session.

  bool has_had_session_ = false;
  // The partner has seen the mirror link fail before this boot's first session. The loser of the
  // next race reboots and forgets its RejoinBackoff, so this verdict comes 2 ticks later.
  bool has_partner_more_history_ = false;

  SessionHealth session_;
  Duration sessionless_duration_{};
  Duration path_deficit_duration_{};
  Duration link_outage_duration_{};
  BootId starved_boot_id_ = 0;
};

}  // namespace dyad
