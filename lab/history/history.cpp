#include "lab/history/history.h"

#include <algorithm>
#include <array>

namespace dyad::history {

std::string_view to_string(OperationType type) {
  constexpr std::array names{"read", "write", "write_zeroes", "deallocate", "flush"};
  return names.at(static_cast<size_t>(type));
}

std::string describe_failure(const Operation& operation) {
  return fmt::format("{} {} after {:.3f} ms with attempt_count={}", to_string(operation.type),
                     operation.outcome == Outcome::error
                         ? fmt::format("failed with NVMe status {:#x}", operation.nvme_status)
                         : "was still outstanding",
                     to_milliseconds(operation.completion_time - operation.issue_time),
                     operation.attempt_count);
}

std::string describe_contents(WriteId write_id) {
  switch (write_id) {
    case zero_contents:
      return "zeros";
    case corrupt_contents:
      return "corrupt data";
    case misdirected_contents:
      return "data written for another address";
    default:
      return fmt::format("{} {:#x}", write_id < min_write_id ? "foreign data" : "write", write_id);
  }
}

void MemoryHistory::record_operation(const Operation& operation) {
  operations_.emplace_back(operation,
                           std::vector(operation.contents.begin(), operation.contents.end()));
}

Status MemoryHistory::advance_watermark(TimePoint watermark) {
  watermark_ = watermark;
  return {};
}

Status MemoryHistory::read_operations(OperationVisitor visitor) const {
  for (const auto& [stored_operation, contents] : operations_) {
    Operation operation = stored_operation;
    operation.contents = contents;
    visitor(operation);
  }
  return {};
}

uint32_t MemoryHistory::add_volume(const VolumeIdentity& volume) {
  std::vector<VolumeIdentity>& volumes = header_.volumes;
  const auto index = static_cast<uint32_t>(
      std::ranges::find(volumes, volume.key, &VolumeIdentity::key) - volumes.begin());
  if (index == volumes.size()) {
    volumes.push_back(volume);
  }
  return index;
}

}  // namespace dyad::history
