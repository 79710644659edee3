#include "controller/failover/array_state.h"

#include "common/config/secret_sealer.h"
#include "common/config/stored_config.h"
#include "common/config/volume_edits.h"
#include "common/format/features.h"
#include "common/format/journal_pool_layout.h"

namespace dyad {
namespace {

Status decode_pool_halves(ReservationTable& table, ArrayState& state) {
  const std::vector<Extent> extents = list_extents(state.config->journal_pool().extents());
  for (const Slot slot : all_slots) {
    const Reservation& half = state.pool_halves[to_index(slot)] =
        std::move(table.reservations[get_pool_half_id(slot)]);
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
  return VolumeState{
      .config = &config, .reservation = std::move(reservation), .record = std::move(record)};
}

Status decode_partitions(ReservationTable& table, ArrayState& state) {
  for (const wire::PartitionConfig& config : state.config->store().partitions()) {
    if (auto reservation = table.reservations.extract(config.id())) {
      if (reservation.mapped().extents != list_partition_extents(config)) {
        return make_input_error("the reservation of partition {} differs from the configuration",
                                config.id());
      }
      state.partitions[config.id()] = {.config = &config,
                                       .reservation = std::move(reservation.mapped())};
    }
  }
  for (const auto& [volume_id, volume] : state.volumes) {
    if (!is_in_store(*volume.config)) {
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
                         .reservations = transaction.updates};
  table.reservations.try_emplace(system_volume_id, state.system_volume);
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

}  // namespace

StatusOr<ArrayState> decode_array_state(ReservationTable table, VersionRange readable_levels,
                                        const ArrayState& previous, SecretSealer& sealer) {
  auto system_volume = table.reservations.extract(system_volume_id);
  if (!system_volume) {
    return make_error(StatusCode::kFailedPrecondition, "the drives hold no array");
  }
  ArrayState state{.generation = table.generation,
                   .drive_bytes = table.drive_bytes,
                   .system_volume = std::move(system_volume.mapped()),
                   .config = previous.config,
                   .records = std::make_shared<RecordSet>(std::move(table.records))};
  if (state.config == nullptr || state.system_volume.value != previous.system_volume.value) {
    ASSIGN_OR_RETURN(wire::ArrayConfig config, decode_stored_config(state.system_volume.value));
    RETURN_IF_ERROR(validate_array_config(config, table.drive_bytes));
    RETURN_IF_ERROR(sealer.open_secrets(config));
    state.config = std::make_shared<wire::ArrayConfig>(std::move(config));
  }
  if (!readable_levels.contains(state.config->format_level())) {
    return state;
  }
  for (const wire::VolumeConfig* config : list_stored_volumes(*state.config)) {
    if (auto reservation = table.reservations.extract(config->id())) {
      ASSIGN_OR_RETURN(VolumeState volume, decode_volume(*config, std::move(reservation.mapped())));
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
  const StatusOr<ArrayState> result =
      decode_array_state(apply_transaction(state, transaction), format_levels, state, sealer);
  const Status status = result.ok() ? check_stored_formats(*result) : result.status();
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
