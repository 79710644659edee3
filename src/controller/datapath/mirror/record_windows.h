// Limits the records that one mirror link has in flight. It has no I/O and no clock.
//
// Two windows measure the time from sending a record until the partner reports it:
// - The bulk window is what the link carries in two round trips. It only raises the fixed limits,
//   so that they fill a link with a long round trip.
// - The congestion window keeps the link's queue below the failure detector's tolerance. It applies
//   only while the detector finds that queue in the network, since a busy core also delays records.
//
// Invariant: neither live records nor the backlog can keep the other from being sent.
#pragma once

#include <array>

#include "common/base/limits.h"
#include "controller/datapath/scheduler/latency_window.h"

namespace dyad {

class RecordWindows {
 public:
  // It exceeds what a partner grants.
  static constexpr size_t max_record_count = 2048;

  // The backlog may always have `record_count` records in flight, or an eighth of that on a
  // congested link. With `may_grow`, it also takes what live records leave of the bulk window.
  void set_backlog_share(size_t record_count, bool may_grow) {
    backlog_share_ = record_count;
    may_backlog_grow_ = may_grow;
  }

  // Returns whether new writes should wait.
  bool is_live_window_full() const {
    return get_record_count() - backlog_count_ >= min_live_record_count && is_full(bulk_);
  }
  bool can_send_live(bool is_congested) const {
    return get_record_count() < max_record_count &&
           (!is_congested || !is_full(congestion_) ||
            get_record_count() - backlog_count_ < std::max<size_t>(backlog_count_, 1));
  }
  bool can_send_backlog(bool is_congested) const;
  uint64_t get_congestion_window_bytes() const { return congestion_.get_size_bytes(); }

  uint64_t get_sent_count() const { return sent_count_; }
  void record_send(bool is_backlog, TimePoint now);
  // `received_count` is at most get_sent_count().
  void record_receipt(uint64_t received_count, TimePoint now);

  void check_invariants() const;

 private:
  static constexpr size_t min_live_record_count = 384;
  static constexpr LatencyWindow::Settings bulk_settings{500us, 64 * kib, 64 * kib};
  static constexpr LatencyWindow::Settings congestion_settings{8ms, 8 * kib, 256 * kib};

  struct SentRecord {
    TimePoint time;
    uint32_t start_bytes = 0;  // In flight, with this record.
    bool is_backlog = false;
  };

  static bool is_full(const LatencyWindow& window) {
    return window.get_in_flight_bytes() >= window.get_size_bytes();
  }
  size_t get_record_count() const { return sent_count_ - received_count_; }

  LatencyWindow bulk_{bulk_settings};
  LatencyWindow congestion_{congestion_settings};
  std::array<SentRecord, max_record_count> records_{};  // A ring of those in flight.
  uint64_t sent_count_ = 0;
  uint64_t received_count_ = 0;
  size_t backlog_count_ = 0;  // In flight.
  size_t backlog_share_ = 1;
  bool may_backlog_grow_ = false;
};

}  // namespace dyad
