// The SCSI encoding of persistent reservations. common/reservations/commands.h has their rules.
#pragma once

#include "common/reservations/commands.h"
#include "controller/frontend/common/catalog.h"
#include "controller/frontend/scsi/command.h"

namespace dyad::scsi {

constexpr uint32_t reserve_out_parameter_bytes = 24;

// A registration belongs to an I_T nexus: the host, its 48-bit ISID and the target port.
constexpr uint64_t make_initiator_port_id(uint64_t isid, uint32_t relative_port_id) {
  return isid << 16 | relative_port_id;
}
constexpr uint64_t get_isid(const InitiatorId& initiator) { return initiator.port_id >> 16; }
constexpr uint32_t get_relative_port_id(const InitiatorId& initiator) {
  return initiator.port_id & 0xFFFF;
}

// PERSISTENT RESERVE OUT. `parameters` has reserve_out_parameter_bytes.
Outcome decode_reserve_out(const Cdb& cdb, Bytes parameters, ReservationCommand& command);

// RESERVE or RELEASE. Returns nullopt for a third party or an extent.
std::optional<ReservationCommand> decode_unit_command(const Command& command, BootId boot_id,
                                                      AssociationId association_id);

// PERSISTENT RESERVE IN.
void report_reservations(const Cdb& cdb, const HostReservations& state, const Catalog& catalog,
                         ParameterData& data);

}  // namespace dyad::scsi
