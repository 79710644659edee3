#include "controller/failover/array_state.h"

#include "common/config/record_fields.h"
#include "common/config/secret_sealer.h"
#include "common/config/stored_config.h"
#include "common/config/volume_edits.h"
#include "common/format/features.h"
#include "common/format/journal_pool_layout.h"

namespace dyad {
namespace {

const Reservation* find_reservation(const ReservationTable& table, VolumeId id) {
  const auto entry = table.reservations.find(id);
  return entry != table.reservations.end() ? &entry->second : nullptr;
}

StatusOr<std::shared_ptr<const wire::ArrayConfig>> decode_config(const ReservationTable& table,
                                                                 VersionRange readable_levels,
                                                                 SecretSealer& sealer) {
  ASSIGN_OR_RETURN(wire::ArrayConfig config,
                   decode_stored_config(table.reservations.at(system_volume_id).value));
  if (readable_levels.contains(config.format_level()) &&
      has_feature(config.format_level(), Feature::store)) {
    RETURN_IF_ERROR(load_host_reservations({}, table.records, config));
  }
  RETURN_IF_ERROR(validate_array_config(config, table.drive_bytes));
  RETURN_IF_ERROR(sealer.open_secrets(config));
  return std::make_shared<const wire::ArrayConfig>(std::move(config));
}

// Returns the configuration of `previous` with the host reservations of `records`.
StatusOr<std::shared_ptr<const wire::ArrayConfig>> update_host_reservations(
    const ArrayState& previous, const RecordSet& records) {
  if (records.has_same_table(*previous.records, RecordTable::host_reservations)) {
    return previous.config;
  }
  auto config = std::make_shared<wire::ArrayConfig>(*previous.config);
  RETURN_IF_ERROR(load_host_reservations(*previous.records, records, *config));
  return config;
}

Status decode_pool_halves(const ReservationTable& table, ArrayState& state) {
  const std::vector<Extent> extents = list_extents(state.config->journal_pool().extents());
  for (const Slot slot : all_slots) {
    const Reservation* stored = find_reservation(table, get_pool_half_id(slot));
    const Reservation& half = state.pool_halves[to_index(slot)] =
        stored != nullptr ? *stored : Reservation();
    if (!extents.empty() && half.extents != std::vector{extents[to_index(slot)]}) {
      return make_input_error(
          "the reservation of the journal pool's half {} differs from the configuration",
          to_string(slot));
    }
  }
  for (const auto& [volume_id, volume] : state.volumes) {
    if (volume.record.uses_journal_pool && extents.empty()) {
      return make_input_error("volume {} uses a journal pool, but the array has none", volume_id);
    }
  }
  return {};
}

StatusOr<VolumeState> decode_volume(const wire::VolumeConfig& config, Reservation reservation) {
  ASSIGN_OR_RETURN(RecoveryRecord record, decode_recovery_record(reservation.value));
  if (record.has_home_map && config.metadata_extents().empty()) {
    return make_input_error("volume {} has a home map, but no metadata_extents", config.id());
  }
  if (record.conversion_cursor != 0 && !is_converting(config)) {
    return make_input_error("volume {} has a conversion_cursor, but no conversion", config.id());
  }
  return VolumeState{
      .config = &config, .reservation = std::move(reservation), .record = std::move(record)};
}

Status decode_partitions(const ReservationTable& table, ArrayState& state) {
  for (const wire::PartitionConfig& config : state.config->store().partitions()) {
    if (const Reservation* reservation = find_reservation(table, config.id())) {
      if (reservation->extents != list_partition_extents(config)) {
        return make_input_error("the reservation of partition {} differs from the configuration",
                                config.id());
      }
      state.partitions[config.id()] = {.config = &config, .reservation = *reservation};
    }
  }
  for (const auto& [volume_id, volume] : state.volumes) {
    if (!has_family(*volume.config)) {
      continue;
    }
    const auto entry = state.partitions.find(get_partition_id(*state.config, *volume.config));
    if (entry == state.partitions.end()) {
      return make_input_error("the partition of volume {} has no reservation", volume_id);
    }
    PartitionState& partition = entry->second;
    partition.volume_ids.push_back(volume_id);
    partition.is_serving |=
        !volume.is_held_by(0) && partition.is_held_by(volume.reservation.holder_boot_id);
  }
  return {};
}

ReservationTable apply_transaction(const ArrayState& state,
                                   const ReservationTransaction& transaction) {
  ReservationTable table{.generation = state.generation + 1,
                         .drive_bytes = state.drive_bytes,
                         .reservations = transaction.updates,
                         .records = *state.records};
  table.records.apply_changes(transaction.record_changes);
  table.reservations.try_emplace(system_volume_id, *state.system_volume);
  for (const Slot slot : all_slots) {
    table.reservations.try_emplace(get_pool_half_id(slot), state.pool_halves[to_index(slot)]);
  }
  for (const auto& [volume_id, volume] : state.volumes) {
    table.reservations.try_emplace(volume_id, volume.reservation);
  }
  for (const auto& [partition_id, partition] : state.partitions) {
    table.reservations.try_emplace(partition_id, partition.reservation);
  }
  for (const VolumeId volume_id : transaction.removals) {
    table.reservations.erase(volume_id);
  }
  return table;
}

// This firmware would decode such a state, but firmware whose highest level is the stored one not.
Status check_stored_formats(const ArrayState& state) {
  const uint32_t level = state.config->format_level();
  if (state.config->has_journal_pool() && !has_feature(level, Feature::journal_pool)) {
    return make_input_error("format level {} has no journal pool", level);
  }
  for (const auto& [volume_id, volume] : state.volumes) {
    if (volume.record.get_format_level() > level) {
      return make_input_error("format level {} cannot store the recovery record of volume {}",
                              level, volume_id);
    }
  }
  return {};
}

// A conversion adds a volume to a partition without moving either (rule S1).
Status check_new_members(const ArrayState& before, const ArrayState& after) {
  for (const auto& [partition_id, partition] : after.partitions) {
    for (const VolumeId volume_id : partition.volume_ids) {
      const auto previous = before.volumes.find(volume_id);
      if (previous != before.volumes.end() && !has_family(*previous->second.config) &&
          !after.volumes.at(volume_id).is_held_by(partition.reservation.holder_boot_id)) {
        return make_input_error("volume {} and partition {} have different holders", volume_id,
                                partition_id);
      }
    }
  }
  return {};
}

}  // namespace

StatusOr<ArrayState> decode_array_state(const ReservationTable& table, VersionRange readable_levels,
                                        const ArrayState& previous, SecretSealer& sealer) {
  const Reservation* system_volume = find_reservation(table, system_volume_id);
  if (system_volume == nullptr) {
    return make_error(StatusCode::kFailedPrecondition, "the drives hold no array");
  }
  ArrayState state{.generation = table.generation,
                   .drive_bytes = table.drive_bytes,
                   .system_volume = previous.system_volume,
                   .config = previous.config,
                   .records = std::make_shared<RecordSet>(table.records),
                   .snapshot_versions = update_snapshot_versions(previous.snapshot_versions,
                                                                 *previous.records, table.records)};
  if (state.config == nullptr || *system_volume != *previous.system_volume) {
    state.system_volume = std::make_shared<Reservation>(*system_volume);
    ASSIGN_OR_RETURN(state.config, decode_config(table, readable_levels, sealer));
  } else if (readable_levels.contains(state.config->format_level())) {
    ASSIGN_OR_RETURN(state.config, update_host_reservations(previous, table.records));
  }
  if (!readable_levels.contains(state.config->format_level())) {
    return state;
  }
  for (const wire::VolumeConfig* config : list_stored_volumes(*state.config)) {
    if (const Reservation* reservation = find_reservation(table, config->id())) {
      ASSIGN_OR_RETURN(VolumeState volume, decode_volume(*config, *reservation));
      state.holder_change_count += volume.reservation.epoch - first_epoch;
      state.volumes[config->id()] = std::move(volume);
    }
  }
  RETURN_IF_ERROR(decode_pool_halves(table, state));
  RETURN_IF_ERROR(decode_partitions(table, state));
  return state;
}

Status check_transaction_result(const ArrayState& state, const ReservationTransaction& transaction,
                                SecretSealer sealer) {
  RETURN_IF_ERROR(check_record_changes(transaction.record_changes));
  const StatusOr<ArrayState> result =
      decode_array_state(apply_transaction(state, transaction), format_levels, state, sealer);
  Status status = result.ok() ? check_stored_formats(*result) : result.status();
  status = status.ok() ? check_new_members(state, *result) : status;
  return status.ok() ? status
                     : make_input_error("no controller could boot after this change: {}",
                                        get_message(status));
}

std::optional<VolumeId> find_volume_without_partition(const ArrayState& state, BootId boot_id) {
  for (const auto& [partition_id, partition] : state.partitions) {
    for (const VolumeId volume_id : partition.volume_ids) {
      if (!partition.is_held_by(boot_id) && state.volumes.at(volume_id).is_held_by(boot_id)) {
        return volume_id;
      }
    }
  }
  return std::nullopt;
}

Slot get_target_slot(const wire::ArrayConfig& config, const wire::VolumeConfig& volume) {
  return get_target_slot(config, to_slot(volume.preferred_slot()));
}

Slot get_target_slot(const wire::ArrayConfig& config, Slot preferred_slot) {
  if (config.upgrade().has_evacuated_slot()) {
    return get_partner(to_slot(config.upgrade().evacuated_slot()));
  }
  return get_slot_config(config, preferred_slot).drained() ? get_partner(preferred_slot)
                                                           : preferred_slot;
}

}  // namespace dyad
