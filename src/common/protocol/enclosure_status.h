#pragma once

#include <cstdint>
#include <memory>
#include <string>

namespace dyad {

namespace wire {
class DriveInventory;
}

// The file system under sparse drive files. Block devices and protocol 1 leave all fields 0.
struct FileSystemSpace {
  uint64_t free_bytes = 0;
  uint64_t total_bytes = 0;
  // Only the space for the caches' dirty data is left, so new writes must wait.
  bool is_exhausted = false;
};

// What a controller has last learned about its enclosure.
struct EnclosureStatus {
  std::string refusal;  // Why the controller refuses it. Empty if it was accepted.
  uint16_t protocol_version = 0;
  FileSystemSpace space;
  std::shared_ptr<const wire::DriveInventory> inventory;  // Null with protocol 1.
  std::string firmware_report;  // A serialized wire::ServiceReport. Empty before release 2.0.0.
};

}  // namespace dyad
