// What the meters on the I/O reactors share with other threads.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "common/base/ids.h"
#include "controller/management/telemetry/io_counters.h"

namespace dyad::telemetry {

// A maximum that any thread may raise. Only a new maximum costs a locked instruction.
class LongestDuration {
 public:
  void add_sample(Duration sample) {
    Duration longest = get_value();
    while (sample > longest && !value_.compare_exchange_weak(longest, sample)) {
    }
  }
  Duration get_value() const { return value_.load(std::memory_order_relaxed); }
  Duration take_value() { return value_.exchange({}); }

 private:
  std::atomic<Duration> value_{};
};

// How host I/O came back after a takeover, an eviction or a handover.
struct ResumeFigures {
  // Returns true for the first call with `host_id`. A host's connections are on several reactors,
  // and it may change to another one long after its retry.
  bool claim_first_request(HostId host_id) {
    const std::lock_guard lock(mutex);
    return resumed_host_ids.insert(host_id).second;
  }

  std::mutex mutex;
  std::set<HostId> resumed_host_ids;
  // From resume_time until the last host's first request for a moved volume arrived.
  LongestDuration host_retry;
  // The backlog is the requests that arrived before resume_time, or before their host's first
  // request for a moved volume had completed. These are their longest wait after resume_time, and
  // their longest pause in all.
  LongestDuration backlog;
  LongestDuration pause;
};

struct ResumeProbe {
  // Later completions are ignored.
  static constexpr Duration duration = 1s;

  TimePoint resume_time;
  std::vector<VolumeId> moved_volume_ids;  // Those whose hosts must change paths, ascending.
  std::shared_ptr<ResumeFigures> figures;
};

// The estimated CPU time of a solo controller for the requests of each volume that had any.
using VolumeWork = std::map<VolumeId, Duration>;

// Of the I/O threads, since the boot.
struct ThreadStatistics {
  std::vector<Duration> busy_times;  // See EventLoopGroup::list_busy_times.
  uint64_t connection_move_count = 0;
};

// Refers to live counters. An ID has one entry for each reactor that has served it.
struct CounterDirectory {
  using Entries = std::vector<std::pair<uint32_t, std::shared_ptr<const IoCounters>>>;

  TimePoint boot_time;
  ThreadStatistics threads;
  std::vector<const IoCounters*> totals;
  Entries volumes;
  Entries hosts;
};

// The sums of a directory's counters at one instant.
struct IoStatistics {
  Duration uptime{};
  ThreadStatistics threads;
  IoCounters total;
  std::map<VolumeId, IoCounters> volumes;
  std::map<HostId, IoCounters> hosts;
};

// Copies up to a few megabytes, so it should not run on a reactor.
IoStatistics read_statistics(const CounterDirectory& directory, TimePoint now);

}  // namespace dyad::telemetry
