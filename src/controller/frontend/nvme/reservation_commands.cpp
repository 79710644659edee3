#include "controller/frontend/nvme/reservation_commands.h"

#include "common/nvme_wire/nvme_reservations.h"

namespace dyad::nvme {
namespace {

template <typename Action>
Action get_action(const Command& command) {
  return static_cast<Action>(command.cdw10 & 7);
}

ReservationType get_type(const Command& command) {
  return static_cast<ReservationType>(command.cdw10 >> 8 & 0xFF);
}

bool ignores_key(const Command& command) { return (command.cdw10 & ignore_existing_key) != 0; }

CommandStatus check_fields(const Command& command, bool are_valid, uint64_t data_bytes) {
  if (!are_valid) {
    return CommandStatus::invalid_field;
  }
  return command.sgl.length < data_bytes ? CommandStatus::invalid_sgl_length
                                         : CommandStatus::success;
}

std::optional<ReservationCommand> parse_register(const Command& command,
                                                 const ReservationKeys& keys) {
  const auto action = get_action<RegisterAction>(command);
  const uint64_t new_key = action == RegisterAction::unregister_key ? 0 : keys.nrkey_or_prkey;
  // Linux unregisters by a Replace with the new key 0.
  if (new_key == 0 && action == RegisterAction::register_key) {
    return std::nullopt;
  }
  ReservationCommand parsed{
      .action = ReservationAction::replace_key, .key = keys.crkey, .argument_key = new_key};
  if (action == RegisterAction::register_key) {
    parsed.action = ReservationAction::register_new_key;
  } else if (ignores_key(command)) {
    parsed.action = action == RegisterAction::replace_key ? ReservationAction::register_ignoring_key
                                                          : ReservationAction::replace_any_key;
  }
  return parsed;
}

}  // namespace

// The result is stored with each registration, so this function must never change.
InitiatorId get_initiator_id(const Association& association) {
  constexpr uint64_t odd_multiplier = 0x9E3779B97F4A7C15;
  const auto halves = std::bit_cast<std::array<uint64_t, 2>>(association.host_identifier);
  return {.host_id = association.host_id, .port_id = halves[0] * odd_multiplier + halves[1]};
}

CommandStatus check_reservation_command(const Command& command) {
  constexpr uint32_t reserved_cptpl = 1;
  switch (static_cast<IoOpcode>(command.opcode)) {
    case IoOpcode::reservation_register:
      return check_fields(command,
                          get_action<RegisterAction>(command) <= RegisterAction::replace_key &&
                              command.cdw10 >> 30 != reserved_cptpl,
                          sizeof(ReservationKeys));
    case IoOpcode::reservation_acquire:
      return check_fields(command,
                          get_action<AcquireAction>(command) <= AcquireAction::preempt_and_abort &&
                              !ignores_key(command),
                          sizeof(ReservationKeys));
    case IoOpcode::reservation_release:
      return check_fields(
          command,
          get_action<ReleaseAction>(command) <= ReleaseAction::clear && !ignores_key(command),
          sizeof(ReservationKeys::crkey));
    default:
      break;
  }
  if ((command.cdw11 & extended_data_structure) == 0) {
    return CommandStatus::host_identifier_inconsistent_format;
  }
  return command.sgl.length == (uint64_t{command.cdw10} + 1) * 4
             ? CommandStatus::success
             : CommandStatus::invalid_sgl_length;
}

std::optional<ReservationCommand> parse_reservation_command(const Command& command, Bytes data) {
  const ReservationKeys keys{.crkey = take_struct<uint64_t>(data).value_or(0),
                             .nrkey_or_prkey = take_struct<uint64_t>(data).value_or(0)};
  const auto opcode = static_cast<IoOpcode>(command.opcode);
  if (opcode == IoOpcode::reservation_register) {
    return parse_register(command, keys);
  }
  ReservationCommand parsed{
      .type = get_type(command), .key = keys.crkey, .argument_key = keys.nrkey_or_prkey};
  if (opcode == IoOpcode::reservation_acquire) {
    const bool is_preempt = get_action<AcquireAction>(command) != AcquireAction::acquire;
    parsed.action = is_preempt ? ReservationAction::preempt : ReservationAction::reserve;
  } else {
    const bool is_clear = get_action<ReleaseAction>(command) == ReleaseAction::clear;
    parsed.action = is_clear ? ReservationAction::clear : ReservationAction::release;
  }
  return parsed;
}

Reply build_reservation_report(const HostReservations& state, MutableBytes buffer) {
  static_assert(max_registration_count <= UINT8_MAX);
  const ReservationStatus header{.gen = state.generation,
                                 .rtype = static_cast<uint8_t>(state.type),
                                 .regctl = {static_cast<uint8_t>(state.registrations.size())},
                                 .ptpls = 1};
  std::string report(view_text(view_struct(header)));
  for (const Registration& registration : state.registrations) {
    const RegisteredController entry{.rcsts = static_cast<uint8_t>(registration.is_holder),
                                     .rkey = registration.key,
                                     .hostid = registration.host_identifier};
    report.append(view_text(view_struct(entry)));
  }
  return reply_with_data(view_bytes(report), buffer);
}

}  // namespace dyad::nvme
