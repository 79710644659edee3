#pragma once

#include "common/protocol/controller_report.pb.h"
#include "enclosure/client/heartbeat_client.h"

namespace dyad {

constexpr Duration max_heartbeat_interval = 25ms;

// Exchanges heartbeats through the enclosure's mailboxes, and judges from them whether the
// enclosure and the partner are alive.
//
// Time is counted in this controller's own ticks, and against the partner only while the enclosure
// answers. So neither a stall of this controller nor one of the enclosure makes the partner
// suspect.
class HeartbeatMonitor {
 public:
  // `on_change` runs when the result of one of the getters may have changed. `on_reply` gets the
  // reply to the heartbeat from the last call of `make_heartbeat`.
  HeartbeatMonitor(Reactor& reactor, const EnclosureAccess& access, Duration failure_timeout,
                   Callback<Heartbeat()> make_heartbeat, Callback<void()> on_change,
                   Callback<void(const HeartbeatReply&)> on_reply);

  HeartbeatClient& get_client() { return client_; }

  void tick(Duration elapsed);
  // Reads the partner's mailbox now, and `repeat_count` more times at short intervals.
  void probe_mailbox(uint32_t repeat_count = 0);

  bool is_enclosure_reachable() const { return enclosure_silence_ < failure_timeout_; }
  Duration get_enclosure_silence() const { return enclosure_silence_; }
  // Returns true once after the heartbeat connection has been lost and has been replaced.
  bool take_reconnection() { return !has_failed_ && std::exchange(has_reconnected_, false); }
  // Returns the generation at which the mailbox was last read.
  uint64_t get_generation() const { return generation_; }
  // Returns 0 if the partner is dead, hung or cut off from the enclosure.
  BootId get_live_partner_boot_id() const;
  // Returns whether an empty mailbox may still be filled by a partner that is reconnecting.
  bool is_partner_unknown() const { return mailbox_.boot_id == 0 && !has_partner_stalled(); }
  // Returns whether the partner's heartbeats have stopped, or have long been far too slow.
  bool has_partner_stalled() const;
  // The same for a partner that still answers on the mirror link. One lost packet stalls its
  // mailbox for TCP's retransmission timeout of 200 ms, so it gets twice as long.
  bool has_connected_partner_stalled() const;
  // Returns the last report in the partner's mailbox.
  const wire::ControllerReport& get_partner_report() const { return partner_report_; }

  void check_invariants() const;

 private:
  void exchange_heartbeat();
  void receive_reply(StatusOr<HeartbeatReply> reply);

  HeartbeatClient client_;
  const Duration failure_timeout_;
  Callback<Heartbeat()> make_heartbeat_;
  Callback<void()> on_change_;
  Callback<void(const HeartbeatReply&)> on_reply_;
  std::unique_ptr<Timer> probe_timer_;
  uint32_t pending_probe_count_ = 0;
  bool is_exchanging_ = false;
  bool has_failed_ = false;
  bool has_reconnected_ = false;
  bool is_partner_slow_ = false;
  Duration enclosure_silence_{};
  Duration partner_silence_{};
  Duration uncounted_silence_{};
  Duration partner_lateness_{};  // A leaky sum of the excess intervals between its heartbeats.
  uint64_t generation_ = 0;
  Mailbox mailbox_;
  wire::ControllerReport partner_report_;
};

}  // namespace dyad
