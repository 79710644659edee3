#pragma once

#include <cstdint>

#include "common/base/time.h"

namespace dyad {

// Limits the records that wait for a shard's journal, once slow drives have let them queue up. It
// does no I/O and reads no clock.
//
// A write that has records cannot be withdrawn. If it waits until its host times out, the host's
// retry is journaled too, and the queue grows until no attempt completes. A write that waits for
// admission instead is refused in time, and its retry keeps its turn.
//
// A late group closes the limit until the backlog is empty. It then starts at one record, and grows
// while groups complete within a target latency. Drives with a high latency but no queue need many
// records in flight, so the limit ends if even that first record is slow.
class BacklogLimit {
 public:
  bool is_active() const { return record_count_ < max_record_count; }
  // New writes wait while an active limit does not exceed the backlog.
  uint64_t get_record_count() const { return static_cast<uint64_t>(record_count_); }

  // `age` is that of the oldest group in flight.
  void check_group_age(Duration age);
  void record_group_latency(uint32_t group_record_count, Duration latency);
  void note_empty_backlog() { is_draining_ = false; }

 private:
  static constexpr double max_record_count = 1024;

  double record_count_ = max_record_count;
  Duration base_latency_{};  // Of a group with none ahead of it.
  bool is_draining_ = false;
};

}  // namespace dyad
