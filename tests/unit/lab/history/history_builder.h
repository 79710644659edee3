#pragma once

#include <deque>

#include "lab/history/checker.h"

namespace dyad::history {

constexpr TimePoint make_time(int64_t microseconds) {
  return TimePoint(std::chrono::microseconds(microseconds));
}

constexpr WriteId make_write_id(uint64_t host_index, uint64_t sequence) {
  return min_write_id + host_index * max_writes_per_run + sequence;
}
constexpr WriteId unrecorded_id = make_write_id(9, 0);

// An operation on one volume whose sectors all have, or get, the contents `write_id`.
struct Step {
  OperationType type = OperationType::read;
  WriteId write_id = zero_contents;
  int64_t issue_us = 0;
  int64_t completion_us = 0;
  uint32_t attempt_count = 1;
  Outcome outcome = Outcome::success;
  uint64_t first_sector = 0;
  uint32_t sector_count = 1;
};

inline void record_step(HistorySink& sink, const Step& step) {
  const SectorRun run{.sector_count = step.sector_count, .write_id = step.write_id};
  const bool has_contents = step.type == OperationType::read && step.outcome == Outcome::success;
  sink.record_operation({.type = step.type,
                         .outcome = step.outcome,
                         .first_sector = step.first_sector,
                         .sector_count = step.sector_count,
                         .attempt_count = step.attempt_count,
                         .scheduled_time = make_time(step.issue_us),
                         .issue_time = make_time(step.issue_us),
                         .completion_time = make_time(step.completion_us),
                         .write_id = step.type == OperationType::write ? step.write_id : 0,
                         .contents = std::span(&run, has_contents ? 1 : 0)});
}

// The histories of several hosts that share the volume "ledger".
class HistoryBuilder {
 public:
  MemoryHistory& add_host(const std::vector<Step>& steps, bool has_zeroing_writes = false) {
    MemoryHistory& history =
        histories_.emplace_back(fmt::format("host{}", sources_.size()),
                                HistoryHeader{.first_write_id = make_write_id(sources_.size(), 0),
                                              .has_zeroing_writes = has_zeroing_writes,
                                              .volumes = {{.key = 7, .name = "ledger"}}});
    sources_.push_back(&history);
    for (const Step& step : steps) {
      record_step(history, step);
    }
    return history;
  }

  HistorySources get_sources() const { return sources_; }
  CheckResult run_check(const CheckOptions& options = {}) const {
    return check_histories(sources_, options).value();
  }

 private:
  std::deque<MemoryHistory> histories_;
  std::vector<const HistorySource*> sources_;
};

}  // namespace dyad::history
