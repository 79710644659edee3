// One drive as a sparse file: its sectors at their own offsets, then one page with a label.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>

#include "common/base/bytes.h"
#include "common/base/file.h"
#include "common/base/time.h"

namespace dyad::enclosure {

// Ties the drive files to their reservation store.
struct MediaIdentity {
  uint64_t enclosure_id = 0;
  uint64_t drive_bytes = 0;
};

// Blocking, thread-safe access to a drive file. It logs errors, at most one per second.
//
// While the file's size is wrong, all I/O fails. Otherwise a write past the end of a truncated file
// would extend it, and the lost sectors would read as zeros.
class DriveFile {
 public:
  static Status create(const std::string& path, const MediaIdentity& identity,
                       uint32_t drive_index);
  // Checks the label, and syncs what an earlier process left in the page cache.
  static StatusOr<std::unique_ptr<DriveFile>> open(const std::string& path,
                                                   const MediaIdentity& identity,
                                                   uint32_t drive_index);

  bool is_in_memory() const { return is_in_memory_; }

  // Returns false after an error, and if it would wait for the disk.
  bool try_read(uint64_t offset_bytes, MutableBytes output);
  Status read(uint64_t offset_bytes, MutableBytes output);
  Status write(uint64_t offset_bytes, Bytes data);
  // Skips holes, punches at most lock_unit_bytes, and returns the length that now reads as zeros.
  StatusOr<uint64_t> deallocate_prefix(uint64_t offset_bytes, uint64_t length_bytes);
  Status sync();

 private:
  static constexpr uint64_t lock_unit_bytes = mib;

  DriveFile(std::string path, FileDescriptor file, uint64_t drive_bytes);

  std::mutex& get_range_mutex(uint64_t offset_bytes);
  template <typename Buffer, typename Transfer>
  bool transfer_under_locks(uint64_t offset_bytes, Buffer buffer, const Transfer& transfer);
  Status check_size();
  Status report_error(Status error);

  const std::string path_;
  const FileDescriptor file_;
  const uint64_t drive_bytes_;
  const bool is_in_memory_;
  // Linux copies from the page cache without excluding writers, so these make sectors atomic. Each
  // covers every 128th lock unit, and is held for one system call.
  std::array<std::mutex, 128> range_mutexes_;
  std::atomic<TimePoint> next_log_time_ = TimePoint::min();
};

}  // namespace dyad::enclosure
