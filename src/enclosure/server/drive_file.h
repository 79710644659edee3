// One drive in a sparse file or on part of a block device: its sectors, then one page with a label.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "common/base/file.h"
#include "enclosure/server/directory_entry.h"
#include "enclosure/server/storage.h"

namespace dyad::enclosure {

// Ties the drives to their reservation store.
struct MediaIdentity {
  uint64_t enclosure_id = 0;
  uint64_t drive_bytes = 0;
};

// Orders a drive's syncs (write_count_file.h). Earlier releases advance only change_count.
struct WriteCount {
  uint64_t change_count = 0;
  uint64_t sync_count = 0;

  auto operator<=>(const WriteCount&) const = default;
};

// An open file or block device that holds one or more drives.
struct Medium {
  // Opens `path` and locks it through the descriptor that all I/O uses. The kernel keeps such a
  // lock until a killed process's last asynchronous write has ended, so this waits for those
  // writes.
  static StatusOr<std::shared_ptr<Medium>> open(const std::string& path, bool is_device);

  std::string path;
  FileDescriptor file;
  // A drive file on a disk is also open without O_DIRECT, so that a sync need not read the disk to
  // check its sync_count. Linux writes back and drops a cached page before O_DIRECT accesses it.
  FileDescriptor cached_file;
  DirectoryEntry entry;
  bool is_device = false;  // It is one of `drive_devices`, and has a fixed size.
  bool is_in_memory = false;
  uint64_t device_number = 0;           // Of the block device, or of the file system.
  uint32_t block_bytes = sector_bytes;  // The alignment that O_DIRECT requires.
  // See Drives::sync. A device's drives share its write cache.
  std::atomic<uint64_t> sync_failure_count = 0;
};

// Blocking, thread-safe access to a drive. It logs errors, at most one per second.
//
// While a file's size is wrong, all I/O fails. Otherwise a write past the end of a truncated file
// would extend it, and the lost sectors would read as zeros. I/O also fails once write_label has
// found that the drive was overwritten with an old copy or another drive, until it or probe_medium
// finds the current label.
//
// Other operations check the file's size and name themselves. Redundant ones use the last result of
// check_file, which each sync calls.
class DriveFile {
 public:
  // Creates a sparse file with a label. It is durable after open().
  static Status create(const std::string& path, const MediaIdentity& identity,
                       uint32_t drive_index);
  // Durably writes the label of a drive that begins at `start_offset` of a medium. It first fills
  // this drive's sectors among `invalid_sectors` with ones.
  static Status format(std::shared_ptr<Medium> medium, uint64_t start_offset,
                       const MediaIdentity& identity, uint32_t drive_index,
                       std::span<const DriveRange> invalid_sectors);
  // Checks the label, and syncs what an earlier process left in a write cache.
  static StatusOr<std::unique_ptr<DriveFile>> open(std::shared_ptr<Medium> medium,
                                                   uint64_t start_offset,
                                                   const MediaIdentity& identity,
                                                   uint32_t drive_index);

  const std::string& get_name() const { return name_; }
  const Medium& get_medium() const { return *medium_; }
  const MediaIdentity& get_identity() const { return identity_; }
  uint32_t get_index() const { return drive_index_; }
  WriteCount get_initial_write_count() const {
    return {initial_counters_.change_count, initial_sync_sector_.sync_count};
  }
  // Returns false at version 1, and if the label was torn or written by an earlier enclosure. That
  // may have reset either count.
  bool is_initial_write_count_valid() const;
  const LabelCounters& get_initial_counters() const { return initial_counters_; }
  const std::string& get_initial_deletions() const { return initial_deletions_; }

  // Sets the result of `operation`. Unless the medium is in memory, its buffer is page-aligned.
  // A FUA write then still needs a sync.
  void execute(DriveOperation& operation);
  // One thread at a time calls each of these three.
  Status sync();
  Status write_label(const LabelCounters& counters);
  Status write_deletions(const std::string& record);

  // Advances the drive's sync_count, and then syncs. Returns the new count once it is durable, or
  // nullopt at version 1 and after a failure. One thread at a time calls it.
  std::optional<WriteCount> sync_with_count();

  // Fails, and makes later changes fail, while the file has the wrong size or another file has its
  // name. In the second case, reads stay right.
  Status check_file();
  // While it is set, every access fails.
  void set_injected_failure(bool has_failure) { has_injected_failure_ = has_failure; }

