#include "controller/failover/array_state.h"
#include "common/config/secret_sealer.h"

namespace dyad {

StatusOr<ArrayState> decode_array_state(ReservationTable table, VersionRange readable_levels,
                                        const ArrayState& previous, SecretSealer& sealer) {
  auto system_volume = table.reservations.extract(system_volume_id);
  if (!system_volume) {
    return make_error(StatusCode::kFailedPrecondition, "the drives hold no array");
  }
  ArrayState state{.generation = table.generation,
                   .drive_bytes = table.drive_bytes,
                   .system_volume = std::move(system_volume.mapped()),
                   .config = previous.config};
  if (state.config == nullptr || state.system_volume.value != previous.system_volume.value) {
    auto config = std::make_shared<wire::ArrayConfig>();
    if (!config->ParseFromString(state.system_volume.value)) {
      return make_input_error("the system volume is corrupt");
    }
    RETURN_IF_ERROR(validate_array_config(*config, table.drive_bytes));
    RETURN_IF_ERROR(sealer.open_secrets(*config));
    state.config = std::move(config);
  }
  if (!readable_levels.contains(state.config->format_level())) {
    return state;
  }
  for (const wire::VolumeConfig& config : state.config->volumes()) {
    if (auto reservation = table.reservations.extract(config.id())) {
      ASSIGN_OR_RETURN(RecoveryRecord record, decode_recovery_record(reservation.mapped().value));
      if (record.has_home_map && config.metadata_extents().empty()) {
        return make_input_error("volume {} has a home map, but no metadata_extents", config.id());
      }
      state.holder_change_count += reservation.mapped().epoch - first_epoch;
      state.volumes[config.id()] = {.config = &config,
                                    .reservation = std::move(reservation.mapped()),
                                    .record = std::move(record)};
    }
  }
  return state;
}

Slot get_target_slot(const wire::ArrayConfig& config, const wire::VolumeConfig& volume) {
  const Slot preferred_slot = to_slot(volume.preferred_slot());
  if (config.upgrade().has_evacuated_slot()) {
    return get_partner(to_slot(config.upgrade().evacuated_slot()));
  }
  return get_slot_config(config, preferred_slot).drained() ? get_partner(preferred_slot)
                                                           : preferred_slot;
}

}  // namespace dyad
