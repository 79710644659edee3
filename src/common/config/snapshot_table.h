// The snapshots among the keyed records: one table by ID, and three indexes.
//
//   snapshots          ID                      -> wire::Snapshot
//   snapshot_names     name                    -> ID
//   snapshot_versions  volume ID, version ID   -> ID
//   snapshot_expiries  expiry time, ID         -> creation time, if it may expire early
//
// Invariants, which put_snapshot and erase_snapshot keep:
// - The indexes have exactly the entries that follow from the snapshots.
// - A volume's snapshot_count is the number of its entries in snapshot_versions.
// - A volume's lock_expiry_time_us is at least the expiry of each of its locked snapshots.
#pragma once

#include "common/config/array_config.h"
#include "common/config/record_tables.h"
#include "common/protocol/snapshot.pb.h"

namespace dyad {

// These fail with kNotFound.
StatusOr<wire::Snapshot> find_snapshot(const RecordSet& records, std::string_view name);
StatusOr<wire::Snapshot> load_snapshot(const RecordSet& records, uint64_t snapshot_id);
StatusOr<wire::SnapshotMember> find_snapshot_member(const wire::Snapshot& snapshot,
                                                    const wire::VolumeConfig& volume);

bool is_snapshot_name_used(const RecordSet& records, std::string_view name);

// These two return ascending lists.
std::vector<uint64_t> list_snapshot_ids(const RecordSet& records, uint64_t min_id,
                                        uint32_t max_count);
std::vector<uint64_t> list_volume_snapshot_ids(const RecordSet& records, VolumeId volume_id);

// Returns the newest first.
std::vector<uint64_t> list_latest_snapshot_ids(const RecordSet& records, uint32_t max_count);

// Each volume's versions that have a snapshot, ascending. A takeover needs them, and must not
// decode a record for each.
using SnapshotVersions = std::map<VolumeId, std::shared_ptr<const std::vector<uint32_t>>>;
// `versions` are those of `previous`. It decodes only the volumes whose snapshots differ.
std::shared_ptr<const SnapshotVersions> update_snapshot_versions(
    std::shared_ptr<const SnapshotVersions> versions, const RecordSet& previous,
    const RecordSet& records);

struct SnapshotExpiry {
  uint64_t snapshot_id = 0;
  uint64_t expiry_time_us = 0;
  // Only if a full pool may end it early: it is scheduled, and not locked.
  std::optional<uint64_t> creation_time_us;
};
// Returns the first that will expire.
std::vector<SnapshotExpiry> list_snapshot_expiries(const RecordSet& records, uint32_t max_count);

// Neither checks anything. A snapshot without an ID gets the next.
void put_snapshot(wire::ArrayConfig& config, RecordEditor& records, wire::Snapshot snapshot);
void erase_snapshot(wire::ArrayConfig& config, RecordEditor& records,
                    const wire::Snapshot& snapshot);

}  // namespace dyad
