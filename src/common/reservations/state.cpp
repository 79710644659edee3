#include "common/reservations/state.h"

#include <algorithm>

namespace dyad {
namespace {

constexpr uint8_t stored_version = 1;
// It has one StoredUnitReservation, and no registration. Release 1.3.0 cannot read it.
constexpr uint8_t unit_stored_version = 2;

// `registration_count` entries of StoredRegistration follow it.
struct StoredHeader {
  uint8_t version;
  uint8_t registration_count;
  ReservationType type;
  ReservationAction last_action;
  HostId last_host_id;
  uint64_t last_port_id;
  uint32_t generation;
  uint32_t reset_count;

  bool operator==(const StoredHeader&) const = default;
};

struct StoredRegistration {
  uint64_t key;
  uint64_t port_id;
  HostId host_id;
  uint8_t is_holder;
  HostProtocol protocol;
  uint16_t unused;
  std::array<uint8_t, 16> host_identifier;
};
static_assert(sizeof(StoredHeader) + max_registration_count * sizeof(StoredRegistration) <=
              max_encoded_reservations_bytes);

struct StoredUnitReservation {
  BootId boot_id;
  AssociationId association_id;
  HostId host_id;
  uint32_t unused;
};

Status add_unit_reservation(HostReservations& state, Bytes encoded) {
  const auto stored = take_struct<StoredUnitReservation>(encoded);
  if (!stored || !state.registrations.empty()) {
    return make_input_error("a unit reservation is truncated, or has registration_count={}",
                            state.registrations.size());
  }
  state.unit_reservation = {stored->host_id, stored->boot_id, stored->association_id};
  return {};
}

Status add_registration(HostReservations& state, const StoredRegistration& stored) {
  const InitiatorId initiator{.host_id = stored.host_id, .port_id = stored.port_id};
  if (stored.key == 0 || stored.protocol > HostProtocol::iscsi ||
      state.find_registration(initiator) != nullptr) {
    return make_input_error("the registration of host_id={} port_id={:#x} is invalid or repeated",
                            stored.host_id, stored.port_id);
  }
  state.registrations.push_back({.initiator = initiator,
                                 .key = stored.key,
                                 .is_holder = stored.is_holder != 0,
                                 .protocol = stored.protocol,
                                 .host_identifier = stored.host_identifier});
  return {};
}

Status check_holder_count(const HostReservations& state) {
  const auto holder_count = std::ranges::count_if(state.registrations, &Registration::is_holder);
  const size_t max_count = is_held_by_all_registrants(state.type) ? state.registrations.size() : 1;
  const size_t expected_count =
      state.type == ReservationType::none ? 0 : std::max<size_t>(max_count, 1);
  if (std::cmp_not_equal(holder_count, expected_count)) {
    return make_input_error("a host reservation with type={} has {} holders, expected {}",
                            static_cast<int>(state.type), holder_count, expected_count);
  }
  return {};
}

}  // namespace

const Registration* HostReservations::find_registration(const InitiatorId& initiator) const {
  const auto found = std::ranges::find(registrations, initiator, &Registration::initiator);
  return found != registrations.end() ? &*found : nullptr;
}

const Registration* HostReservations::find_holder() const {
  const auto found = std::ranges::find_if(registrations, &Registration::is_holder);
  return found != registrations.end() ? &*found : nullptr;
}

bool HostReservations::allows_read(const InitiatorId& initiator) const {
  const bool excludes_readers = type == ReservationType::exclusive_access ||
                                type == ReservationType::exclusive_access_registrants_only ||
                                type == ReservationType::exclusive_access_all_registrants;
  return (!excludes_readers && !unit_reservation) || allows_write(initiator);
}

bool HostReservations::allows_write(const InitiatorId& initiator) const {
  if (type == ReservationType::none) {
    return !unit_reservation || unit_reservation->host_id == initiator.host_id;
  }
  const Registration* registration = find_registration(initiator);
  return registration != nullptr && (registration->is_holder || admits_registrants(type));
}

std::string encode_host_reservations(const HostReservations& state) {
  if (state == HostReservations()) {
    return {};
  }
  const StoredHeader header{
      .version = state.unit_reservation ? unit_stored_version : stored_version,
      .registration_count = static_cast<uint8_t>(state.registrations.size()),
      .type = state.type,
      .last_action = state.last_action,
      .last_host_id = state.last_initiator.host_id,
      .last_port_id = state.last_initiator.port_id,
      .generation = state.generation,
      .reset_count = state.reset_count};
  std::string encoded(view_text(view_struct(header)));
  for (const Registration& registration : state.registrations) {
    const StoredRegistration stored{.key = registration.key,
                                    .port_id = registration.initiator.port_id,
                                    .host_id = registration.initiator.host_id,
                                    .is_holder = static_cast<uint8_t>(registration.is_holder),
                                    .protocol = registration.protocol,
                                    .host_identifier = registration.host_identifier};
    encoded.append(view_text(view_struct(stored)));
  }
  if (const auto& unit = state.unit_reservation) {
    encoded.append(
        view_text(view_struct(StoredUnitReservation{.boot_id = unit->boot_id,
                                                    .association_id = unit->association_id,
                                                    .host_id = unit->host_id})));
  }
  return encoded;
}

StatusOr<HostReservations> decode_host_reservations(Bytes encoded) {
  const auto header = encoded.empty() ? StoredHeader{} : take_struct<StoredHeader>(encoded);
  if (header == StoredHeader{}) {
    return HostReservations();
  }
  if (!header || encoded.size() < header->registration_count * sizeof(StoredRegistration)) {
    return make_input_error("the host reservations are truncated");
  }
  if ((header->version != stored_version && header->version != unit_stored_version) ||
      header->registration_count > max_registration_count || header->type > ReservationType::max ||
      header->last_action > ReservationAction::max_stored) {
    return make_input_error(
        "unsupported host reservations: version={} registration_count={} type={} last_action={}",
        header->version, header->registration_count, static_cast<int>(header->type),
        static_cast<int>(header->last_action));
  }
  HostReservations state{
      .type = header->type,
      .generation = header->generation,
      .reset_count = header->reset_count,
      .last_action = header->last_action,
      .last_initiator = {.host_id = header->last_host_id, .port_id = header->last_port_id}};
  state.registrations.reserve(header->registration_count);
  while (state.registrations.size() < header->registration_count) {
    RETURN_IF_ERROR(add_registration(state, *take_struct<StoredRegistration>(encoded)));
  }
  RETURN_IF_ERROR(check_holder_count(state));
  RETURN_IF_ERROR(header->version == unit_stored_version ? add_unit_reservation(state, encoded)
                                                         : Status());
  return state;
}

}  // namespace dyad