  // Returns the medium's offset for a read or write that needs only one transfer, and that would
  // pass the checks of execute(). It does not block.
  std::optional<uint64_t> find_transfer_offset(const DriveOperation& operation);
  // Sets the result of an operation that has ended with `status`. A change fails if the file has
  // lost its name by now, since the next start would lack it.
  void finish_operation(DriveOperation& operation, Status status);
  void set_result(DriveOperation& operation, const Status& status);

  // Fails unless the drive accepts changes and a read of it succeeds. It counts no error.
  Status probe_medium();
  // Returns the length of the hole at the start of `extent`.
  StatusOr<uint64_t> measure_hole(const Extent& extent);
  // Returns the space that a sparse file takes, or nullopt for a block device.
  std::optional<uint64_t> find_allocated_bytes() const;
  // These two cover every failed command and sync, unless its cause was a full file system.
  uint64_t get_error_count() const { return error_count_; }
  std::string get_last_error() const;

 private:
  // The start of the sector after the label.
  struct SyncSector {
    uint64_t sync_count = 0;
    uint64_t label_checksum = 0;  // Of the label that was last written together with this sector.
  };

  DriveFile(std::shared_ptr<Medium> medium, uint64_t start_offset, const MediaIdentity& identity,
            uint32_t drive_index);

  // The offsets of these functions are the medium's.
  Status run_operation(DriveOperation& operation, uint64_t offset);
  bool is_aligned(uint64_t offset, uint64_t length_bytes) const;
  Status read_sectors(uint64_t offset, MutableBytes output);
  Status write_sectors(uint64_t offset, Bytes data, bool is_fua);
  Status read_blocks(uint64_t offset, MutableBytes output);
  Status read_from(const FileDescriptor& file, uint64_t offset, MutableBytes output);
  Status write_blocks(uint64_t offset, Bytes data, bool is_fua);
  StatusOr<uint64_t> count_hole_bytes(uint64_t offset, uint64_t length_bytes);
  StatusOr<uint64_t> zero_prefix(uint64_t offset, uint64_t length_bytes);

  StatusOr<LabelCounters> read_label();
  StatusOr<LabelCounters> read_label_sector();  // It does not check the sync_count.
  Status store_label(const LabelCounters& counters);
  std::string read_deletions();
  // These two require `label_page_mutex_`. They fail with kDataLoss if the count has gone back.
  StatusOr<SyncSector> read_sync_sector();
  StatusOr<WriteCount> advance_sync_count();
  Status write_sync_sector(const SyncSector& sector);
  uint64_t get_sync_sector_offset() const {
    return start_offset_ + identity_.drive_bytes + sector_bytes;
  }
  void set_overwritten(bool is_overwritten);  // It requires `label_page_mutex_`.
  Status make_replacement_error() const;
  Status check_size() const;
  Status check_recorded_faults(bool changes_drive) const;
  Status check_usable(bool changes_drive) const;
  Status check_operation(const DriveOperation& operation) const;
  Status report_error(Status error);

  const std::shared_ptr<Medium> medium_;
  const uint64_t start_offset_;
  const MediaIdentity identity_;
  const uint32_t drive_index_;
  const std::string name_;
  LabelCounters initial_counters_;
  std::string initial_deletions_;
  SyncSector initial_sync_sector_;
  std::mutex label_page_mutex_;  // The label, the sync_count and the deletions may share a block.
  WriteCount durable_write_count_;  // `label_page_mutex_` protects it.
  // The label has at least this count, unless it was overwritten.
  std::atomic<uint64_t> min_change_count_ = 0;
  std::atomic<bool> is_overwritten_ = false;
  std::atomic<bool> is_replaced_ = false;
  std::atomic<bool> had_wrong_size_ = false;
  std::atomic<bool> has_injected_failure_ = false;
  std::atomic<TimePoint> next_log_time_ = TimePoint::min();
  std::atomic<uint64_t> error_count_ = 0;
  mutable std::mutex last_error_mutex_;
  std::string last_error_;
};

// Makes a range of whole blocks read as zeros, and frees its space if the medium can.
Status zero_blocks(const Medium& medium, uint64_t offset, uint64_t length_bytes);

}  // namespace dyad::enclosure
