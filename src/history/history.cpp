#include "history/history.h"

#include <array>

namespace dyad::history {

std::string_view to_string(OperationType type) {
  constexpr std::array names{"read", "write", "write_zeroes", "deallocate", "flush"};
  return names.at(static_cast<size_t>(type));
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
  for (const auto& [stored, contents] : operations_) {
    Operation operation = stored;
    operation.contents = contents;
    visitor(operation);
  }
  return {};
}

uint32_t MemoryHistory::add_volume(const VolumeIdentity& volume) {
  const auto index = std::ranges::find(header_.volumes, volume.key, &VolumeIdentity::key) -
                     header_.volumes.begin();
  if (index == std::ssize(header_.volumes)) {
    header_.volumes.push_back(volume);
  }
  return static_cast<uint32_t>(index);
}

}  // namespace dyad::history
