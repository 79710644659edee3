#pragma once

#include <optional>

#include "controller/datapath/assignment/assignment.h"
#include "controller/frontend/common/io_request.h"

namespace dyad {

// A forwarded request, with what this controller needs to find its outcome if no reply arrives.
struct OutstandingForward {
  IoRequest* request = nullptr;
  SessionId session_id = 0;
  uint64_t request_id = 0;  // See ForwardRequest.
  Epoch epoch = 0;          // Of the owner that it was sent to.
  // The owner could commit only records that this controller has received.
  bool is_mirrored = false;
  bool uses_extra_bytes = false;  // See get_extra_forwarded_bytes.
  // From ForwardStart. 0: no slice, or not the last one, is known to have records.
  Lsn first_lsn = 0;
  Lsn last_lsn = 0;
  // When its session ended, every ForwardStart up to this LSN had arrived.
  Lsn received_lsn = 0;
  // For a reservation command: the last state seen, and what the changes since it was sent show.
  HostReservations reservations;
  IoStatus reservation_status = IoStatus::aborted;
  bool is_pending_at_owner = false;            // The owner's mailbox has promised an outcome.
  std::optional<TimePoint> interruption_time;  // When its session ended.

  // It must be called with every assignment. While the session lasts, an owner makes no change
  // before this controller has seen the previous one (safety rule 10).
  void follow_reservations(const HostReservations& current);
  // Returns the status of an interrupted request, or nullopt if it should wait for a takeover or
  // for the next session. It must be called with every assignment that follows the interruption.
  std::optional<IoStatus> resolve_status(const VolumeAssignment& assignment, Lsn commit_lsn,
                                         TimePoint now);

 private:
  // This controller has taken the volume over from the request's owner. Returns nullopt until it
  // has committed the request's records.
  std::optional<IoStatus> infer_status_after_takeover(const VolumeAssignment& assignment,
                                                      Lsn commit_lsn) const;
};

}  // namespace dyad
