// Converts reservations and store positions to and from their Protocol Buffers form.
#pragma once

#include "common/base/status.h"
#include "common/format/reservation.h"
#include "common/protocol/enclosure.pb.h"
#include "common/protocol/store_summary.h"

namespace dyad::enclosure {

using ReservationEntries = google::protobuf::RepeatedPtrField<wire::ReservationEntry>;

void encode_reservation(VolumeId volume_id, const Reservation& reservation,
                        wire::ReservationEntry& entry);
void encode_reservations(const std::map<VolumeId, Reservation>& reservations,
                         ReservationEntries& entries);

// These move the values out of their argument.
StatusOr<Reservation> decode_reservation(wire::ReservationEntry& entry);
StatusOr<std::map<VolumeId, Reservation>> decode_reservations(ReservationEntries& entries);

using RecordEntries = google::protobuf::RepeatedPtrField<wire::RecordEntry>;

void encode_record_entry(std::string_view key, std::optional<std::string_view> value,
                         wire::RecordEntry& entry);
void encode_record_changes(const RecordChanges& changes, RecordEntries& entries);
// It moves the values out of its argument, and checks their limits.
StatusOr<RecordChanges> decode_record_changes(RecordEntries& entries);

void encode_position(const StorePosition& position, wire::StorePosition& message);
StorePosition decode_position(const wire::StorePosition& message);

}  // namespace dyad::enclosure
