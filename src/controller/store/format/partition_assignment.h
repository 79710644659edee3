// What the failover coordinator tells a shard about a partition, and what the shard reports back.
#pragma once

#include <array>
#include <bitset>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "common/base/ids.h"
#include "common/base/time.h"
#include "common/format/drive_mask.h"
#include "common/format/extent.h"
#include "common/format/reservation_ids.h"
#include "common/format/store_geometry.h"
#include "controller/store/format/family_usage.h"
#include "controller/store/format/version_assignment.h"

namespace dyad {

// An AES-256-XTS key: two different AES keys.
using FamilyKey = std::array<std::byte, 64>;

// The same for all shards of both controllers.
struct DriveDescription {
  uint8_t device_index = 0;  // Drives of one device fail together (rule S3).
  uint16_t incarnation = 0;  // Rises with each replacement.
  bool is_failed = false;    // It gets no new units.

  bool operator==(const DriveDescription&) const = default;
};
using DriveSet = std::array<DriveDescription, drive_count>;

// Returns healthy drives that each are a device.
constexpr DriveSet make_independent_drives() {
  DriveSet drives;
  for (uint8_t index = 0; index < drive_count; ++index) {
    drives[index].device_index = index;
  }
  return drives;
}

// Returns how many devices have one of the `selected` drives.
inline size_t count_devices(const DriveSet& drives, DriveMask selected = DriveMask().set()) {
  std::bitset<UINT8_MAX + 1> devices;
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (selected[index]) {
      devices.set(drives[index].device_index);
    }
  }
  return devices.count();
}

// A volume's marker. A root with this applied LSN has been committed (rule S6).
struct VolumeCheckpoint {
  VolumeId volume_id = 0;
  Epoch epoch = 0;  // Of the record at `lsn`, or 0 if the recovery record no longer lists it.
  Lsn lsn = 0;

  bool operator==(const VolumeCheckpoint&) const = default;
};

// One epoch of one partition that this boot holds. Within an epoch, `id`, `epoch`, `array_id`,
// `geometry` and `root_extent` do not change.
struct PartitionAssignment {
  PartitionId id = 0;
  Epoch epoch = 0;
  uint64_t array_id = 0;  // From the array's UUID. It tells another array's roots from its own.
  // The reservation's marker, which has the rank of the last committed root, or 0. In the epoch's
  // first assignment, it must be of the transaction that began the epoch, or later.
  uint64_t root_marker = 0;
  // Of its volumes that have had a checkpoint, offline ones included.
  // The chosen root must have those of the epoch's first assignment.
  std::vector<VolumeCheckpoint> volume_checkpoints;
  StoreGeometry geometry;
  Extent root_extent;
  std::vector<Extent> regions;  // In the order granted.
  DriveSet drives = make_independent_drives();
  // Empty unless an operator has given drives up since the holder last reported a root. If no other
  // drive has a root that can be chosen, the root is lost.
  DriveMask abandoned_drives;
  bool is_degraded = false;       // Its holder has yet to report full protection under `drives`.
  uint32_t due_scrub_number = 0;  // 0 if no scrub is due.
  bool may_grow = false;          // The pool has a region that no partition holds.
  // Regions that other partitions have asked for, and that the pool lacks. While it is above 0, the
  // partition returns as many as it can spare, and otherwise none.
  uint32_t pool_shortage_region_count = 0;
  // Another partition has not said that it has no spare region.
  bool may_get_returned_regions = false;
  // Ascending. Every other family has been deleted, possibly while the partition had no holder.
  std::vector<FamilyId> family_ids;
  VersionAssignment versions;

  bool operator==(const PartitionAssignment&) const = default;
};

// Why a task cannot continue until something outside the partition changes.
enum class WaitCause : uint8_t {
  failed_drives,     // More drives fail than the parity covers (rule S10).
  no_space,          // No segment is free.
  damaged_metadata,  // No root is recent enough, or a root or a page of the segment table is lost.
};
constexpr size_t wait_cause_count = static_cast<size_t>(WaitCause::damaged_metadata) + 1;

constexpr std::string_view describe_wait(WaitCause cause) {
  constexpr std::array<std::string_view, wait_cause_count> descriptions{
      "more drives fail than the parity covers", "no segment is free",
      "its root or its segment table is damaged"};
  return descriptions.at(static_cast<size_t>(cause));
}

struct RebuildProgress {
  // The most that any segment lacks, under the progress's drives. Empty until it is known.
  std::optional<uint32_t> missing_column_count;
  // Of this holder. All are 0 unless it is rebuilding.
  Duration elapsed{};
  uint64_t copied_bytes = 0;
  uint64_t remaining_bytes = 0;

  bool operator==(const RebuildProgress&) const = default;
};

struct PartitionScrub {
  uint32_t number = 0;
  uint64_t verified_bytes = 0;  // Without parity.
  uint64_t repaired_page_count = 0;
  uint64_t lost_page_count = 0;        // The volumes' blocks that give media errors.
  uint64_t skipped_segment_count = 0;  // They need a drive that is faulty.

  bool operator==(const PartitionScrub&) const = default;
};

struct PartitionProgress {
  PartitionId id = 0;
  Epoch epoch = 0;
  bool is_open = false;  // It has committed a root in this epoch (rule S6).
  // The partition asks for regions until it has this many. It asks ahead of need.
  uint32_t requested_region_count = 0;
  // How many of those are only ahead of need. No other partition returns a region for them.
  uint32_t optional_region_count = 0;
  // Regions to which no root that could be chosen refers, and which it will not use. Each is listed
  // until an assignment lacks it. A later assignment may grant it again.
  std::vector<Extent> returned_regions;
  bool has_no_spare_region = false;     // The pool has a shortage, and it expects to return none.
  uint64_t used_bytes = 0;              // Of pages that count as live, without parity.
  uint64_t unmerged_bytes = 0;          // About this much of those may have replaced others.
  uint64_t free_bytes = 0;              // Of free segments and unused units, without parity.
  std::optional<WaitCause> wait_cause;  // Of a wait that has lasted for a second.
  DriveSet drives;                      // Of the assignment to which the following refer.
  DriveMask bypassed_drives;            // See DriveHealth.
  DriveMask drives_to_fail;
  DriveMask late_drives;
  DriveMask corrupting_drives;
  RebuildProgress rebuild;
  PartitionScrub last_scrub;                              // Of this holder.
  std::shared_ptr<const std::vector<FamilyUsage>> usage;  // Null until it is measured.

  bool operator==(const PartitionProgress&) const = default;
};

}  // namespace dyad
