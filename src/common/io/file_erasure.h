// Overwrites a file's data with zeros before its blocks are freed, after which nothing can.
//
// A file with another hard link, in memory, or of another type is left unchanged. Flash and
// copy-on-write file systems may keep older copies.
#pragma once

#include <stop_token>

#include "common/base/file.h"

namespace dyad {

class FileEraser {
 public:
  // Opens `path`, which need not exist. Its name may be removed before the erasure.
  explicit FileEraser(std::string path);

  // Durably overwrites at most 8 MiB. Returns false once no data remains, or after a logged error.
  bool erase_next_range();
  // Returns false if a stop was requested before the end.
  bool erase_all_ranges(const std::stop_token& stop_token = {});

 private:
  std::string path_;
  FileDescriptor file_;
  off_t offset_bytes_ = 0;
};

}  // namespace dyad
