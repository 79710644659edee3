#include "common/protocol/enclosure_codec.h"

namespace dyad::enclosure {

void encode_reservation(VolumeId volume_id, const Reservation& reservation,
                        wire::ReservationEntry& entry) {
  entry.set_volume_id(volume_id);
  entry.set_epoch(reservation.epoch);
  entry.set_holder_slot(static_cast<uint32_t>(reservation.holder_slot));
  entry.set_holder_boot_id(reservation.holder_boot_id);
  for (const Extent& extent : reservation.extents) {
    auto& encoded_extent = *entry.add_extents();
    encoded_extent.set_offset_bytes(extent.offset_bytes);
    encoded_extent.set_length_bytes(extent.length_bytes);
  }
  entry.set_value(reservation.value);
  entry.set_marker(reservation.marker);
}

void encode_reservations(const std::map<VolumeId, Reservation>& reservations,
                         ReservationEntries& entries) {
  for (const auto& [volume_id, reservation] : reservations) {
    encode_reservation(volume_id, reservation, *entries.Add());
  }
}

StatusOr<Reservation> decode_reservation(wire::ReservationEntry& entry) {
  if (entry.holder_slot() >= all_slots.size()) {
    return make_input_error("volume {} has the invalid holder_slot={}", entry.volume_id(),
                            entry.holder_slot());
  }
  Reservation reservation{.epoch = entry.epoch(),
                          .holder_slot = to_slot(entry.holder_slot()),
                          .holder_boot_id = entry.holder_boot_id(),
                          .value = std::move(*entry.mutable_value()),
                          .marker = entry.marker()};
  for (const auto& extent : entry.extents()) {
    reservation.extents.push_back({extent.offset_bytes(), extent.length_bytes()});
  }
  return reservation;
}

StatusOr<std::map<VolumeId, Reservation>> decode_reservations(ReservationEntries& entries) {
  std::map<VolumeId, Reservation> reservations;
  for (wire::ReservationEntry& entry : entries) {
    ASSIGN_OR_RETURN(Reservation reservation, decode_reservation(entry));
    if (!reservations.emplace(entry.volume_id(), std::move(reservation)).second) {
      return make_input_error("volume {} is listed twice", entry.volume_id());
    }
  }
  return reservations;
}

void encode_record_entry(std::string_view key, std::optional<std::string_view> value,
                         wire::RecordEntry& entry) {
  entry.set_key(std::string(key));
  if (value) {
    entry.set_value(std::string(*value));
  }
}

void encode_record_changes(const RecordChanges& changes, RecordEntries& entries) {
  for (const auto& [key, value] : changes) {
    encode_record_entry(key, value, *entries.Add());
  }
}

StatusOr<RecordChanges> decode_record_changes(RecordEntries& entries) {
  RecordChanges changes;
  for (wire::RecordEntry& entry : entries) {
    changes.insert_or_assign(
        changes.end(), std::move(*entry.mutable_key()),
        entry.has_value() ? std::optional(std::move(*entry.mutable_value())) : std::nullopt);
  }
  RETURN_IF_ERROR(check_record_changes(changes));
  return changes;
}

void encode_position(const StorePosition& position, wire::StorePosition& message) {
  message.set_generation(position.generation);
  message.set_base_generation(position.base_generation);
  message.set_commit_count(position.commit_count);
  message.set_run_id(position.run_id);
}

StorePosition decode_position(const wire::StorePosition& message) {
  return {.generation = message.generation(),
          .base_generation = message.base_generation(),
          .commit_count = message.commit_count(),
          .run_id = message.run_id()};
}

}  // namespace dyad::enclosure
