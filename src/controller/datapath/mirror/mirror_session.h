#pragma once

#include <deque>

#include "common/protocol/controller_report.pb.h"
#include "common/protocol/snapshot.pb.h"
#include "controller/datapath/mirror/link_gauge.h"
#include "controller/datapath/mirror/session_connector.h"

namespace dyad {

// A mirror session's control channel: heartbeats and reports, apart from all data.
class MirrorSession : private ChannelHandler {
 public:
  // `on_change` runs when the session closes, and when the partner reaches a new generation.
  MirrorSession(Reactor& reactor, const SessionPeer& peer, DetachedChannel channel,
                Callback<void()> on_change);

  const SessionPeer& get_peer() const { return peer_; }
  bool is_open() const { return channel_ != nullptr; }
  void close(const Status& cause);
  const Status& get_close_cause() const { return close_cause_; }
  TimePoint get_last_message_time() const { return last_message_time_; }

  // Returns whether a byte has arrived since the previous call.
  bool take_activity() { return std::exchange(has_activity_, false); }
  // Returns the channel's round trip, which is measured only while `is_needed`.
  Duration measure_delay(bool is_needed);

  // Repeats the last announced generation.
  void send_heartbeat() { announce_generation(generation_); }
  void announce_generation(uint64_t generation);
  void send_report(const wire::ControllerReport& report);

  // `on_reply` gets the generation that the partner has at some time after this call, unless the
  // session closes first.
  void probe_generation(Callback<void(uint64_t)> on_reply);

  void send_version_message(const wire::VersionMessage& message);
  // An error of `handler` closes the session.
  void set_version_handler(Callback<Status(const wire::VersionMessage&)> handler) {
    version_handler_ = std::move(handler);
  }

  uint64_t get_partner_generation() const { return partner_generation_; }
  // Returns null before the first report.
  const wire::ControllerReport* get_partner_report() const { return report_ ? &*report_ : nullptr; }

  void check_invariants() const;

 private:
  void on_input(size_t /*byte_count*/) override { has_activity_ = true; }
  Status on_message(uint16_t type, Bytes body) override;
  void on_close(const Status& cause) override { close(cause); }

  Reactor& reactor_;
  TimePoint last_message_time_ = reactor_.get_time();
  Status close_cause_;
  const SessionPeer peer_;
  std::unique_ptr<Channel> channel_;
  Callback<void()> on_change_;
  Callback<Status(const wire::VersionMessage&)> version_handler_;
  bool has_activity_ = false;
  ProbeTimer delay_probe_;
  uint64_t generation_ = 0;
  uint64_t partner_generation_ = 0;
  std::deque<Callback<void(uint64_t)>> probe_callbacks_;  // Oldest first.
  std::optional<wire::ControllerReport> report_;
};

}  // namespace dyad
