#include "lab/history/violation_log.h"

namespace dyad::history {

std::string_view to_string(ViolationKind kind) {
  constexpr std::array<std::string_view, violation_kind_count> names{
      "host_error",  "lost_write",       "stale_read",   "read_inversion",
      "future_read", "unexplained_data", "corrupt_data", "misdirected_data"};
  return names.at(static_cast<size_t>(kind));
}

std::string to_string(const Violation& violation) {
  return fmt::format("{}: volume={} first_sector={} sector_count={}: {}", to_string(violation.kind),
                     violation.volume_name, violation.first_sector, violation.sector_count,
                     violation.description);
}

std::string format_time(TimePoint time) {
  return fmt::format("{:.6f}", std::chrono::duration<double>(time.time_since_epoch()).count());
}

void ViolationLog::add_host_error(const HistorySource& source, const Operation& operation) {
  const SectorRange range{.volume_name = source.get_header().volumes[operation.volume_index].name,
                          .first_sector = operation.first_sector,
                          .sector_count = operation.sector_count};
  add_violation(ViolationKind::host_error, operation.completion_time, range, [&] {
    return fmt::format("{} ({}, issued {})", describe_failure(operation), source.get_name(),
                       format_time(operation.issue_time));
  });
}

void ViolationLog::add_read_violation(const SectorRange& range, const ReadViolation& violation) {
  add_violation(violation.kind, violation.read.completion_time, range,
                [&] { return describe_read_violation(violation); });
}

void ViolationLog::move_to_result(CheckResult& result) {
  result.violation_counts = counts_;
  result.violations = std::move(earliest_violations_);
}

void ViolationLog::add_violation(ViolationKind kind, TimePoint time, const SectorRange& range,
                                 absl::FunctionRef<std::string()> describe_violation) {
  const std::lock_guard lock(mutex_);
  ++counts_[static_cast<size_t>(kind)];
  const auto position = std::ranges::upper_bound(
      earliest_violations_, std::tuple(time, range.volume_name, range.first_sector), {},
      [](const Violation& violation) {
        return std::tuple(violation.time, std::string_view(violation.volume_name),
                          violation.first_sector);
      });
  if (std::cmp_less(position - earliest_violations_.begin(), max_described_count_)) {
    earliest_violations_.insert(position, {.kind = kind,
                                           .time = time,
                                           .volume_name = std::string(range.volume_name),
                                           .first_sector = range.first_sector,
                                           .sector_count = range.sector_count,
                                           .description = describe_violation()});
    earliest_violations_.resize(std::min(earliest_violations_.size(), max_described_count_));
  }
}

std::string ViolationLog::describe_write(const Access& write) const {
  if (write.issue_time == TimePoint::min()) {
    return "the initial contents";
  }
  return fmt::format("{} ({}, issued {}, {})", describe_contents(write.write_id),
                     sources_[write.history_index]->get_name(), format_time(write.issue_time),
                     write.completion_time == TimePoint::max()
                         ? "not acknowledged"
                         : "acknowledged " + format_time(write.completion_time));
}

std::string ViolationLog::describe_read_violation(const ReadViolation& violation) const {
  const Access& read = violation.read;
  std::string text = fmt::format(
      "read ({}, issued {}, completed {}) returned {}", sources_[read.history_index]->get_name(),
      format_time(read.issue_time), format_time(read.completion_time),
      violation.returned_write ? describe_write(*violation.returned_write)
                               : describe_contents(read.write_id));
  if (const std::optional<Cluster>& missed = violation.missed_cluster) {
    text += " instead of the newer " + describe_write(missed->write);
    if (missed->zone.earliest_completion < missed->write.completion_time) {
      text += ", which a read had returned at " + format_time(missed->zone.earliest_completion);
    } else if (missed->zone.latest_issue > missed->write.issue_time) {
      text += ", which a read issued at " + format_time(missed->zone.latest_issue) + " returned";
    }
  } else if (violation.kind == ViolationKind::stale_read) {
    text += ", which no order of the concurrent writes and their attempts explains";
  } else if (violation.kind == ViolationKind::unexplained_data) {
    text += ", which is neither the initial contents nor a recorded write; is a history missing?";
  }
  return text;
}

}  // namespace dyad::history
