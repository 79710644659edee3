#pragma once

#include "common/base/intrusive_list.h"
#include "lab/history/statistics.h"
#include "lab/load/access_pattern.h"

namespace dyad::load {

// One operation of a job. Its owner sets `data`, `queue_index` and `on_complete` once.
struct TrackedRequest : host::Request {
  const TargetVolume* volume = nullptr;
  TimePoint scheduled_time;
  TimePoint issue_time;
  bool is_measured = false;
  bool has_zero_buffer = false;   // A write carries zeros, and is recorded as write_zeroes.
  history::WriteId write_id = 0;  // For other operations, the ID of the next write.
  // This run's writes with lower IDs had completed when the operation was issued.
  history::WriteId first_concurrent_write_id = 0;
  TrackedRequest* previous = nullptr;
  TrackedRequest* next = nullptr;
};

struct VerificationOptions {
  history::WriteId first_write_id = history::min_write_id;
  bool is_exclusive = false;
  bool has_zeroing_writes = false;
  bool allow_foreign_data = false;
};

struct LoadTotals {
  // These exclude the ramp.
  history::WaitHistogram waits;
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  uint64_t transferred_bytes = 0;
  TimePoint first_time = TimePoint::max();
  TimePoint last_time = TimePoint::min();

  uint64_t retried_count = 0;
  uint64_t host_error_count = 0;
  uint64_t verification_failure_count = 0;
};

// Issues all operations of one host: it generates their data, verifies every read, and records the
// history. Staleness against other hosts' writes is left to the history's checker.
class VerifyingIssuer {
 public:
  // `history` may be null.
  VerifyingIssuer(Reactor& reactor, host::Initiator& initiator, history::HistorySink* history,
                  const VerificationOptions& options);

  void issue_request(TrackedRequest& request, host::OperationType type, const BlockRange& range);
  // Returns false after a host error.
  bool finish_request(TrackedRequest& request);
  // Closes the initiator, and records what is outstanding as host errors.
  void abandon_requests();

  // Returns a time before which every issued operation has been recorded.
  TimePoint get_watermark() const {
    return outstanding_.empty() ? reactor_.get_time() : outstanding_.front()->issue_time;
  }
  const LoadTotals& get_totals() const { return totals_; }

 private:
  // The latest acknowledged write to a sector that starts a request or a page.
  struct AcknowledgedWrite {
    uint64_t address_hash = 0;
    TimePoint completion_time = TimePoint::max();
    history::WriteId first_concurrent_write_id = 0;
  };

  history::Operation make_operation(const TrackedRequest& request, history::Outcome outcome) const;
  void record_operation(TrackedRequest& request, const history::Operation& operation);
  void verify_read(const TrackedRequest& request);
  void remember_write(const TrackedRequest& request, TimePoint completion_time);
  bool is_stale(const TrackedRequest& request, uint64_t offset_bytes, history::WriteId write_id);
  AcknowledgedWrite& get_acknowledged_write(uint64_t address_hash) {
    return acknowledged_writes_[address_hash % acknowledged_writes_.size()];
  }

  Reactor& reactor_;
  host::Initiator& initiator_;
  history::HistorySink* history_;
  const VerificationOptions options_;
  history::WriteId next_write_id_;
  history::WriteId first_failed_write_id_ = UINT64_MAX;  // A failed write may take effect later.
  IntrusiveList<TrackedRequest, std::identity> outstanding_;  // In the order issued.
  std::array<AcknowledgedWrite, 16384> acknowledged_writes_;
  std::vector<history::SectorRun> contents_;
  LoadTotals totals_;
};

}  // namespace dyad::load
