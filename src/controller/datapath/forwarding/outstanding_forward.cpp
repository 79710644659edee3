#include "controller/datapath/forwarding/outstanding_forward.h"

#include "common/reservations/commands.h"
#include "controller/datapath/queue/request_list.h"

namespace dyad {
namespace {

// How long a request waits for the next session while its host could retry on another path.
constexpr Duration session_wait_timeout = 500ms;
// How long it waits while a retry would wait as well. Linux times out after 30 s.
constexpr Duration outcome_wait_timeout = 20s;

bool always_increments_generation(ReservationAction action) {
  return action != ReservationAction::reserve && action != ReservationAction::release &&
         action != ReservationAction::reset && !is_unit_action(action);
}

// Returns whether `request` caused the change from `before` to `after`: `ok` if so, `aborted` if
// not, and `busy` if several changes hide that. Each change names its initiator.
IoStatus infer_reservation_status(const IoRequest& request, const HostReservations& before,
                                  const HostReservations& after) {
  if (after == before) {
    return IoStatus::aborted;
  }
  const InitiatorId initiator{.host_id = request.host_id, .port_id = request.initiator_port_id};
  Bytes input(request.data, request.length_bytes);
  const ReservationCommand command = take_struct<ReservationCommand>(input).value();
  HostReservations expected = before;
  apply_reservation_command(expected, initiator, command);
  if (after == expected) {
    return IoStatus::ok;
  }
  const uint32_t foreign_increment =
      after.last_initiator != initiator && always_increments_generation(after.last_action) ? 1 : 0;
  const bool has_no_effect = always_increments_generation(command.action) &&
                             after.generation - before.generation == foreign_increment;
  return has_no_effect ? IoStatus::aborted : IoStatus::busy;
}

// Returns how much of a write the records up to `inherited_lsn` hold, if that is a part of it and
// its records are known to be consecutive. Otherwise it returns 0.
uint32_t count_inherited_bytes(const OutstandingForward& forward, Lsn inherited_lsn) {
  const IoRequest& request = *forward.request;
  const uint64_t offset_in_page = request.offset_bytes % page_bytes;
  const uint64_t page_count = divide_round_up(offset_in_page + request.length_bytes, page_bytes);
  const bool is_partly_inherited = request.operation == IoOperation::write &&
                                   forward.first_lsn != 0 && forward.first_lsn <= inherited_lsn &&
                                   inherited_lsn < forward.last_lsn &&
                                   forward.last_lsn - forward.first_lsn + 1 == page_count;
  return is_partly_inherited ? (inherited_lsn - forward.first_lsn + 1) * page_bytes - offset_in_page
                             : 0;
}

}  // namespace

void OutstandingForward::follow_reservations(const HostReservations& current) {
  if (request->operation != IoOperation::change_reservations ||
      reservation_status == IoStatus::ok) {
    return;
  }
  const IoStatus status = infer_reservation_status(*request, reservations, current);
  reservation_status = status != IoStatus::aborted ? status : reservation_status;
  reservations = current;
}

std::optional<IoStatus> OutstandingForward::infer_status_after_takeover(
    const VolumeAssignment& assignment, Lsn commit_lsn) const {
  if (request->operation == IoOperation::change_reservations) {
    return reservation_status;
  }
  // The takeover has voided the records above this LSN (safety rule 7).
  const Lsn inherited_lsn = assignment.get_inherited_lsn();
  request->written_prefix_bytes = count_inherited_bytes(*this, inherited_lsn);
  if (request->written_prefix_bytes > 0) {
    return IoStatus::aborted;
  }
  if (last_lsn == 0 || last_lsn > inherited_lsn) {
    // A compare-and-write has one record, where a solo write may have none or several.
    const bool is_every_start_known =
        is_mirrored || (request->operation == IoOperation::compare_and_write &&
                        (first_lsn != 0 || inherited_lsn <= received_lsn));
    const bool has_no_effect =
        is_every_start_known && (first_lsn == 0 || first_lsn > inherited_lsn);
    return has_no_effect ? IoStatus::aborted : IoStatus::busy;
  }
  if (last_lsn > commit_lsn) {
    return std::nullopt;
  }
  return assignment.policy.revocations.get_write_status(*request);
}

std::optional<IoStatus> OutstandingForward::resolve_status(const VolumeAssignment& assignment,
                                                           Lsn commit_lsn, TimePoint now) {
  const bool is_owner = assignment.role == VolumeRole::owner;
  const bool is_successor = is_owner && assignment.target.epoch == epoch + 1;
  if (is_successor && assignment.is_established()) {
    if (const auto status = infer_status_after_takeover(assignment, commit_lsn)) {
      return status;
    }
  } else if (is_successor || assignment.target.epoch == epoch) {
    is_mirrored &= assignment.record.has_partner();
  } else if (is_owner) {
    return IoStatus::busy;
  } else {
    is_mirrored = false;
    is_pending_at_owner = false;
  }
  const bool would_retry_wait =
      is_mirrored || is_pending_at_owner || is_successor || has_no_other_path(*request);
  const Duration timeout = would_retry_wait ? outcome_wait_timeout : session_wait_timeout;
  return now - interruption_time.value() < timeout ? std::nullopt : std::optional(IoStatus::busy);
}

}  // namespace dyad
