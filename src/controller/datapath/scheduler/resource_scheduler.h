// Decides in which order a shard's requests start, and when. It does no I/O and reads no clock.
// docs/admission.md has the model.
//
// Requests are offered in the order of their priorities. Each then needs every resource of its row:
//
//   Class                     | Volume limits | Headroom | Window | Share of bulk
//   small_read                | yes           |          |        |
//   large_read                | yes           |          | yes    | yes
//   reservation_report        |               |          |        |
//   zero, compare_and_write   |               | yes      |        |
//   small_write               | yes           | yes      | yes    |
//   excess_write, large_write | yes           | yes      | yes    | yes
//
// Invariants:
// - No request loses precedence because it has waited.
// - A bulk request yields only up to some priority, or keeps a share of destage's rate that grows
//   with its priority. So no class starves.
// - A large write needs and is charged all resources for its first slice. The others need only the
//   window.
#pragma once

#include "controller/datapath/scheduler/background_job.h"
#include "controller/datapath/scheduler/cache_budget.h"
#include "controller/datapath/scheduler/host_shares.h"
#include "controller/datapath/scheduler/latency_window.h"

namespace dyad {

// What one shard reports at each tick. The counts run from its start.
struct SchedulerSample {
  uint64_t written_record_count = 0;   // By destage.
  uint64_t released_record_count = 0;  // By checkpoints, the partner's included.
  uint64_t drive_cost = 0;             // Of the store's commands.
  // The longest wait of a small write for the core, the mirror link or the drives.
  Duration small_write_wait{};
  bool is_journaling = false;
  bool is_destage_urgent = false;    // Data has a single copy, or a journal is short of space.
  bool is_destage_yielding = false;  // See DestageScheduler::must_yield.
};

class ResourceScheduler {
 public:
  // `floor_frame_count` frames are what the shards need to admit the largest write.
  ResourceScheduler(SchedulerTotals& totals, uint64_t frame_count, uint64_t floor_frame_count);

  // Returns whether it must be called again even if the shard is idle.
  bool tick(const SchedulerSample& sample, TimePoint now);

  // Charges an arriving request to its host, and returns its class. `base_class` is not
  // excess_write. `queued_write_count` small and excess writes of its volume wait.
  RequestClass classify_request(RequestClass base_class, HostId host_id, uint64_t cost_bytes,
                                size_t queued_write_count, TimePoint now);
  // For a request that its host first sent `age` ago, and that has spent `backlog_wait` of that
  // behind requests of its volume and class. The highest priority goes first.
  Duration compute_priority(RequestClass request_class, HostId host_id, uint64_t cost_bytes,
                            Duration age, Duration backlog_wait) const;

  // Begins a round of decisions. The functions below use its arguments.
  void begin_round(uint64_t free_frame_count, TimePoint now);
  Decision check_request(const Demand& demand);
  // Returns how many bytes of an admitted write may start now.
  uint64_t get_slice_bytes(const Demand& demand) const;
  // Charges the request that was checked last, except for its last `deferred_bytes`.
  void charge_request(const Demand& demand, uint64_t deferred_bytes = 0);
  // A request that was answered without starting counts only as an operation of its volume.
  static void charge_refusal(const Demand& demand);
  // Returns the window that the request occupies while it is in flight, or null.
  LatencyWindow* find_window(const Demand& demand);
  // One small read at a time occupies the result, which shows whether they are slow. It may be
  // null.
  LatencyWindow* begin_read_probe(TimePoint now);

  // Of the last large write.
  Duration get_commit_latency(bool is_journaling) const {
    return (is_journaling ? drive_windows_ : link_windows_)[1].get_last_latency();
  }
  const CacheBudget& get_cache() const { return cache_; }
  double get_destage_bytes_per_second() const { return destage_bytes_per_second_; }
  BackgroundJobs& get_background_jobs() { return background_; }

 private:
  // For small and excess writes, and for large ones.
  using WriteWindows = std::array<LatencyWindow, 2>;

  // Without small requests there is no latency to protect, so large ones need no slices.
  bool has_small_requests() const { return now_ < protection_end_time_; }
  Decision check_resources(const Demand& demand);
  Decision check_window(const Demand& demand);
  // Lets a bulk request yield to the work that precedes it.
  Decision check_precedence(const Demand& demand);
  // Returns `refusal`, unless the request is within that rate of its class.
  Decision check_share(const Demand& demand, Decision refusal, double bytes_per_second);
  // Returns the bytes per second that destage frees and small writes leave.
  double get_spare_rate() const;

  CacheBudget cache_;
  TimePoint now_;
  TimePoint tick_time_;
  uint64_t round_large_bytes_ = 0;
  SharedPacer* charged_pacer_ = nullptr;  // Of the request that was checked last.
  bool has_waited_ = false;  // In a way that background jobs prolong, since the last tick.

  HostShares small_shares_;
  HostShares large_shares_;
  TimePoint protection_end_time_ = TimePoint::min();
  TimePoint contention_end_time_ = TimePoint::min();
  LatencyWindow read_window_;
  LatencyWindow read_probe_;  // It limits nothing.
  TimePoint read_probe_time_;
  WriteWindows link_windows_;
  WriteWindows drive_windows_;
  SharedPacer large_pacer_;
  SharedPacer excess_pacer_;
  SharedRate written_;
  SharedRate released_;
  double destage_bytes_per_second_ = 0;
  uint64_t small_write_bytes_ = 0;
  uint64_t arrived_small_bytes_ = 0;
  SharedRate small_writes_;
  SharedSum small_backlogs_;
  BackgroundJobs background_;
  BackgroundJob destage_job_{background_};
};

}  // namespace dyad
