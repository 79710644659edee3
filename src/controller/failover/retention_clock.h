// The clock by which snapshots, locks and deleted volumes expire, and schedules run.
//
// Its reading is in the configuration, and advances only by what a controller's monotonic clock has
// measured since that controller saw the previous reading. It stops while both controllers are
// down.
//
// Invariant: two stored readings differ by no more than the real time between them. So no setting
// of a machine's clock can end a retention early.
#pragma once

#include <algorithm>

#include "common/base/time.h"
#include "common/protocol/array_config.pb.h"

namespace dyad {

class RetentionClock {
 public:
  // Call it for each state that this controller adopts.
  void observe_config(const wire::ArrayConfig& config, TimePoint now) {
    const uint64_t stored_us = config.store().retention_time_us();
    if (!stored_ || stored_->time_us != stored_us) {
      // For its own reading, the duration of the transaction counts too.
      stored_ = stamp_ && stamp_->time_us == stored_us ? *stamp_ : Reading{stored_us, now};
      stamp_.reset();
    }
  }

  uint64_t read_time_us(TimePoint now) const {
    return stored_ ? stored_->time_us + (now - stored_->local_time) / 1us : 0;
  }

  // `config` is a copy of the last one observed. Its reading always rises, so that a partner whose
  // estimate was ahead starts again from it.
  void stamp_config(wire::ArrayConfig& config, TimePoint now) {
    if (config.has_store()) {
      stamp_ = {std::max(read_time_us(now), config.store().retention_time_us() + 1), now};
      config.mutable_store()->set_retention_time_us(stamp_->time_us);
    }
  }

 private:
  struct Reading {
    uint64_t time_us = 0;
    TimePoint local_time;
  };

  std::optional<Reading> stored_;
  std::optional<Reading> stamp_;  // The last one that this controller has tried to store.
};

}  // namespace dyad
