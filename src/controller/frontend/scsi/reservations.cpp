#include "controller/frontend/scsi/reservations.h"

#include <algorithm>

#include "controller/frontend/scsi/reports.h"

namespace dyad::scsi {
namespace {

// By ReservationType. The scope, in the high four bits, is always 0: the logical unit.
constexpr std::array<uint8_t, 7> type_codes{0, 1, 3, 5, 6, 7, 8};

// By service action. PREEMPT has the stronger guarantee of PREEMPT AND ABORT.
constexpr std::array actions{ReservationAction::register_key,
                             ReservationAction::reserve,
                             ReservationAction::release,
                             ReservationAction::clear,
                             ReservationAction::preempt,
                             ReservationAction::preempt,
                             ReservationAction::register_ignoring_key};

enum class ReportType : uint8_t { keys, reservation, capabilities, full_status };

uint8_t get_type_code(ReservationType type) { return type_codes[static_cast<size_t>(type)]; }

void add_transport_id(const Registration& registration, const Catalog& catalog,
                      ParameterData& data) {
  const size_t offset = data.size();
  const auto host =
      std::ranges::find(catalog.hosts, registration.initiator.host_id, &CatalogHost::id);
  if (registration.protocol != HostProtocol::iscsi || host == catalog.hosts.end()) {
    data.add_field<1>(0x0F);  // No specific protocol.
    data.add_zeros(23);
    return;
  }
  data.add_field<4>(0x4500'0000);  // An iSCSI initiator port.
  add_scsi_name(data, fmt::format("{},i,0x{:012x}", host->iqn, get_isid(registration.initiator)));
  data.set_length_field<2>(offset + 2, offset + 4);
}

// Appends what follows the key in a full status descriptor.
void add_status(const Registration& registration, ReservationType type, const Catalog& catalog,
                ParameterData& data) {
  const bool is_iscsi = registration.protocol == HostProtocol::iscsi;
  data.add_zeros(4);
  data.add_field<1>(registration.is_holder ? 1 : 0);
  data.add_field<1>(get_type_code(registration.is_holder ? type : ReservationType::none));
  data.add_zeros(4);
  data.add_field<2>(is_iscsi ? get_relative_port_id(registration.initiator) : 0);
  const size_t length_offset = data.size();
  data.add_zeros(4);
  add_transport_id(registration, catalog, data);
  data.set_length_field<4>(length_offset, length_offset + 4);
}

void add_capabilities(ParameterData& data) {
  data.add_field<2>(8);
  data.add_field<1>(0x01);  // PTPL_C.
  // TMV; TEST UNIT READY is always allowed, and MODE SENSE under Write Exclusive; PTPL_A.
  data.add_field<1>(0xB1);
  data.add_field<2>(0xEA01);  // All six types.
  data.add_zeros(2);
}

}  // namespace

Outcome decode_reserve_out(const Cdb& cdb, Bytes parameters, ReservationCommand& command) {
  constexpr uint32_t specify_initiator_ports = 0x08;
  constexpr uint32_t all_target_ports = 0x04;
  command = {.action = actions[cdb[1] & 0x1F],
             .protocol = HostProtocol::iscsi,
             .key = load_field<8>(parameters, 0),
             .argument_key = load_field<8>(parameters, 8)};
  const bool is_registration = command.action <= ReservationAction::register_ignoring_key;
  const uint32_t unsupported_flags =
      specify_initiator_ports | (is_registration ? all_target_ports : 0);
  if ((load_field<1>(parameters, 20) & unsupported_flags) != 0) {
    return outcomes::invalid_field_in_parameter_list;
  }
  if (is_registration || command.action == ReservationAction::clear) {
    return outcomes::good;
  }
  const auto code = std::ranges::find(type_codes, cdb[2]);
  if (code == type_codes.end() || (*code == 0 && command.action == ReservationAction::reserve)) {
    return outcomes::invalid_field_in_cdb;
  }
  command.type = static_cast<ReservationType>(code - type_codes.begin());
  return outcomes::good;
}

std::optional<ReservationCommand> decode_unit_command(const Command& command, BootId boot_id,
                                                      AssociationId association_id) {
  if ((command.cdb[1] & 0x1F) != 0) {
    return std::nullopt;
  }
  return ReservationCommand{.action = command.type == CommandType::reserve_unit
                                          ? ReservationAction::reserve_unit
                                          : ReservationAction::release_unit,
                            .protocol = HostProtocol::iscsi,
                            .key = boot_id,
                            .argument_key = association_id};
}

void report_reservations(const Cdb& cdb, const HostReservations& state, const Catalog& catalog,
                         ParameterData& data) {
  const auto report_type = static_cast<ReportType>(cdb[1] & 0x1F);
  if (report_type == ReportType::capabilities) {
    add_capabilities(data);
    return;
  }
  data.add_field<4>(state.generation);
  data.add_zeros(4);
  if (report_type != ReportType::reservation) {
    for (const Registration& registration : state.registrations) {
      data.add_field<8>(registration.key);
      if (report_type == ReportType::full_status) {
        add_status(registration, state.type, catalog, data);
      }
    }
  } else if (const Registration* holder = state.find_holder()) {
    data.add_field<8>(is_held_by_all_registrants(state.type) ? 0 : holder->key);
    data.add_zeros(5);
    data.add_field<1>(get_type_code(state.type));
    data.add_zeros(2);
  }
  data.set_length_field<4>(4, 8);
}

}  // namespace dyad::scsi
