// Checks that every sector behaved as a linearizable register. docs/history.md has the model.
#pragma once

#include <array>

#include "common/base/bytes.h"
#include "lab/history/history.h"

namespace dyad::history {

enum class ViolationKind : uint8_t {
  host_error,
  lost_write,        // A read missed an acknowledged write, and no later read returned that write.
  stale_read,        // A read missed an acknowledged write that a later read returned.
  read_inversion,    // A read missed an unacknowledged write that an earlier read had returned.
  future_read,       // A read returned a write that was issued after the read completed.
  unexplained_data,  // Neither a recorded write nor the sector's initial contents.
  corrupt_data,
  misdirected_data,
};
constexpr size_t violation_kind_count = 8;
std::string_view to_string(ViolationKind kind);

struct Violation {
  ViolationKind kind = ViolationKind::host_error;
  TimePoint time;  // When the offending operation completed.
  std::string volume_name;
  uint64_t first_sector = 0;
  uint64_t sector_count = 0;
  std::string description;  // Names the operations involved.
};
std::string to_string(const Violation& violation);

struct CheckOptions {
  size_t thread_count = 1;                // With 1, it starts no thread.
  uint64_t memory_limit_bytes = 1 * gib;  // Operations that exceed it are checked in more passes.
  size_t max_reported_violations = 10;
};

struct CheckResult {
  uint64_t operation_count = 0;
  uint64_t read_count = 0;
  uint64_t write_count = 0;  // Zeroing writes included.
  uint64_t retried_count = 0;
  // Reads of zeros or of a retried write that were accepted because a search reached its limit.
  uint64_t undecided_read_count = 0;
  Duration longest_wait{};
  std::string longest_wait_description;
  std::vector<std::string> unfinished_histories;  // Their hosts were killed or are still running.

  std::array<uint64_t, violation_kind_count> violation_counts{};
  std::vector<Violation> violations;  // The earliest ones, in time order.

  uint64_t get_count(ViolationKind kind) const {
    return violation_counts[static_cast<size_t>(kind)];
  }
  bool has_passed() const { return violation_counts == decltype(violation_counts){}; }
};

// An error means that the histories cannot be checked. Violations are in the result.
StatusOr<CheckResult> check_histories(HistorySources sources, const CheckOptions& options = {});

}  // namespace dyad::history
