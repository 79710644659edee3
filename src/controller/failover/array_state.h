#pragma once

#include <map>
#include <memory>
#include <span>

#include "common/config/snapshot_table.h"
#include "common/config/store_config.h"
#include "common/format/recovery_record.h"
#include "common/format/reservation.h"
#include "common/format/versions.h"

namespace dyad {

class SecretSealer;

struct VolumeState {
  const wire::VolumeConfig* config = nullptr;
  Reservation reservation;  // Its value is decoded into `record`.
  RecoveryRecord record;
  const wire::FamilyConfig* family = nullptr;  // Null unless it is a member of a partition.

  Lsn get_checkpoint_lsn() const { return reservation.marker; }
  bool is_held_by(BootId boot_id) const { return reservation.holder_boot_id == boot_id; }
  // Returns false between a takeover's fence and its new recovery record.
  bool is_established() const { return record.get_established_epoch() == reservation.epoch; }
  bool is_mirrored_in(SessionId session_id) const {
    return is_established() && record.has_partner() && record.session_id == session_id;
  }
};

struct PartitionState {
  const wire::PartitionConfig* config = nullptr;
  Reservation reservation;           // It has no value. Its marker is a root's rank.
  std::vector<VolumeId> volume_ids;  // Those that have reservations.
  // Its holder holds one of its volumes. Otherwise it is idle, and no host depends on its holder.
  bool is_serving = false;

  bool is_held_by(BootId boot_id) const { return reservation.holder_boot_id == boot_id; }
};

// The reservation table at one generation, decoded. It is the only authority on ownership.
struct ArrayState {
  uint64_t generation = 0;
  uint64_t drive_bytes = 0;
  // At format level 4, its epoch counts the changes of its value. So a controller notices a change
  // that a later one has undone. The pointer changes only with the reservation.
  std::shared_ptr<const Reservation> system_volume = std::make_shared<Reservation>();
  std::shared_ptr<const wire::ArrayConfig> config;
  // The mirrored tables.
  std::shared_ptr<const RecordSet> records = std::make_shared<RecordSet>();
  std::shared_ptr<const SnapshotVersions> snapshot_versions = std::make_shared<SnapshotVersions>();
  // Empty if this firmware cannot read the format level.
  std::map<VolumeId, VolumeState> volumes;
  std::map<PartitionId, PartitionState> partitions;
  uint64_t holder_change_count = 0;        // Of `volumes`, since each was created.
  std::array<Reservation, 2> pool_halves;  // Of the journal pool, by slot. Without one, unheld.

  bool holds_pool_half(BootId boot_id) const {
    return config->has_journal_pool() &&
           (pool_halves[0].holder_boot_id == boot_id || pool_halves[1].holder_boot_id == boot_id);
  }
};

// Shares the configuration of `previous` if it has not changed.
StatusOr<ArrayState> decode_array_state(const ReservationTable& table, VersionRange readable_levels,
                                        const ArrayState& previous, SecretSealer& sealer);

// Returns whether the change leaves the configuration as it is, and updates only reservations of
// the state's volumes and partitions. Takeovers, handovers and cutovers at format level 4 do.
bool is_ownership_change(const ArrayState& state, const std::map<VolumeId, Reservation>& updates,
                         const RecordChanges& record_changes);

// Does for such a change what decode_array_state does, but decodes only `updated_ids` again.
// `table` has the same reservation IDs as `state` was decoded from.
Status apply_ownership_change(const ReservationTable& table, std::span<const VolumeId> updated_ids,
                              ArrayState& state);

// Fails with kInvalidArgument unless any firmware that reads the resulting format level can boot
// from the state that `transaction` would store. Returns that state, except for a change of
// ownership.
StatusOr<std::optional<ArrayState>> check_transaction_result(
    const ArrayState& state, const ReservationTransaction& transaction, SecretSealer& sealer);

// Returns a volume that `boot_id` holds without its partition, which shows that it has been fenced.
std::optional<VolumeId> find_volume_without_partition(const ArrayState& state, BootId boot_id);

// These return the controller that should be the holder while both are in sync.
Slot get_target_slot(const wire::ArrayConfig& config, Slot preferred_slot);
Slot get_target_slot(const wire::ArrayConfig& config, const wire::VolumeConfig& volume);

}  // namespace dyad
