// One drive in a sparse file or on part of a block device: its sectors, then one page with a label.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <shared_mutex>

#include "enclosure/server/drive_layout.h"
#include "enclosure/server/medium.h"

namespace dyad::enclosure {

inline MediaGeometry get_media_geometry(const MediaSpec& spec, const MediaIdentity& identity) {
  return {identity.drive_bytes, static_cast<uint32_t>(spec.devices.size())};
}

// Orders a drive's syncs (write_count_file.h). Earlier releases advance only change_count.
struct WriteCount {
  uint64_t change_count = 0;
  uint64_t sync_count = 0;

  auto operator<=>(const WriteCount&) const = default;
};

// Blocking, thread-safe access to a drive. It logs errors, at most one per second.
//
// While a file's size is wrong, all I/O fails. Otherwise a write past the end of a truncated file
// would extend it, and the lost sectors would read as zeros. I/O also fails once write_label has
// found that the drive was overwritten with an old copy or another drive, until it or probe_medium
// finds the current label.
//
// An absent drive (drive_bays.h) fails all I/O too, and counts no errors.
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

  static std::unique_ptr<DriveFile> make_absent(std::shared_ptr<Medium> medium,
                                                uint64_t start_offset,
                                                const MediaIdentity& identity, uint32_t drive_index,
                                                const Status& cause);
  // Fails unless the medium has this drive's label, of any age, or zeros if it `may_be_blank`.
  static Status check_label(std::shared_ptr<Medium> medium, uint64_t start_offset,
                            const MediaIdentity& identity, uint32_t drive_index, bool may_be_blank);
  // Durably replaces any label, and changes no sector.
  static Status relabel(std::shared_ptr<Medium> medium, uint64_t start_offset,
                        const MediaIdentity& identity, uint32_t drive_index, uint32_t incarnation,
                        const LabelCounters& counters);
  // Returns the identity in the label of a drive file, without locking it.
  static std::optional<MediaIdentity> find_identity(const std::string& path, uint64_t drive_bytes);

  const std::string& get_name() const { return name_; }
  const Medium& get_medium() const { return *medium_; }
  const std::shared_ptr<Medium>& share_medium() const { return medium_; }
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
  const InitialDriveState& get_initial_state() const { return initial_state_; }
  // These two change the initial state, before any other thread uses the drive.
  Status load_copy(const MediaGeometry& geometry);
  void reject_initial_state(const Status& cause);

  bool is_absent() const { return is_absent_; }
  void set_absent(const Status& cause);
  void set_present();
  Status check_present() const;
  uint64_t get_return_count() const { return return_count_; }
  void raise_min_change_count(uint64_t change_count);
  // `opened` is this absent drive, opened again.
  Status check_not_older(const DriveFile& opened) const;
  void adopt_label(const DriveFile& opened);

  // It is null without a DriveUse. The first one extends a file by the area for the store's copy.
  const DriveLayout* get_layout() const { return layout_; }
  void set_layout(DriveLayout layout);
  // See DriveChange::removes_use.
  Status remove_use();
  // See max_size_bytes in wire::DriveInventory.
  uint64_t get_max_size() const { return max_size_bytes_; }
  void set_max_size(uint64_t size_bytes) { max_size_bytes_ = size_bytes; }
  // As in Drives.
  Status read_copy(uint64_t offset_bytes, MutableBytes output);
  Status write_copy(uint64_t offset_bytes, Bytes pages);
  Status erase_copy(uint64_t length_bytes);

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

  // See DriveLayout::map_prefix.
  Extent map_prefix(const Extent& extent) const;
  Status run_operation(DriveOperation& operation);
  Status run_transfer(DriveOperation& operation);
  void extend_formatted_file(const DriveLayout& layout) const;  // It requires `layout_mutex_`.

  // The offsets of these functions are the medium's.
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
  Status store_label(const LabelCounters& counters, uint32_t incarnation);
  Status reset_incarnation();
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
  Status check_copy_changeable() const;
  Status check_size() const;
  Status compare_size() const;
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
  InitialDriveState initial_state_;
  static constexpr uint32_t unknown_incarnation = UINT32_MAX;
  std::atomic<uint32_t> incarnation_ =
      unknown_incarnation;  // The first label that is read sets it.
  uint64_t initial_copy_offset_ = 0;
  std::shared_mutex copy_mutex_;  // Changes of the copy share it, and remove_use excludes them.
  std::mutex label_write_mutex_;  // It is held from reading a label to replacing it.
  mutable std::mutex layout_mutex_;
  std::deque<DriveLayout> layouts_;  // Other threads may still use an earlier one.
  std::atomic<const DriveLayout*> layout_ = nullptr;
  std::atomic<uint64_t> max_size_bytes_ = 0;
  std::atomic<bool> is_absent_ = false;
  std::atomic<uint64_t> return_count_ = 0;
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
  Status absence_cause_;  // `last_error_mutex_` protects it too.
};

}  // namespace dyad::enclosure
