#pragma once

#include "common/base/index_table.h"
#include "lab/load/verifying_issuer.h"

namespace dyad::load {

// One clone of one job: it decides when to issue an operation, and when to stop.
//
// In an open loop, arrivals that find the queue full are not stored: each direction's next arrival
// time just stays in the past until its operation can be issued.
class JobStream {
 public:
  JobStream(Reactor& reactor, VerifyingIssuer& issuer, const JobSpec& job,
            const AccessPattern& pattern, uint32_t stream_index, uint64_t seed);

  void start(TimePoint now);
  void stop_issuing();

  bool is_finished() const { return !is_issuing_ && requests_.get_used_count() == 0; }
  // Returns the time from which the drain timeout counts, or TimePoint::max().
  TimePoint get_drain_start_time() const;

 private:
  struct StreamRequest : TrackedRequest {
    JobStream* stream = nullptr;
    uint32_t index = 0;
    std::vector<std::byte> buffer;
  };

  void issue_due_requests();
  bool prepare_pass();
  Direction choose_direction();
  Duration draw_interval(Direction direction);
  void issue_operation(Direction direction, TimePoint scheduled_time, TimePoint now);
  void issue_request(host::OperationType type, const BlockRange& range, TimePoint scheduled_time,
                     TimePoint now);
  void finish_request(StreamRequest& request);

  Reactor& reactor_;
  VerifyingIssuer& issuer_;
  const JobSpec& job_;
  AccessPattern pattern_;
  // For fio's verify phase: the pattern as it was before the pass that is read back.
  std::optional<AccessPattern> readback_pattern_;
  const uint32_t stream_index_;
  const uint64_t pass_bytes_;
  FastRandom random_;
  std::unique_ptr<Timer> timer_;
  IndexTable<StreamRequest> requests_;

  TimePoint start_time_;
  TimePoint last_issue_time_;
  TimePoint end_time_ = TimePoint::max();
  ByDirection<TimePoint> arrival_times_;
  bool is_open_loop_ = false;
  bool is_issuing_ = false;
  bool is_reading_back_ = false;
  uint64_t finished_pass_count_ = 0;
  uint64_t issued_bytes_ = 0;  // These two count within the pass.
  uint64_t issued_count_ = 0;
  uint64_t unflushed_write_count_ = 0;
  const TargetVolume* volume_to_flush_ = nullptr;
};

}  // namespace dyad::load
