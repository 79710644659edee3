#pragma once

#include <memory>
#include <stop_token>
#include <string>

#include "common/base/bytes.h"
#include "common/base/file.h"
#include "common/io/mapping_recovery.h"

namespace dyad {

bool is_on_tmpfs(const FileDescriptor& file);

// A shared, writable mapping of a whole file. All the file's space is allocated, so a full file
// system cannot turn a store into SIGBUS.
class MappedFile {
 public:
  // Does not populate the mapping.
  static StatusOr<std::unique_ptr<MappedFile>> open(const std::string& path);
  // The mapping must not be changed.
  static StatusOr<std::unique_ptr<MappedFile>> open_read_only(const std::string& path);
  // Creates a file of zeros and populates its mapping, which takes seconds. `path` must not exist.
  static StatusOr<std::unique_ptr<MappedFile>> create(const std::string& path, uint64_t size_bytes,
                                                      const std::stop_token& stop_token);
  ~MappedFile();

  MutableBytes get_bytes() const { return bytes_; }

  // Takes the mapping's page faults, on several threads. It is safe during stores to the mapping.
  void populate(const std::stop_token& stop_token) const;
  Status sync() const;

  bool is_in_memory() const { return is_on_tmpfs(file_); }
  // Returns whether `path` is absent, or leads to another file.
  bool is_displaced_from(const std::string& path) const;
  // Extends the file to the size of the mapping, if another program has truncated it.
  void restore_file_size() const { recovery_.restore_file_size(); }

 private:
  MappedFile(FileDescriptor file, MutableBytes bytes) : file_(std::move(file)), bytes_(bytes) {}

  static StatusOr<std::unique_ptr<MappedFile>> map_file(FileDescriptor file, uint64_t size_bytes,
                                                        int protection, const std::string& path);

  FileDescriptor file_;
  MutableBytes bytes_;
  MappingRecovery recovery_{file_, bytes_};
};

}  // namespace dyad
