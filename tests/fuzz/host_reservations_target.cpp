// Any sequence of commands keeps the invariants of a volume's host reservations, and so does any
// stored state that the decoder accepts.
#include "common/base/check.h"
#include "common/reservations/commands.h"
#include "fuzz/targets.h"

namespace dyad::fuzz {
namespace {

void apply_random_command(Input& input, HostReservations& state) {
  const InitiatorId initiator{.host_id = 1 + input.take_index(3), .port_id = input.take_index(2)};
  const Registration* registration = state.find_registration(initiator);
  const ReservationCommand command = input.mutate_struct(
      ReservationCommand{.action = static_cast<ReservationAction>(
                             input.take_index(static_cast<size_t>(ReservationAction::max) + 1)),
                         .type = static_cast<ReservationType>(input.take_index(8)),
                         .key = registration != nullptr ? registration->key : 0,
                         .argument_key = input.take_index(4)});
  const HostReservations before = state;
  if (apply_reservation_command(state, initiator, command) != ReservationOutcome::ok) {
    CHECK(state == before);
  }
  CHECK(decode_host_reservations(view_bytes(encode_host_reservations(state))).value() == state);
  CHECK(!find_reservation_event(before, state, initiator));
  const bool is_unit_available = !state.unit_reservation || state.unit_reservation->host_id == 4;
  CHECK(!state.unit_reservation || state.registrations.empty());
  CHECK(state.allows_write({.host_id = 4}) ==
            (state.type == ReservationType::none && is_unit_available) ||
        state.find_registration({.host_id = 4}) != nullptr);
}

}  // namespace

bool fuzz_host_reservations(Input& input) {
  HostReservations state;
  while (!input.is_exhausted()) {
    for (uint32_t count = input.take_index(64); count > 0; --count) {
      apply_random_command(input, state);
    }
    const std::string encoded = input.mutate_message(encode_host_reservations(state));
    const auto decoded = decode_host_reservations(view_bytes(encoded));
    if (!decoded.ok()) {
      return false;
    }
    state = *decoded;
  }
  return true;
}

}  // namespace dyad::fuzz
