#pragma once

#include <memory>
#include <stop_token>
#include <string>

#include "common/base/bytes.h"
#include "common/base/file.h"

namespace dyad {

bool is_on_tmpfs(const FileDescriptor& file);

// A shared, writable mapping of a whole file. All the file's space is allocated, so a full file
// system cannot turn a store into SIGBUS.
class MappedFile {
 public:
  // Does not populate the mapping.
  static StatusOr<std::unique_ptr<MappedFile>> open(const std::string& path);
  // Creates a file of zeros and populates its mapping, which takes seconds. `path` must not exist.
  static StatusOr<std::unique_ptr<MappedFile>> create(const std::string& path, uint64_t size_bytes,
                                                      const std::stop_token& stop_token);
  ~MappedFile();

  MutableBytes get_bytes() const { return bytes_; }

  // Takes the mapping's page faults, on several threads. It is safe during stores to the mapping.
  void populate(const std::stop_token& stop_token) const;
  Status sync() const;

 private:
  MappedFile(FileDescriptor file, MutableBytes bytes) : file_(std::move(file)), bytes_(bytes) {}

  static StatusOr<std::unique_ptr<MappedFile>> map_file(FileDescriptor file, uint64_t size_bytes,
                                                        const std::string& path);

  FileDescriptor file_;
  MutableBytes bytes_;
};

}  // namespace dyad
