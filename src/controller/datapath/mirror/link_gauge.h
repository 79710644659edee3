// Measurements that the control reactor reads without the help of the I/O reactor, which may be the
// part that is slow. A torn reading affects one tick of the failure detector.
#pragma once

#include <algorithm>
#include <atomic>

#include "common/base/ids.h"
#include "common/base/time.h"

namespace dyad {

// Times one probe after another.
class ProbeTimer {
 public:
  void start_probe(TimePoint now) { start_time_ = now; }
  void finish_probe(TimePoint now) {
    last_delay_ = now - start_time_.load();
    start_time_ = TimePoint::max();
  }
  void reset() {
    start_time_ = TimePoint::max();
    last_delay_ = Duration();
  }

  bool is_pending() const { return start_time_.load() != TimePoint::max(); }
  // Returns the duration of the last probe, or the age of the pending one if that is longer.
  Duration get_delay(TimePoint now) const {
    return std::max(now - std::min(now, start_time_.load()), last_delay_.load());
  }

 private:
  std::atomic<TimePoint> start_time_ = TimePoint::max();
  std::atomic<Duration> last_delay_ = Duration();
};

// One shard's mirror links write it, one after another.
struct alignas(64) LinkGauge {
  ProbeTimer probe;
  // The last session whose link has carried a full-size probe.
  std::atomic<SessionId> probed_session_id = 0;
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> received_bytes = 0;
  // The control reactor writes this one. See FailureDetector::is_mirror_link_congested.
  std::atomic<bool> is_congested = false;
};

// The worst delays and the total traffic of all shards, at one tick.
struct DataPathSample {
  Duration thread_delay{};  // From posting work to an I/O reactor until it runs.
  Duration link_delay{};    // The round trip to the partner's shard, behind the link's data.
  uint64_t sent_bytes = 0;  // On the mirror links, since the previous sample.
  uint64_t received_bytes = 0;
  uint64_t drive_bytes = 0;  // Of the drive commands that have completed since then.
  uint64_t host_bytes = 0;   // Of the hosts' requests that have arrived since then.
  bool lacks_drive_connection = false;
  bool are_links_probed = false;  // See LinkGauge::probed_session_id.
};

}  // namespace dyad
