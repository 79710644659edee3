#include "controller/failover/array_state.h"

#include <algorithm>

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
  // Only the enclosure erases the records in a rollback, so the predicted result still has them.
  if (!has_feature(previous.config->format_level(), Feature::store) ||
      records.has_same_table(*previous.records, RecordTable::host_reservations)) {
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
  return {};
}

StatusOr<RecoveryRecord> decode_volume_record(const wire::ArrayConfig& array,
                                              const wire::VolumeConfig& config,
                                              const Reservation& reservation) {
  ASSIGN_OR_RETURN(RecoveryRecord record, decode_recovery_record(reservation.value));
  if (record.has_home_map && config.metadata_extents().empty()) {
    return make_input_error("volume {} has a home map, but no metadata_extents", config.id());
  }
  if (record.conversion_cursor != 0 && !is_converting(config)) {
    return make_input_error("volume {} has a conversion_cursor, but no conversion", config.id());
  }
  if (record.uses_journal_pool && array.journal_pool().extents().empty()) {
    return make_input_error("volume {} uses a journal pool, but the array has none", config.id());
  }
  return record;
}

Status check_partition_extents(const wire::PartitionConfig& config,
                               const Reservation& reservation) {
  return reservation.extents == list_partition_extents(config)
             ? Status()
             : make_input_error("the reservation of partition {} differs from the configuration",
                                config.id());
}

Status decode_partitions(const ReservationTable& table, ArrayState& state) {
  for (const wire::PartitionConfig& config : state.config->store().partitions()) {
    if (const Reservation* reservation = find_reservation(table, config.id())) {
      RETURN_IF_ERROR(check_partition_extents(config, *reservation));
      state.partitions[config.id()] = {.config = &config, .reservation = *reservation};
    }
  }
  for (const auto& [volume_id, volume] : state.volumes) {
    if (volume.family == nullptr) {
      continue;
    }
    const auto entry = state.partitions.find(volume.family->partition_id());
    if (entry == state.partitions.end()) {
      return make_input_error("the partition of volume {} has no reservation", volume_id);
    }
    entry->second.volume_ids.push_back(volume_id);
  }
  return {};
}

// Sets holder_change_count and each partition's is_serving.
void summarize_holders(ArrayState& state) {
  state.holder_change_count = 0;
  for (const auto& [volume_id, volume] : state.volumes) {
    state.holder_change_count += volume.reservation.epoch - first_epoch;
  }
  for (auto& [partition_id, partition] : state.partitions) {
    const BootId holder = partition.reservation.holder_boot_id;
    partition.is_serving =
        holder != 0 && std::ranges::any_of(partition.volume_ids, [&](VolumeId id) {
          return state.volumes.at(id).is_held_by(holder);
        });
  }
}

// Each key of `states` has a reservation.
template <typename States>
void copy_markers(const ReservationTable& table, States& states) {
  auto entry = table.reservations.lower_bound(states.empty() ? 0 : states.begin()->first);
  for (auto& [id, state] : states) {
    while (entry->first != id) {
      ++entry;
    }
    state.reservation.marker = entry->second.marker;
  }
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

// This firmware would decode such a record, but firmware whose highest level is the stored one not.
Status check_record_level(VolumeId volume_id, const RecoveryRecord& record, uint32_t level) {
  return record.get_format_level() <= level
             ? Status()
             : make_input_error("format level {} cannot store the recovery record of volume {}",
                                level, volume_id);
}

Status check_ownership_change(const ArrayState& state, const ReservationTransaction& transaction) {
  for (const auto& [id, reservation] : transaction.updates) {
    if (is_partition(id)) {
      RETURN_IF_ERROR(check_partition_extents(*state.partitions.at(id).config, reservation));
      continue;
    }
    ASSIGN_OR_RETURN(
        const RecoveryRecord record,
        decode_volume_record(*state.config, *state.volumes.at(id).config, reservation));
    RETURN_IF_ERROR(check_record_level(id, record, state.config->format_level()));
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

StatusOr<std::optional<ArrayState>> decode_transaction_result(
    const ArrayState& state, const ReservationTransaction& transaction, SecretSealer& sealer) {
  if (transaction.removals.empty() &&
      is_ownership_change(state, transaction.updates, transaction.record_changes)) {
    RETURN_IF_ERROR(check_ownership_change(state, transaction));
    return std::nullopt;
  }
  ASSIGN_OR_RETURN(ArrayState result, decode_array_state(apply_transaction(state, transaction),
                                                         format_levels, state, sealer));
  const uint32_t level = result.config->format_level();
  if (result.config->has_journal_pool() && !has_feature(level, Feature::journal_pool)) {
    return make_input_error("format level {} has no journal pool", level);
  }
  for (const auto& [volume_id, volume] : result.volumes) {
    RETURN_IF_ERROR(check_record_level(volume_id, volume.record, level));
  }
  RETURN_IF_ERROR(check_new_members(state, result));
  return result;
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
      ASSIGN_OR_RETURN(RecoveryRecord record,
                       decode_volume_record(*state.config, *config, *reservation));
      state.volumes.emplace_hint(
          state.volumes.end(), config->id(),
          VolumeState{.config = config,
                      .reservation = *reservation,
                      .record = std::move(record),
                      .family = has_family(*config)
                                    ? find_family(state.config->store(), config->family_id())
                                    : nullptr});
    }
  }
  RETURN_IF_ERROR(decode_pool_halves(table, state));
  RETURN_IF_ERROR(decode_partitions(table, state));
  summarize_holders(state);
  return state;
}

bool is_ownership_change(const ArrayState& state, const std::map<VolumeId, Reservation>& updates,
                         const RecordChanges& record_changes) {
  const std::string reservations_prefix = qualify_key(RecordTable::host_reservations, "");
  const auto change = record_changes.lower_bound(reservations_prefix);
  return state.config != nullptr &&
         (change == record_changes.end() || !change->first.starts_with(reservations_prefix)) &&
         std::ranges::all_of(updates, [&](const auto& update) {
           return state.volumes.contains(update.first) || state.partitions.contains(update.first);
         });
}

Status apply_ownership_change(const ReservationTable& table, std::span<const VolumeId> updated_ids,
                              ArrayState& state) {
  for (const VolumeId id : updated_ids) {
    const Reservation& reservation = table.reservations.at(id);
    if (is_partition(id)) {
      RETURN_IF_ERROR(check_partition_extents(*state.partitions.at(id).config, reservation));
      state.partitions.at(id).reservation = reservation;
      continue;
    }
    VolumeState& volume = state.volumes.at(id);
    ASSIGN_OR_RETURN(volume.record,
                     decode_volume_record(*state.config, *volume.config, reservation));
    volume.reservation = reservation;
  }
  RETURN_IF_ERROR(state.config->has_journal_pool() ? decode_pool_halves(table, state) : Status());
  copy_markers(table, state.volumes);
  copy_markers(table, state.partitions);
  summarize_holders(state);
  state.generation = table.generation;
  state.snapshot_versions =
      update_snapshot_versions(state.snapshot_versions, *state.records, table.records);
  state.records = std::make_shared<RecordSet>(table.records);
  return {};
}

StatusOr<std::optional<ArrayState>> check_transaction_result(
    const ArrayState& state, const ReservationTransaction& transaction, SecretSealer& sealer) {
  RETURN_IF_ERROR(check_record_changes(transaction.record_changes));
  StatusOr<std::optional<ArrayState>> result =
      decode_transaction_result(state, transaction, sealer);
  if (!result.ok()) {
    return make_input_error("no controller could boot after this change: {}",
                            get_message(result.status()));
  }
  return result;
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
