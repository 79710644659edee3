#pragma once

#include "controller/failover/failure_detector.h"
#include "enclosure/client/heartbeat_client.h"

namespace dyad {

// Returns `report` as the payload of a heartbeat, padded to the size of a data page.
std::string encode_mailbox_report(wire::ControllerReport report);

// Exchanges heartbeats through the enclosure's mailboxes, and gives the failure detector the
// results.
class HeartbeatMonitor {
 public:
  // `on_change` runs when a reply has changed the generation or one of the detector's verdicts.
  // `on_reply` gets the reply to the heartbeat from the last call of `make_heartbeat`.
  HeartbeatMonitor(Reactor& reactor, const EnclosureAccess& access, FailureDetector& detector,
                   Callback<Heartbeat()> make_heartbeat, Callback<void()> on_change,
                   Callback<void(const HeartbeatReply&)> on_reply);

  HeartbeatClient& get_client() { return client_; }

  void tick();
  // Reads the partner's mailbox now, and `repeat_count` more times at short intervals.
  void probe_mailbox(uint32_t repeat_count = 0);

  // Returns true once after the heartbeat connection has been lost and has been replaced.
  bool take_reconnection() { return !has_failed_ && std::exchange(has_reconnected_, false); }
  // Returns 0 if the last reconnection was to the same process.
  BootId get_restarted_enclosure_boot_id() const { return restarted_boot_id_; }
  // Returns the generation at which the mailbox was last read.
  uint64_t get_generation() const { return generation_; }
  // Returns the last report in the partner's mailbox.
  const wire::ControllerReport& get_partner_report() const { return partner_report_; }

 private:
  void exchange_heartbeat();
  void receive_reply(const StatusOr<HeartbeatReply>& reply);
  MailboxSample read_mailbox(const Mailbox& mailbox);

  Reactor& reactor_;
  HeartbeatClient client_;
  FailureDetector& detector_;
  Callback<Heartbeat()> make_heartbeat_;
  Callback<void()> on_change_;
  Callback<void(const HeartbeatReply&)> on_reply_;
  std::unique_ptr<Timer> probe_timer_;
  uint32_t pending_probe_count_ = 0;
  bool is_exchanging_ = false;
  bool has_failed_ = false;
  bool has_reconnected_ = false;
  BootId enclosure_boot_id_ = 0;
  BootId restarted_boot_id_ = 0;
  TimePoint send_time_;
  Duration uncounted_silence_{};
  uint64_t generation_ = 0;
  wire::ControllerReport partner_report_;
};

}  // namespace dyad
