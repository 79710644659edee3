#pragma once

#include "common/base/file.h"

namespace dyad::enclosure {

// The name under which a file was opened. Once a restore has renamed another file over it, the next
// start would lack everything that is still written to the open one.
class DirectoryEntry {
 public:
  static StatusOr<DirectoryEntry> open(const std::string& path);
  // The same for a name that has no file yet.
  static StatusOr<DirectoryEntry> open_name(const std::string& path);

  // Follows the file of `other`, which has the same name. Other threads may call is_replaced.
  void adopt_inode(const DirectoryEntry& other);
  // Returns whether the name is missing or has another inode. The directory itself may move.
  bool is_replaced() const;

 private:
  FileDescriptor directory_;
  std::string name_;
  mutable uint64_t inode_number_ = 0;
};

}  // namespace dyad::enclosure
