// NVMe's encoding of host reservations.
#pragma once

#include "common/reservations/commands.h"
#include "controller/frontend/nvme/association.h"
#include "controller/frontend/nvme/reply.h"

namespace dyad::nvme {

// A registration belongs to a Host Identifier, on all its paths.
InitiatorId get_initiator_id(const Association& association);

constexpr bool is_reservation_opcode(IoOpcode opcode) {
  return opcode >= IoOpcode::reservation_register;
}

// Checks the fields and the transfer length of any of the four reservation commands.
CommandStatus check_reservation_command(const Command& command);

// Translates a checked Register, Acquire or Release command. Returns nullopt for a new key of 0.
std::optional<ReservationCommand> parse_reservation_command(const Command& command, Bytes data);

Reply build_reservation_report(const HostReservations& state, MutableBytes buffer);

}  // namespace dyad::nvme
