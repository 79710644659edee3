// Distinguishes queueing from a pause. The workload is open-loop, so it can queue more writes than
// the slowest simulated hardware completes within a pause limit.
//
// A command's allowance is the time that it would spend in a FIFO queue, so none of these adds to
// it:
// - a stall, since only completed writes count;
// - a slow array, since a write counts for at most the time that the hardware needs for it;
// - starvation, since it stops growing once the amount that was ahead of the command is complete.
#pragma once

#include "sim/array/array_options.h"
#include "sim/array/host_io.h"

namespace dyad::sim {

class WriteBacklog {
 public:
  // The pause limits include this much queueing.
  static constexpr Duration included_queueing_time = 250ms;

  explicit WriteBacklog(const ArrayOptions& options);

  // Both ignore reads and flushes. The offsets are relative to the start of `io`.
  void record_submission(const HostIo& io, Duration time);
  void record_completion(const HostIo& io, uint32_t start_offset, uint32_t end_offset,
                         Duration time);

  // Returns the allowance so far of a command that has waited since `start_time`.
  Duration get_queueing_allowance(Duration start_time) const;

 private:
  struct Event {
    Duration time;
    Duration service_time;
  };

  // Returns the time that the hardware needs for the first `byte_count` bytes of `io`.
  Duration compute_service_time(const HostIo& io, uint32_t byte_count) const;

  uint64_t write_bytes_per_second_;
  Duration checkpoint_time_per_record_;
  std::vector<Event> submissions_;
  std::vector<Event> completions_;
};

}  // namespace dyad::sim
