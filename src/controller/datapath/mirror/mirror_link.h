#pragma once

#include "common/link/channel.h"
#include "common/protocol/mirror_messages.h"
#include "controller/datapath/cache/frame_allocator.h"
#include "controller/datapath/mirror/link_gauge.h"
#include "controller/datapath/mirror/record_windows.h"
#include "controller/datapath/scheduler/request_class.h"

namespace dyad {

class MirrorLinkHandler {
 public:
  virtual ~MirrorLinkHandler() = default;
  // For a live or backlog record, the link has made a frame available.
  virtual Status on_mirror_message(MirrorMessage type, Bytes body) = 0;
  // The handler destroys the link.
  virtual void on_link_failure(const Status& cause) = 0;
};

// One shard's connection to the same shard of the partner, for the volumes of both.
//
// A record is sent only against a credit, which the receiver backs with a reserved frame, so the
// receiver never waits for space. A controller closes all links before it fences its partner, so
// an answered probe shows that no takeover had happened when it was sent (safety rule 5).
class MirrorLink : private ChannelHandler {
 public:
  // `on_activity` is scheduled after each message, and must call send_progress.
  MirrorLink(Reactor& reactor, DetachedChannel channel, SessionId session_id,
             FrameAllocator& frames, LinkGauge& gauge, DeferredCall& on_activity,
             MirrorLinkHandler& handler);
  ~MirrorLink() override { gauge_.probe.reset(); }

  SessionId get_session_id() const { return session_id_; }

  bool does_partner_need_space() const;
  // These two concern a journal pool over half full, which has records of the other side's volumes.
  bool does_partner_need_journal_space() const;
  void set_needs_journal_space(bool needs_journal_space);
  size_t get_credit_count() const {
    return remote_.granted_record_count - windows_.get_sent_count();
  }
  // More records would only grow the send buffer, and delay the probes behind them.
  bool is_window_full() const {
    return windows_.is_live_window_full() || has_held_live_record_ || is_holding_live_record_;
  }
  // If it returns false, call it again before each send_progress.
  bool request_live_send();
  bool can_send_backlog() const {
    return get_credit_count() > 0 && windows_.can_send_backlog(is_congested());
  }
  // See RecordWindows::set_backlog_share.
  void set_backlog_share(size_t record_count, bool may_grow) {
    windows_.set_backlog_share(record_count, may_grow);
  }
  // Returns the most bytes of forwarded requests that leave room for heartbeats.
  uint64_t get_forwarding_window_bytes() const {
    return is_congested() ? windows_.get_congestion_window_bytes() : UINT64_MAX;
  }
  void send_live_record(const RecordDescriptor& descriptor, Bytes data);
  void send_backlog_record(const RecordDescriptor& descriptor, Bytes data);
  uint64_t get_sent_backlog_count() const { return sent_backlog_count_; }

  template <WireStruct Header>
  void send(MirrorMessage type, const Header& header, Bytes payload = {}) {
    channel_->send_message(static_cast<uint16_t>(type), view_struct(header), payload);
    note_sent_payload(payload);
  }
  // During on_mirror_message, returns whether `data`, the end of the body, matches `descriptor`,
  // which is well formed.
  bool verify_received_data(const RecordDescriptor& descriptor, Bytes data) const {
    return data.size() == descriptor.get_payload_bytes() &&
           (data.empty() || channel_->derive_payload_checksum(data) == descriptor.argument);
  }

  // Returns the sequence of a probe that the next send_progress will send.
  uint64_t request_probe();
  bool is_probe_answered(uint64_t sequence) const {
    return remote_.answered_probe_sequence >= sequence;
  }

  // Sends new credits, probes and answers in one message.
  void send_progress();

  // Times one probe at a time in the gauge, while the link has traffic or is not yet proven.
  void watch_partner();
  // Until the failure detector has found the session healthy, no resync ends.
  bool is_proven() const { return is_proven_; }
  void mark_proven();

  void check_invariants() const;

 private:
  // A counter has one writer, so it needs no locked instruction.
  static void add_bytes(std::atomic<uint64_t>& counter, size_t byte_count) {
    counter.store(counter.load(std::memory_order_relaxed) + byte_count, std::memory_order_relaxed);
  }

  void send_record(MirrorMessage type, const RecordDescriptor& descriptor, Bytes data);
  void note_sent_payload(Bytes payload) {
    has_unwatched_traffic_ = true;
    add_bytes(gauge_.sent_bytes, payload.size());
    note_message_size(payload.size());
  }
  void note_message_size(size_t byte_count) {
    if (byte_count >= large_request_bytes) {
      large_message_expiry_time_ = reactor_.get_time() + 1s;
    }
  }
  bool is_congested() const { return gauge_.is_congested.load(std::memory_order_relaxed); }

  void on_input(size_t byte_count) override { add_bytes(gauge_.received_bytes, byte_count); }
  Status on_message(uint16_t type, Bytes body) override;
  void on_close(const Status& cause) override { handler_.on_link_failure(cause); }
  Status receive_progress(Bytes body);

  Reactor& reactor_;
  std::unique_ptr<Channel> channel_;
  const SessionId session_id_;
  FrameAllocator& frames_;
  LinkGauge& gauge_;
  DeferredCall& on_activity_;
  MirrorLinkHandler& handler_;
  LinkProgress local_;
  LinkProgress sent_;
  LinkProgress remote_;
  RecordWindows windows_;
  uint64_t sent_backlog_count_ = 0;
  TimePoint large_message_expiry_time_ = TimePoint::min();
  // The congestion window has held a live record before the last send_progress, and since.
  bool has_held_live_record_ = false;
  bool is_holding_live_record_ = false;
  bool has_unwatched_traffic_ = false;
  uint64_t watched_probe_sequence_ = 0;
  bool is_progress_due_ = false;
  bool is_proven_ = false;
};

}  // namespace dyad
