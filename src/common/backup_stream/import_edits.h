// Pure edits for `dyad snapshot import`, and the header of an export.
//
// An import writes into a hidden volume: a clone of the target, or a new family. That is an entry
// of StoreConfig.deleted_volumes, so no host sees it, and it expires unless its client renews it.
// The last transaction snapshots it, and then either publishes it or restores the target to the
// snapshot.
#pragma once

#include "common/backup_stream/stream_format.h"
#include "common/base/time.h"
#include "common/config/snapshot_edits.h"
#include "common/config/volume_edits.h"

namespace dyad::backup {

constexpr Duration import_lease_duration = 60s;

// One volume's part of a snapshot.
struct VolumeSnapshot {
  wire::Snapshot snapshot;
  wire::SnapshotMember member;
};

StatusOr<VolumeSnapshot> find_volume_snapshot(const RecordSet& records,
                                              const wire::VolumeConfig& volume,
                                              std::string_view snapshot_name);
// Returns the volume's latest snapshot with those contents.
std::optional<VolumeSnapshot> find_snapshot_contents(const RecordSet& records,
                                                     const wire::VolumeConfig& volume,
                                                     const ContentId& content_id);
StreamHeader build_stream_header(const wire::VolumeConfig& volume, const VolumeSnapshot& exported,
                                 const std::optional<VolumeSnapshot>& base);

struct ImportSpec {
  std::string name;  // Of the import.
  std::string volume_name;
  StreamHeader header;
};

// Returns the existing volume that the import would replace, or null if it would create one.
StatusOr<const wire::VolumeConfig*> check_import(const wire::ArrayConfig& config,
                                                 const RecordSet& records, const ImportSpec& spec);
// With a target, `origin` is a stored version of it: the stream's base, or any for a whole stream.
Status begin_import(wire::ArrayConfig& config, const ImportSpec& spec,
                    const std::optional<wire::SnapshotMember>& origin, PartitionLoads loads,
                    RandomSource fill_random);

// Returns the hidden volume. Fails with kNotFound.
StatusOr<const wire::VolumeConfig*> find_import(const wire::ArrayConfig& config,
                                                std::string_view name);
StatusOr<ImportSpec> decode_import(const wire::VolumeConfig& hidden);
Status renew_import(wire::ArrayConfig& config, std::string_view name);

// As check_import, for one that has begun.
StatusOr<const wire::VolumeConfig*> check_import_target(const wire::ArrayConfig& config,
                                                        const RecordSet& records,
                                                        const wire::VolumeConfig& hidden);
// `version_id` is a stored version of the hidden volume. If it fails, discard `config`.
Status finish_import(wire::ArrayConfig& config, RecordEditor& records, std::string_view name,
                     uint32_t version_id);

}  // namespace dyad::backup
