#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>
#include <utility>

#include "common/base/status.h"

namespace dyad {

// Owns a file descriptor.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    reset(other.release());
    return *this;
  }
  ~FileDescriptor() { reset(); }

  int get() const { return descriptor_; }
  bool is_open() const { return descriptor_ >= 0; }
  int release() { return std::exchange(descriptor_, -1); }
  void reset(int descriptor = -1);

 private:
  int descriptor_ = -1;
};

// Returns "<operation>: <description of errno>", with the matching status code.
Status make_errno_error(std::string_view operation);

// Calls open(2) with O_CLOEXEC added to `flags`.
StatusOr<FileDescriptor> open_file(const std::string& path, int flags, mode_t mode = 0600);

// Takes an exclusive lock on `path`, which it creates. Fails with kUnavailable if it is held.
StatusOr<FileDescriptor> lock_file(const std::string& path);

// Reads a whole file, and refuses one that is larger than `max_bytes`.
StatusOr<std::string> read_file(const std::string& path, size_t max_bytes);

// Durably replaces `path`: after a crash it has either its old or its new contents.
Status write_file_atomically(const std::string& path, std::string_view contents,
                             mode_t mode = 0600);

// Makes the creation, removal or renaming of `path` durable.
Status sync_parent_directory(const std::string& path);

}  // namespace dyad
