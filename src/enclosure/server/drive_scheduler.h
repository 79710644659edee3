#pragma once

#include <mutex>

#include "enclosure/server/storage.h"

namespace dyad::enclosure {

// Decides when each read, write and deallocation may start, for the connections of all reactors.
//
// - An operation starts only after the earlier ones that conflict with it have been removed. Two
//   operations conflict if they share a block and one of them changes it.
// - A drive runs only a few background operations and one deallocation step at a time. Foreground
//   operations pass the others. Redundant FUA writes are exempt, since they would keep their turn
//   during their sync: Drives alone limits them.
//
// It is thread-safe. A drive's lock is held only to scan its queue, never during I/O.
class DriveScheduler {
 public:
  static constexpr uint32_t max_background_count = 4;

  explicit DriveScheduler(uint32_t block_bytes) : block_mask_(block_bytes - 1) {}

  // Returns true if `operation` may start now. Otherwise it is posted to its reactor once it may.
  bool add_operation(DriveOperation& operation);
  // Lets other deallocations go first, after a step has shortened the range. Then it posts it.
  void requeue_deallocation(DriveOperation& operation);
  // `operation` was allowed to start, and has finished or will not be executed.
  void remove_operation(DriveOperation& operation);

  // If `operation` still waits, passes the last earlier one that conflicts with it to `can_merge`.
  // If that returns true, removes `operation` and returns the earlier one. Otherwise returns null.
  using MergePredicate = bool (*)(const DriveOperation& earlier, const DriveOperation& later);
  DriveOperation* try_merge(DriveOperation& operation, MergePredicate can_merge);

  // Returns the length of the prefix of `range` that no started change overlaps. An access that is
  // not ordered here must not go beyond it, because such a change can outlast its epoch.
  uint64_t count_unchanging_bytes(const DriveRange& range);

  // Returns whether a change of the drive has succeeded since the last call. The first call returns
  // true.
  bool take_changed_flag(uint32_t drive_index);

 private:
  enum Class : uint8_t { foreground, background, deallocation, class_count };

  struct Entry {
    uint64_t start_offset = 0;
    uint64_t end_offset = 0;
    DriveOperation* operation = nullptr;
    uint32_t conflict_count = 0;  // Of earlier entries.
    Class operation_class = foreground;
    bool changes_drive = false;
    bool is_started = false;

    bool conflicts_with(const Entry& other) const {
      return start_offset < other.end_offset && other.start_offset < end_offset &&
             (changes_drive || other.changes_drive);
    }
  };

  struct alignas(64) Queue {
    size_t find_index(const DriveOperation& operation) const;
    bool try_start(Entry& entry);
    // Posts the entries that may start, beginning at `first_index` and wrapping around.
    void start_entries(size_t first_index);
    // Ends the started entry at `index`, of whose range only that of `remainder` is left.
    void finish_entry(size_t index, const Entry& remainder);
    void check_invariants() const;

    std::mutex mutex;
    std::vector<Entry> entries;  // In order of arrival.
    std::array<uint32_t, class_count> started_counts{};
    uint32_t waiting_count = 0;
    bool has_changed = true;
  };

  Entry make_entry(DriveOperation& operation) const;

  const uint64_t block_mask_;
  std::array<Queue, drive_count> queues_;
};

}  // namespace dyad::enclosure
