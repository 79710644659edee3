#include "controller/datapath/volume/shared_access.h"

#include "common/reservations/commands.h"

#include "common/base/check.h"

namespace dyad {
namespace {

// Any other drive tag is a request.
constexpr uint64_t change_tag = 0;

InitiatorId get_initiator(const IoRequest& request) {
  return {.host_id = request.host_id, .port_id = request.initiator_port_id};
}

IoStatus to_io_status(ReservationOutcome outcome) {
  switch (outcome) {
    case ReservationOutcome::ok:
      return IoStatus::ok;
    case ReservationOutcome::conflict:
      return IoStatus::reservation_conflict;
    case ReservationOutcome::wrong_release_type:
      return IoStatus::wrong_release_type;
    case ReservationOutcome::too_many_registrations:
      return IoStatus::too_many_registrations;
    case ReservationOutcome::invalid_parameter:
      break;
  }
  return IoStatus::invalid_reservation_parameter;
}

}  // namespace

SharedAccess::SharedAccess(ShardContext& shard, VolumeLog& log, BackingStore& store,
                           const VolumeAssignment& assignment,
                           const RequestList& write_through_requests, Callback<void()> on_progress)
    : shard_(shard),
      log_(log),
      reservations_(assignment.policy.reservations),
      write_through_requests_(write_through_requests),
      on_progress_(std::move(on_progress)),
      port_(shard.foreground_drives, assignment.target, *this),
      comparator_(log, store) {}

bool SharedAccess::check_read(IoRequest& request) {
  if (request.operation == IoOperation::report_reservations) {
    std::string encoded = encode_host_reservations(reservations_);
    encoded.resize(request.length_bytes);
    std::ranges::copy(view_bytes(encoded), request.data);
    answer_after_confirmation(request, IoStatus::ok);
    return false;
  }
  const bool is_allowed = reservations_.allows_read(get_initiator(request));
  if (!is_allowed) {
    answer_after_confirmation(request, IoStatus::reservation_conflict);
  }
  return is_allowed;
}

std::optional<Admission> SharedAccess::check_write(RequestList& queued_writes) {
  DEBUG_ONLY(check_invariants());
  IoRequest& request = *queued_writes.front();
  const TimePoint now = shard_.reactor.get_time();
  if (change_ || now < drain_end_time_ || comparator_.blocks_write(request, now)) {
    return Admission::blocked;
  }
  std::optional<IoStatus> status = IoStatus::ok;
  if (!reservations_.allows_write(get_initiator(request))) {
    status = IoStatus::reservation_conflict;
  } else if (request.operation == IoOperation::compare_and_write) {
    status = comparator_.compare_sectors(request, now);
  }
  if (!status) {
    return Admission::blocked;
  }
  if (*status != IoStatus::ok) {
    // A comparison whose read has failed has written nothing.
    answer_after_confirmation(take_write(queued_writes),
                              *status == IoStatus::busy ? IoStatus::aborted : *status);
    return Admission::dequeued;
  }
  return std::nullopt;
}

void SharedAccess::abandon_requests(AbandonScope scope) {
  port_.cancel_completions();
  complete_requests(unconfirmed_, IoStatus::aborted);
  if (change_ && change_->request != nullptr &&
      (!change_->is_being_stored || should_abandon(*change_->request, scope))) {
    complete_request(*std::exchange(change_->request, nullptr),
                     change_->is_being_stored ? IoStatus::busy : IoStatus::aborted);
  }
  if (change_ && !change_->is_being_stored) {
    change_.reset();
  }
}

bool SharedAccess::execute_command(RequestList& commands) {
  if (change_) {
    return false;
  }
  IoRequest& request = *commands.front();
  Bytes input(request.data, request.length_bytes);
  HostReservations state = reservations_;
  const ReservationOutcome outcome = apply_reservation_command(
      state, get_initiator(request), take_struct<ReservationCommand>(input).value());
  if (state == reservations_) {
    answer_after_confirmation(take_write(commands), to_io_status(outcome));
    return true;
  }
  if (log_.get_commit_lsn() < log_.get_last_lsn() || !write_through_requests_.empty() ||
      !port_.can_submit(1)) {
    drain_end_time_ = shard_.reactor.get_time() + drain_retention;
    return false;
  }
  drain_end_time_ = TimePoint::min();
  change_ = Change{.request = &take_write(commands),
                   .proposal = {.volume_id = request.volume_id,
                                .epoch = port_.get_target().epoch,
                                .initiator = get_initiator(request),
                                .access_generation = request.access_generation,
                                .expected_state = encode_host_reservations(reservations_),
                                .new_state = encode_host_reservations(state)}};
  // A reply on this connection shows that no write-through of a lost one can still land.
  port_.confirm_epoch(change_tag);
  return true;
}

// A refused command counts as a write for safety rule 12: its ghost must not succeed later.
IoRequest& SharedAccess::take_write(RequestList& queued_writes) {
  shard_.ghost_write_guard.record_write(*queued_writes.front(), shard_.reactor.get_time());
  shard_.forget_suspect(*queued_writes.front());
  return queued_writes.pop_front();
}

void SharedAccess::store_change() {
  change_->is_being_stored = true;
  change_->proposal.on_done = [weak_self = std::weak_ptr(self_)](IoStatus status) {
    if (const auto self = weak_self.lock()) {
      (*self)->finish_change(status);
    }
  };
  shard_.store_reservations(std::move(change_->proposal));
}

void SharedAccess::finish_change(IoStatus status) {
  if (change_->request != nullptr) {
    complete_request(*change_->request, status);
  }
  change_.reset();
  on_progress_();
}

void SharedAccess::answer_after_confirmation(IoRequest& request, IoStatus status) {
  // One confirmation for each volume passes the reads that fill the drive queue.
  if (unconfirmed_.empty() ? !port_.can_submit(1) : !port_.can_start_request()) {
    complete_request(request, IoStatus::aborted);
    return;
  }
  request.status = status;
  unconfirmed_.push_back(request);
  port_.confirm_epoch(to_drive_tag(request));
}

void SharedAccess::on_drive_completion(uint64_t tag, DriveStatus status, Bytes /*data*/) {
  if (tag != change_tag) {
    IoRequest& request = unconfirmed_.erase(from_drive_tag(tag));
    complete_request(request, status == DriveStatus::ok ? request.status : IoStatus::aborted);
    on_progress_();
  } else if (status == DriveStatus::ok) {
    store_change();
  } else {
    finish_change(IoStatus::aborted);
  }
}

void SharedAccess::check_invariants() const {
  DCHECK(!change_ || change_->request != nullptr || change_->is_being_stored);
  DCHECK(!change_ ||
         (write_through_requests_.empty() && log_.get_commit_lsn() == log_.get_last_lsn()));
  comparator_.check_invariants();
}

}  // namespace dyad
