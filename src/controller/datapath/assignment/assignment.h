// What the failover coordinator tells the shards, and what they report back. A shard never changes
// ownership or mode itself: it prepares for a change, reports that, and follows the result.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/format/recovery_record.h"
#include "controller/control_plane/wait_times.h"
#include "controller/datapath/assignment/home_format.h"
#include "controller/datapath/assignment/lost_blocks.h"
#include "controller/datapath/assignment/volume_policy.h"
#include "controller/datapath/drive_io/drive_port.h"
#include "controller/store/format/partition_assignment.h"
#include "controller/store/runtime/store_drives.h"

namespace dyad {

struct PoolAssignment;

enum class VolumeRole : uint8_t {
  none,     // The holder is dead or unreachable.
  owner,    // This boot holds the reservation.
  partner,  // The other end of the mirror session holds it.
};

// Where a volume is in the store of format level 4. It does not depend on the volume's role.
struct StorePlacement {
  PartitionId partition_id = 0;  // On the volume's shard.
  FamilyId family_id = 0;
  FamilyKey key{};

  bool operator==(const StorePlacement&) const = default;
};

// The volume is being copied to its other layout (docs/conversion.md).
struct ConversionAssignment {
  std::optional<StorePlacement> store;  // The target. Without a value, that is the extents.
  bool is_cancelled = false;
  bool may_advance = false;  // The cursor, and then the switch. Records are followed in any case.
};

struct VolumeAssignment {
  DriveTarget target;
  // With a value, the volume has no `journal_pool`, and extents only as the target of a conversion.
  // With either placement, it has the role `owner` only together with a PartitionAssignment of its
  // partition (rule S1).
  std::optional<StorePlacement> store;
  std::optional<ConversionAssignment> conversion;
  bool should_measure_data = false;  // It has a map, and space for its conversion may be short.
  HomeFormat home_format;
  uint32_t volume_index = 0;
  Lsn checkpoint_lsn = 0;
  RecoveryRecord record;
  VolumeRole role = VolumeRole::none;
  SessionId session_id = 0;  // The current mirror session, or 0.
  bool should_hand_over = false;
  // A change from `mirrored` to `journaled` is due, so commits must wait for the journal already.
  bool should_journal = false;
  // An administrator has accepted the loss of the journal's damaged records in this takeover.
  bool may_skip_damaged_records = false;
  // The same for all volumes. Null unless this boot holds its half of the pool.
  std::shared_ptr<const PoolAssignment> journal_pool;
  bool should_use_pool = false;  // For a journal that starts in `mirrored`.
  VolumePolicy policy;

  bool is_established() const { return record.get_established_epoch() == target.epoch; }
  // Returns the end of the log at the start of the established epoch.
  Lsn get_inherited_lsn() const { return record.epoch_starts.back().first_lsn - 1; }
  // A volume that still has the partner of an earlier session must be evicted first.
  bool can_attach() const {
    return is_established() && (!record.has_partner() || record.session_id == session_id);
  }
};

// Once reported, a milestone holds until the next assignment.
enum class Milestone : uint8_t {
  none,
  recovered,        // The log ends at last_lsn, and has a second copy up to commit_lsn.
  salvaged,         // The log ends at last_lsn, lacks damaged records, and has no second copy.
  recovery_failed,  // This controller cannot rebuild the log.
  in_sync,          // Both caches hold every live committed record, and commits wait for both.
  journaling,       // The volume is `mirrored`, and commits also wait for the journal.
  drained,          // Every record is committed, and no request will start.
  copied,           // The same, and the conversion's target has everything. The log is empty.
};

struct ConversionProgress {
  uint64_t cursor = 0;                    // See RecoveryRecord::conversion_cursor.
  bool has_failed = false;                // It must be cancelled.
  std::optional<uint64_t> written_bytes;  // An estimate, with should_measure_data.
};

struct VolumeProgress {
  VolumeId volume_id = 0;
  Milestone milestone = Milestone::none;
  Lsn commit_lsn = 0;
  Lsn last_lsn = 0;
  bool is_cache_damaged = false;
  Lsn damaged_journal_lsn = 0;       // With `recovery_failed`: the record that caused it, or 0.
  uint32_t record_format_level = 0;  // See ArrayView.
  bool can_enable_home_map = false;  // This controller serves it, and it has metadata extents.
  std::optional<bool> is_journaling_to_pool;  // Empty unless the journal is active.
  ConversionProgress conversion;
};

// See wire::ControllerReport.
struct CacheStatistics {
  uint64_t dirty_bytes = 0;
  uint64_t single_copy_bytes = 0;
  uint64_t unjournaled_bytes = 0;
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  uint64_t resync_sent_bytes = 0;
  uint64_t resync_remaining_bytes = 0;
  uint64_t stalled_volume_count = 0;
  uint64_t full_journal_pool_count = 0;  // Of shards.
  uint64_t preallocating_shard_count = 0;
  LostBlocks lost_blocks;

  CacheStatistics& operator+=(const CacheStatistics& other);
};

// The background work of the store. See wire::StoreReport.
struct StoreCounters {
  uint64_t checkpoint_count = 0;
  uint64_t merge_step_count = 0;
  uint64_t collected_segment_count = 0;
  uint64_t adopted_page_count = 0;

  StoreCounters& operator+=(const StoreCounters& other);
};

struct ShardReport {
  std::vector<VolumeProgress> volumes;
  CacheStatistics statistics;
  std::vector<PartitionProgress> partitions;  // Those of the last assignment.
  DriveTrafficByCause store_traffic{};        // Since the boot.
  StoreCounters store_counters;               // Since the boot.
  WaitTimes wait_times;                       // Since the boot.
  uint64_t converted_bytes = 0;               // Since the boot.
  bool has_interrupted_forwards = false;      // They may have queries for OutcomeMessages.

  ShardReport& operator+=(const ShardReport& other);
};

}  // namespace dyad
