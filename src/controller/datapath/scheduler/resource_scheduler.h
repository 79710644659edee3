// Decides in which order a shard's requests start, and when. It does no I/O and reads no clock.
// docs/admission.md has the model.
//
// Requests are offered in the order of their ranks. Each then needs every resource of its row:
//
//   Class                     | Volume limits | Cache frames | Window         | Rate of large ones
//   small_read                | yes           |              |                |
//   large_read                | yes           |              | of reads       | yes
//   reservation_report        |               |              |                |
//   zero, compare_and_write   |               | yes          |                |
//   small_write, excess_write | yes           | yes          | of its volume  |
//   large_write               | yes           | yes          | of its sink    | yes
//
// Invariants:
// - No small request loses weight because it has waited. A backlog of small writes on any shard
//   lowers the rate of large requests on all of them.
// - Every priority grows without bound, and an overdue request passes every rate but the volume's
//   limits. So no class starves.
// - A large write needs and is charged all resources for its first slice. The others need only the
//   window.
#pragma once

#include "controller/datapath/scheduler/background_job.h"
#include "controller/datapath/scheduler/cache_budget.h"
#include "controller/datapath/scheduler/host_shares.h"

namespace dyad {

// What one shard reports at each tick. The counts run from its start.
struct SchedulerSample {
  uint64_t written_record_count = 0;   // By destage.
  uint64_t released_record_count = 0;  // By checkpoints, the partner's included.
  uint64_t drive_cost = 0;             // Of the store's commands.
  // The longest wait of a small write for the core, the mirror link or the drives.
  Duration small_write_wait{};
  bool is_journaling = false;
  bool is_destage_urgent = false;  // Data has a single copy, or a journal is short of space.
};

class ResourceScheduler {
 public:
  // `floor_frame_count` frames are what the shards need to admit the largest write.
  ResourceScheduler(SchedulerTotals& totals, uint64_t frame_count, uint64_t floor_frame_count);

  static LatencyWindow::Settings get_small_write_settings(bool is_journaling);

  // Returns whether it must be called again even if the shard is idle.
  bool tick(const SchedulerSample& sample, TimePoint now);

  // Charges an arriving request to its host, and returns its class. `base_class` is not
  // excess_write.
  RequestClass classify_request(RequestClass base_class, HostId host_id, uint64_t cost_bytes,
                                TimePoint now);
  // Returns the rank of a request that its host first sent `age` ago, and that has spent
  // `backlog_wait` of that behind requests of its volume and class.
  Rank compute_rank(RequestClass request_class, HostId host_id, Duration age, Duration backlog_wait,
                    TimePoint now) const;

  // Begins a round of decisions. The functions below use its arguments.
  void begin_round(uint64_t free_frame_count, TimePoint now);
  Decision check_request(Demand& demand);
  // Returns how many bytes of an admitted write may start now.
  uint64_t get_slice_bytes(const Demand& demand) const;
  // Charges a request that has started, except for its last `deferred_bytes`.
  void charge_request(const Demand& demand, uint64_t deferred_bytes = 0);
  // A request that was answered without starting counts only as an operation of its volume.
  static void charge_refusal(const Demand& demand);
  // Returns the window that the request occupies while it is in flight, or null.
  LatencyWindow* find_window(const Demand& demand);

  const CacheBudget& get_cache() const { return cache_; }
  BackgroundJobs& get_background_jobs() { return background_; }

 private:
  // Without small requests there is no latency to protect, so large ones need no slices.
  bool has_small_requests() const { return now_ < protection_end_time_; }
  Decision check_resources(const Demand& demand);
  Decision check_window(const Demand& demand);
  Decision check_large_rate(const Demand& demand);

  TimePoint now_;
  TimePoint tick_time_;
  HostShares small_shares_;
  HostShares large_shares_;
  TimePoint protection_end_time_ = TimePoint::min();
  TimePoint next_overdue_time_ = TimePoint::min();
  uint64_t round_large_bytes_ = 0;
  bool has_waited_ = false;  // For a shared resource, since the last tick.

  CacheBudget cache_;
  LatencyWindow read_window_;
  LatencyWindow mirror_window_;
  LatencyWindow drive_window_;
  SharedPacer large_pacer_;
  SharedRate written_;
  SharedRate released_;
  uint64_t small_write_bytes_ = 0;
  SharedRate small_writes_;
  SharedSum small_backlogs_;
  BackgroundJobs background_;
  BackgroundJob destage_job_{background_};
};

}  // namespace dyad
