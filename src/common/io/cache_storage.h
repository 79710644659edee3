// The files of one controller's cache. docs/io.md lists them.
//
// The cache's path names either a regular file, or a symbolic link to a live cache in shared
// memory, which the kernel never writes back. One rename switches between the two, after the last
// byte has been copied. So the path always leads to the complete and latest contents or, after a
// reboot with no save, to nothing.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "common/io/mapped_file.h"

namespace dyad {

// Removes a file of a cache, and the live cache if it links to one. `path` need not exist.
void remove_cache_file(const std::string& path);
// As remove_cache_file, but it first overwrites a file on a disk. A stop leaves the file.
void erase_cache_file(const std::string& path, const std::stop_token& stop_token = {});

// Every function blocks. The caller holds the lock of acquire_lock, or knows that nobody does.
class CacheStorage {
 public:
  explicit CacheStorage(std::string path) : path_(std::move(path)) {}

  const std::string& get_path() const { return path_; }
  std::string get_reserve_path() const { return path_ + ".reserve"; }
  bool is_live() const;
  // Returns an empty string unless the cache is live.
  std::string get_live_path() const;

  // Fails with kUnavailable if another process keeps the lock for a second.
  StatusOr<FileDescriptor> acquire_lock() const;

  // Fails with kNotFound if there is no cache.
  StatusOr<std::unique_ptr<MappedFile>> open_cache() const;
  // Creates a cache of `size_bytes` that holds `prefix` and then zeros, and quarantines the
  // existing one. If only that makes room, it deletes that one and other quarantined ones instead.
  StatusOr<std::unique_ptr<MappedFile>> create_cache(uint64_t size_bytes, Bytes prefix,
                                                     bool is_live,
                                                     const std::stop_token& stop_token) const;

  // Replaces the cache by one with `contents`, which it decrypts if necessary. Call
  // prepare_live_cache before it changes.
  StatusOr<std::unique_ptr<MappedFile>> load_cache(Bytes contents, std::string_view private_key,
                                                   bool is_live,
                                                   const std::stop_token& stop_token) const;
  // Makes the removal of the saved copy durable.
  Status prepare_live_cache() const;
  // Reserves the disk space for save_cache, unless it is reserved already.
  Status reserve_space(uint64_t size_bytes) const;
  // Creates the cache's directory, if it has been removed and its parent has not.
  Status restore_directory() const;
  // Links the cache's path to `live_path` again, and quarantines a file that has displaced the
  // link.
  Status restore_live_link(const std::string& live_path) const;
  // Durably replaces the cache by a regular file with `contents`. See write_saved_cache.
  Status save_cache(Bytes contents) const;
  // As save_cache, but it quarantines the cache that it replaces.
  Status restore_cache(Bytes contents) const;
  // Returns whether `path` leads to a file that restore_cache and a boot remove.
  bool is_temporary_file(const std::string& path) const;

  // Renames the cache, if there is one, so that no boot uses it.
  Status quarantine_cache() const;
  std::vector<std::string> list_quarantined_files() const;
  // Returns the path of every file that can hold host data, in shared memory too.
  std::vector<std::string> list_data_files() const;
  void remove_data_files() const;

 private:
  std::string get_new_path() const { return path_ + ".new"; }
  StatusOr<std::unique_ptr<MappedFile>> build_new_file(
      uint64_t size_bytes, absl::FunctionRef<Status(MutableBytes)> fill_cache, bool is_live,
      const std::stop_token& stop_token) const;
  Status publish_new_file() const;
  void remove_temporary_files() const;
  void reclaim_space(uint64_t size_bytes, bool is_live) const;

  std::string path_;
};

}  // namespace dyad
