// The rules of persistent reservations, as pure functions. SPC-4 and NVMe agree on them.
#pragma once

#include <optional>

#include "common/reservations/state.h"

namespace dyad {

// It is also the payload of a forwarded request. ReservationAction explains the keys.
struct ReservationCommand {
  ReservationAction action = ReservationAction::check_read;
  ReservationType type = ReservationType::none;  // For reserve, release and preempt.
  HostProtocol protocol = HostProtocol::nvme;
  std::array<uint8_t, 5> unused{};
  uint64_t key = 0;
  uint64_t argument_key = 0;
  std::array<uint8_t, 16> host_identifier{};
};
static_assert(WireStruct<ReservationCommand>);

enum class ReservationOutcome : uint8_t {
  ok,
  conflict,
  // An unknown action, no valid type where one is needed, or a preempt of key 0 under a reservation
  // that is not an all-registrants one.
  invalid_parameter,
  wrong_release_type,
  too_many_registrations,
};

// Leaves `state` unchanged unless the outcome is `ok`. Any bytes are safe as `command`.
ReservationOutcome apply_reservation_command(HostReservations& state, const InitiatorId& initiator,
                                             const ReservationCommand& command);

// Removes the reservation and all registrations, on behalf of an administrator.
void clear_host_reservations(HostReservations& state);

// Unregisters the host's initiators of `protocol`, on behalf of an administrator.
void remove_host_registrations(HostReservations& state, HostId host_id, HostProtocol protocol);

// The values are NVMe's log page types.
enum class ReservationEvent : uint8_t {
  registration_preempted = 1,
  reservation_released = 2,
  reservation_preempted = 3,
};

// Returns what `initiator` must be told about the change from `before` to `after`. A change
// completes only once the front ends of both controllers have it in their catalogs.
std::optional<ReservationEvent> find_reservation_event(const HostReservations& before,
                                                       const HostReservations& after,
                                                       const InitiatorId& initiator);

}  // namespace dyad
