// The persistent reservations that hosts hold on one volume, for NVMe and SCSI alike. They are
// unrelated to the enclosure's reservations, with which controllers fence each other.
//
// Invariants:
// - An initiator has at most one registration, and its key is not 0.
// - `type` is `none` exactly when no registration is a holder. Under an all-registrants type every
//   registration is a holder, and under any other type exactly one.
// - A unit reservation and a registration exclude each other.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/ids.h"
#include "common/base/status.h"

namespace dyad {

constexpr size_t max_registration_count = 128;
constexpr uint32_t max_encoded_reservations_bytes = 6 * kib;

enum class HostProtocol : uint8_t { nvme, iscsi };

// What a registration belongs to. It stays the same when the host reconnects.
struct InitiatorId {
  HostId host_id = 0;
  // Chosen by the front end, from the NVMe Host Identifier or the SCSI I_T nexus.
  uint64_t port_id = 0;

  bool operator==(const InitiatorId&) const = default;
};

// The values are NVMe's.
enum class ReservationType : uint8_t {
  none = 0,
  write_exclusive = 1,
  exclusive_access = 2,
  write_exclusive_registrants_only = 3,
  exclusive_access_registrants_only = 4,
  write_exclusive_all_registrants = 5,
  exclusive_access_all_registrants = 6,
  max = exclusive_access_all_registrants,
};

constexpr bool admits_registrants(ReservationType type) {
  return type >= ReservationType::write_exclusive_registrants_only;
}
constexpr bool is_held_by_all_registrants(ReservationType type) {
  return type >= ReservationType::write_exclusive_all_registrants;
}

// `key` and `argument_key` are those of ReservationCommand. The values are stored.
enum class ReservationAction : uint8_t {
  // These four set the initiator's key to `argument_key`, or unregister it if that is 0.
  register_key = 0,           // `key` must be the current key, or 0 if there is none.
  register_ignoring_key = 1,  // Always allowed.
  register_new_key = 2,       // There must be no current key other than `argument_key`.
  replace_any_key = 3,        // There must be a current key.
  // These four require that the initiator is registered with `key`.
  reserve = 4,
  release = 5,
  clear = 6,
  // Removes the registrations with `argument_key`. It is always a preempt-and-abort: once it has
  // completed, no command that they sent before it takes effect.
  preempt = 7,
  // Waits for the volume's started writes, aborts all other commands, and increments reset_count.
  reset = 8,
  // These two change nothing. They fail with a conflict if a read or a write would.
  check_read = 9,
  check_write = 10,
  replace_key = 11,  // As register_key, but there must be a current key.
  max_stored = replace_key,
  // SCSI's RESERVE and RELEASE, at format level 4. They are stored as `reserve` and `release`.
  // `key`
  // and `argument_key` are the boot_id and the association_id of a UnitReservation.
  reserve_unit = 12,
  release_unit = 13,
  max = release_unit,
};

constexpr bool is_unit_action(ReservationAction action) {
  return action == ReservationAction::reserve_unit || action == ReservationAction::release_unit;
}

// SCSI's RESERVE. It admits every path of its host, so that it survives a controller's failure.
struct UnitReservation {
  HostId host_id = 0;
  // The session that sent the latest RESERVE. Its controller releases the unit when it ends.
  BootId boot_id = 0;
  AssociationId association_id = 0;

  bool operator==(const UnitReservation&) const = default;
};

struct Registration {
  InitiatorId initiator;
  uint64_t key = 0;
  bool is_holder = false;
  HostProtocol protocol = HostProtocol::nvme;
  std::array<uint8_t, 16> host_identifier{};  // NVMe's. It is only reported.

  bool operator==(const Registration&) const = default;
};

struct HostReservations {
  std::vector<Registration> registrations;  // Oldest first.
  ReservationType type = ReservationType::none;
  uint32_t generation = 0;  // SCSI's PRgeneration and NVMe's GEN.
  uint32_t reset_count = 0;
  // The latest change, from which front ends derive their notifications.
  ReservationAction last_action = ReservationAction::register_key;
  InitiatorId last_initiator;
  std::optional<UnitReservation> unit_reservation;

  bool operator==(const HostReservations&) const = default;

  bool is_reserved() const { return type != ReservationType::none || unit_reservation; }
  const Registration* find_registration(const InitiatorId& initiator) const;
  // Returns the first holder, or null.
  const Registration* find_holder() const;
  bool allows_read(const InitiatorId& initiator) const;
  bool allows_write(const InitiatorId& initiator) const;
};

// The initial state is encoded as no bytes.
std::string encode_host_reservations(const HostReservations& state);
// Checks the invariants, and ignores trailing bytes. Zeros alone are the initial state too.
StatusOr<HostReservations> decode_host_reservations(Bytes encoded);

}  // namespace dyad
