// Pure edits that delete volumes and bring them back. An edit that fails changes nothing.
//
// A deleted volume moves to StoreConfig.deleted_volumes. It keeps its reservation, its log, its
// family and its snapshots, so no data moves in either direction. Hosts do not see it.
//
// Invariants:
// - Its NSID is in released_nsids, and the volume is erased before that NSID is reused.
// - It has no mapping, no host reservation and no locked snapshot.
#pragma once

#include "common/base/time.h"
#include "common/config/volume_edits.h"

namespace dyad {

constexpr std::chrono::hours deleted_volume_retention{24};

// As delete_volume, but a volume in the store can be undeleted until deleted_volume_retention has
// passed. Another one is erased, and so is any during a rollback.
Status retain_volume(wire::ArrayConfig& config, std::string_view name, bool force,
                     int64_t unix_time_ms);

// Returns the volume with that UUID, or the last one that was deleted under that name.
StatusOr<const wire::VolumeConfig*> find_deleted_volume(const wire::ArrayConfig& config,
                                                        std::string_view name_or_uuid);

// The volume keeps its UUID and NSID. An empty `new_name` keeps its name too.
Status undelete_volume(wire::ArrayConfig& config, std::string_view name_or_uuid,
                       std::string_view new_name);

// Removes a volume or a deleted volume without any check, and its family if it was the last user.
void erase_volume(wire::ArrayConfig& config, VolumeId volume_id);

// Takes an NSID from released_nsids, which must not be empty. It prefers one whose release is not
// recent, and then one that no deleted volume has. Otherwise it erases that volume.
uint32_t reclaim_nsid(wire::ArrayConfig& config);

}  // namespace dyad
