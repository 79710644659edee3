#pragma once

#include <mutex>

#include "lab/history/register_checker.h"

namespace dyad::history {

struct SectorRange {
  std::string_view volume_name;
  uint64_t first_sector = 0;
  uint64_t sector_count = 0;
};

// Formats a reading of the histories' clock in seconds.
std::string format_time(TimePoint time);

// Counts violations and describes the earliest. Any thread may add to it.
class ViolationLog {
 public:
  ViolationLog(HistorySources sources, size_t max_described_count)
      : sources_(sources), max_described_count_(max_described_count) {}

  void add_host_error(const HistorySource& source, const Operation& operation);
  void add_read_violation(const SectorRange& range, const ReadViolation& violation);

  void move_to_result(CheckResult& result);

 private:
  void add_violation(ViolationKind kind, TimePoint time, const SectorRange& range,
                     absl::FunctionRef<std::string()> describe_violation);
  std::string describe_write(const Access& write) const;
  std::string describe_read_violation(const ReadViolation& violation) const;

  HistorySources sources_;
  size_t max_described_count_;
  std::mutex mutex_;
  std::array<uint64_t, violation_kind_count> counts_{};
  std::vector<Violation> earliest_violations_;
};

}  // namespace dyad::history
