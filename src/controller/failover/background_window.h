#pragma once

#include "common/base/bytes.h"
#include "common/base/timeouts.h"
#include "controller/datapath/scheduler/latency_window.h"
#include "controller/datapath/scheduler/token_bucket.h"

namespace dyad {

// The bytes of background drive commands that a controller may have in flight, so that destage,
// scrubs and rebuilds leave the network to heartbeats and hosts. It follows the heartbeats' round
// trip, because that of a command is mostly the drive's time.
//
// Invariant: where other traffic fills the queue, it is still a quarter of the bytes in flight.
class BackgroundWindow {
 public:
  // `is_network_loaded`: the links have traffic, and no slow machine explains a delay.
  // `bytes_per_second` is that traffic.
  void record_heartbeat(Duration round_trip, bool is_network_loaded, double bytes_per_second) {
    min_bytes_ = static_cast<uint64_t>(bytes_per_second * Seconds(round_trip).count() / 4);
    base_round_trip_ = std::min(base_round_trip_, round_trip);
    if (is_unlimited()) {
      window_.restart();
    }
    complete_window(0, base_round_trip_);
    // A heartbeat halves the window at most, and adds an eighth at most.
    const bool is_late =
        is_network_loaded && round_trip > base_round_trip_ + settings.queueing_time;
    complete_window(window_.get_size_bytes() / (is_late ? 1 : 8),
                    is_network_loaded ? round_trip : base_round_trip_);
  }

  // Returns UINT64_MAX while there is no queue.
  uint64_t get_size_bytes() const {
    return is_unlimited() ? UINT64_MAX : std::max(window_.get_size_bytes(), min_bytes_);
  }

 private:
  static constexpr LatencyWindow::Settings settings{FailureTimeouts().tolerated_link_delay / 2,
                                                    64 * kib, 2 * mib};

  bool is_unlimited() const { return window_.get_size_bytes() >= settings.initial_bytes; }

  // Fills the window, and lets `byte_count` bytes of it complete after `latency`.
  void complete_window(uint64_t byte_count, Duration latency) {
    window_.complete_request(byte_count, window_.begin_request(window_.get_size_bytes()), latency);
    window_.cancel_request(window_.get_in_flight_bytes());
  }

  LatencyWindow window_{settings};
  uint64_t min_bytes_ = 0;
  Duration base_round_trip_ = Duration::max();
};

}  // namespace dyad
