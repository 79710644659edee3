#pragma once

#include "common/link/channel.h"
#include "common/protocol/mirror_messages.h"
#include "controller/datapath/cache/frame_allocator.h"
#include "controller/datapath/mirror/link_gauge.h"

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
  size_t get_credit_count() const { return remote_.granted_record_count - sent_record_count_; }
  // More records would only grow the send buffer, and delay the probes behind them.
  bool is_window_full() const {
    return sent_record_count_ - remote_.received_record_count >=
           live_window_size + backlog_window_size_;
  }
  // The backlog has a small window of its own, so that live records never queue behind much of it.
  bool can_send_backlog() const;
  void set_backlog_window(size_t record_count) {
    backlog_window_size_ = std::min(record_count, backlog_window_.size());
  }
  void send_live_record(const RecordDescriptor& descriptor, Bytes data);
  void send_backlog_record(const RecordDescriptor& descriptor, Bytes data);
  uint64_t get_sent_backlog_count() const { return sent_backlog_count_; }

  template <WireStruct Header>
  void send(MirrorMessage type, const Header& header, Bytes payload = {}) {
    channel_->send_message(static_cast<uint16_t>(type), view_struct(header), payload);
    has_unwatched_traffic_ = true;
    add_bytes(gauge_.sent_bytes, payload.size());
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
  static constexpr size_t live_window_size = 384;

  // A counter has one writer, so it needs no locked instruction.
  static void add_bytes(std::atomic<uint64_t>& counter, size_t byte_count) {
    counter.store(counter.load(std::memory_order_relaxed) + byte_count, std::memory_order_relaxed);
  }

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
  uint64_t sent_record_count_ = 0;
  uint64_t sent_backlog_count_ = 0;
  std::array<uint64_t, 512> backlog_window_{};  // sent_record_count_ after each backlog record.
  size_t backlog_window_size_ = 1;
  bool has_unwatched_traffic_ = false;
  uint64_t watched_probe_sequence_ = 0;
  bool is_progress_due_ = false;
  bool is_proven_ = false;
};

}  // namespace dyad
