// Pure edits that add and delete snapshots, and that clone and restore volumes. An edit that fails
// changes nothing. The versions come from controller/control_plane/snapshot_commands.h.
#pragma once

#include "common/config/snapshot_rules.h"
#include "common/config/snapshot_table.h"

namespace dyad {

// A restore may exceed the limits by this many, so that a volume at its limit can be restored.
constexpr uint32_t max_extra_undo_count = 16;
constexpr uint64_t undo_retention_s = uint64_t{24} * 3600;

using VolumeList = std::vector<const wire::VolumeConfig*>;

struct SnapshotSpec {
  std::string name;
  wire::Snapshot::Kind kind = wire::Snapshot::MANUAL;
  std::optional<uint64_t> retention_s;  // Without it, the snapshot never expires.
  bool is_locked = false;
  int64_t unix_time_ms = 0;
};

Status check_new_snapshot(const wire::ArrayConfig& config, const RecordSet& records,
                          const SnapshotSpec& spec, const VolumeList& volumes);
// Returns the first number from `min_number` on for which the name "`prefix`.number" is free.
uint64_t find_free_snapshot_number(const wire::ArrayConfig& config, const RecordSet& records,
                                   std::string_view prefix, uint64_t min_number);
// `members` ascend by volume ID.
void add_snapshot(wire::ArrayConfig& config, RecordEditor& records, const SnapshotSpec& spec,
                  const std::vector<wire::SnapshotMember>& members);
Status delete_snapshot(wire::ArrayConfig& config, RecordEditor& records, std::string_view name);
// Removes the volumes that `before` has and `config` lacks from their snapshots. Every transaction
// ends with this.
void remove_erased_members(const wire::ArrayConfig& before, wire::ArrayConfig& config,
                           RecordEditor& records);

struct CloneSpec {
  std::string name;
  std::string source_name;
  std::string snapshot_name;  // Empty: the source's current contents.
  bool is_read_only = false;
};

// Returns the ID of a new volume in the family of `source`.
StatusOr<VolumeId> check_new_clone(const wire::ArrayConfig& config, const CloneSpec& spec,
                                   const wire::VolumeConfig& source, uint64_t size_bytes);
// `origin` is a stored version of the source, which check_new_clone has accepted.
void add_clone(wire::ArrayConfig& config, const CloneSpec& spec, VolumeId volume_id,
               const wire::SnapshotMember& origin, RandomSource fill_random);

// A restore has two transactions. The first stops the volumes' I/O, and commits the array to the
// second. That publishes the replaced state, and switches all the volumes to the snapshot.
//
// Returns the members to restore: those of `volume_names`, or all if it is empty.
StatusOr<std::vector<wire::SnapshotMember>> select_restored_members(
    const wire::ArrayConfig& config, const wire::Snapshot& snapshot,
    const std::vector<std::string>& volume_names);
void begin_restore(wire::ArrayConfig& config, const RecordSet& records,
                   std::string_view snapshot_name,
                   const std::vector<wire::SnapshotMember>& members);
// Returns the volumes of the unfinished restore that has `undo_name`.
VolumeList list_restoring_volumes(const wire::ArrayConfig& config, std::string_view undo_name);
// `replaced_members` are the stored versions of exactly those volumes.
void finish_restore(wire::ArrayConfig& config, RecordEditor& records, const std::string& undo_name,
                    const std::vector<wire::SnapshotMember>& replaced_members,
                    int64_t unix_time_ms);

}  // namespace dyad
