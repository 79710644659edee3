// The entry point for work that no host waits for: destage, and collection, merges, rebuild, scrub
// and conversion.
//
// A job may take any rate while no host request waits and no job is late. Otherwise it takes the
// rate that meets its deadline, or its share of the drives' work if that is more. If it falls
// behind its deadline's rate it is late, and large writes yield to it. Small requests never do.
//
//   BackgroundJob job(shard.resources.get_background_jobs());
//   job.set_goal(remaining_cost, deadline);
//   if (job.get_delay(now) == Duration()) { job.charge_step(cost); ... }
#pragma once

#include <vector>

#include "common/base/bytes.h"
#include "controller/datapath/scheduler/shared_values.h"

namespace dyad {

// The drives' time for some commands, as the bytes that they would transfer in it. A drive does
// about as many small commands a second as it transfers units of 16 KiB.
constexpr uint64_t compute_drive_cost(uint64_t command_count, uint64_t byte_count) {
  return command_count * 16 * kib + byte_count;
}

class BackgroundJobs;

class BackgroundJob {
 public:
  explicit BackgroundJob(BackgroundJobs& jobs);
  ~BackgroundJob();
  BackgroundJob(const BackgroundJob&) = delete;
  BackgroundJob& operator=(const BackgroundJob&) = delete;

  // `remaining_cost` is from compute_drive_cost. Call it again whenever either value changes other
  // than by a step.
  void set_goal(uint64_t remaining_cost, TimePoint deadline) {
    remaining_cost_ = remaining_cost;
    deadline_ = deadline;
  }
  // The fraction of the controller's drive work that it may take while hosts wait. The jobs that
  // use their shares divide it, so it need not know how many partitions run one.
  void set_share(double fraction) { share_ = fraction; }
  // While other work waits for the job, it takes any rate, but is not late.
  void set_awaited(bool is_awaited) { is_awaited_ = is_awaited; }
  // Returns 0 if a step may start. Otherwise ask again after that long.
  Duration get_delay(TimePoint now);
  void charge_step(uint64_t cost);
  bool is_late(TimePoint now);
  bool must_yield() const;

 private:
  friend class BackgroundJobs;

  void refill_bucket(TimePoint now);

  BackgroundJobs& jobs_;
  uint64_t remaining_cost_ = 0;
  TimePoint deadline_ = TimePoint::max();
  TokenBucket bucket_;
  double share_ = 0;
  bool is_awaited_ = false;
  TokenBucket share_bucket_;
  TimePoint request_time_ = TimePoint::min();  // Of the last call of get_delay.
};

// One shard's jobs.
class BackgroundJobs {
 public:
  explicit BackgroundJobs(SchedulerTotals& totals)
      : drive_rate_(totals.drive_cost),
        sharing_jobs_(totals.sharing_job_count),
        late_jobs_(totals.late_job_count),
        busy_(totals.busy_count) {}

  // `drive_cost` is that of all of the shard's commands so far. Returns whether it must be called
  // again even if the shard is idle.
  bool tick(bool are_hosts_waiting, uint64_t drive_cost, Duration elapsed, TimePoint now);
  // These two cover all shards.
  bool has_late_job() const { return late_jobs_.get_total() > 0; }
  bool is_contended() const { return busy_.get_total() > 0 || has_late_job(); }
  // Whether the shard's small journaled writes have a backlog, to which even destage yields.
  void set_write_backlog(bool has_backlog) { has_write_backlog_ = has_backlog; }
  bool has_write_backlog() const { return has_write_backlog_; }

 private:
  friend class BackgroundJob;

  std::vector<BackgroundJob*> jobs_;
  SharedRate drive_rate_;
  SharedSum sharing_jobs_;
  SharedSum late_jobs_;
  SharedSum busy_;
  bool has_write_backlog_ = false;
};

}  // namespace dyad
