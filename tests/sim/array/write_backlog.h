// Distinguishes queueing from a pause. The workload is open-loop, so it can queue more commands
// than the slowest simulated hardware completes within a pause limit.
//
// The array sees only the first commands of each of the hosts' queues, and its shards are
// independent, so it cannot serve them all in order. A command's allowance is therefore the time
// to drain the longest queue that each volume had during its wait. None of these adds to it:
// - a stall, since only completed commands count;
// - a slow array, since a command counts for at most the time that the hardware needs for it;
// - starvation, since it stops growing once the amount of those queues is complete.
#pragma once

#include <map>

#include "sim/array/hardware_model.h"

namespace dyad::sim {

// The time that an array has spent on long queues, and the time that its hardware needs for what it
// completed meanwhile.
struct DrainTimes {
  // The model takes each delay at its maximum, which is about twice its mean. The constant covers
  // the variance of a few hundred seeds. See journal/decisions/pause-check.md.
  Duration get_elapsed_limit(bool has_store) const {
    return modeled * (has_store ? 50 : 65) / 100 + 5s;
  }

  Duration elapsed{};
  Duration modeled{};
};

class WriteBacklog {
 public:
  // The pause limits include this much queueing.
  static constexpr Duration included_queueing_time = 250ms;

  struct Allowance {
    Duration nominal{};
    Duration degraded{};  // With ServiceConditions::fault_delay, for each attempt.
  };

  WriteBacklog(const ArrayOptions& options, Callback<ServiceConditions(VolumeId)> get_conditions)
      : options_(options), get_conditions_(std::move(get_conditions)) {}

  // The offsets are relative to the start of `io`.
  void record_submission(const HostIo& io);
  void record_completion(const HostIo& io, uint32_t start_offset, uint32_t end_offset,
                         Duration time, uint32_t attempt_count = 1);
  // Takes what a failed `io` has not completed out of the queue.
  void remove_remainder(const HostIo& io, uint32_t completed_bytes);
  // Ends an interval of `duration`. It adds to the DrainTimes if `is_undisturbed`, and if it began
  // with over included_queueing_time of outstanding commands.
  void end_interval(Duration duration, bool is_undisturbed);

  // Returns the allowance so far of a command that has waited since `start_time`.
  Allowance get_queueing_allowance(Duration start_time) const;
  DrainTimes get_drain_times() const { return drain_times_; }

 private:
  // An amount is a service time under fixed conditions, so a completion takes away from the backlog
  // what its submission has added.
  struct Completion {
    Duration time;
    VolumeId volume_id;
    Duration amount;
    Duration outstanding_amount;  // Of its volume, just before it.
    Allowance service_time;
  };

  Duration compute_amount(const HostIo& io, uint32_t byte_count) const;

  const ArrayOptions& options_;
  Callback<ServiceConditions(VolumeId)> get_conditions_;
  std::vector<Completion> completions_;
  std::map<VolumeId, Duration> outstanding_amounts_;
  bool has_long_queue_ = false;  // At the start of the interval.
  Duration interval_service_time_{};
  DrainTimes drain_times_;
};

}  // namespace dyad::sim
