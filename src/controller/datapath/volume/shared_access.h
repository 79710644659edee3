// What an owner does for hosts that share its volume: it enforces and changes their reservations,
// and compares for compare-and-write. An owner that needs neither has no such object.
//
// Invariants:
// - A change of the reservations is stored only while the volume has no write in flight, and no
//   write starts until its outcome is known. So no write commits after its host has been fenced.
// - An answer that writes nothing, such as a conflict, is sent only after a round trip to the
//   enclosure has confirmed the epoch (safety rule 5).
#pragma once

#include "controller/datapath/assignment/assignment.h"
#include "controller/datapath/queue/admission.h"
#include "controller/datapath/volume/comparator.h"
#include "controller/datapath/volume/shard_context.h"

namespace dyad {

class SharedAccess : private DriveCompletionHandler {
 public:
  SharedAccess(ShardContext& shard, VolumeLog& log, BackingStore& store,
               const VolumeAssignment& assignment, const RequestList& write_through_requests,
               Callback<void()> on_progress);

  // Returns true for a read that may start, and answers any other request itself.
  bool check_read(IoRequest& request);
  // Returns nullopt if the first of `queued_writes` may start.
  std::optional<Admission> check_write(RequestList& queued_writes);
  // Starts or answers the first reservation command. Returns false if it must wait. New writes are
  // held while a change waits for the started ones. They get one turn after each change, so that a
  // stream of commands cannot starve them.
  bool execute_command(RequestList& commands);
  void note_started_write() { comparator_.note_started_write(shard_.reactor.get_time()); }

  bool has_pending_change() const { return change_.has_value(); }
  bool is_idle() const { return !change_ && unconfirmed_.empty(); }
  void abandon_requests(AbandonScope scope);

  void check_invariants() const;

 private:
  struct Change {
    IoRequest* request = nullptr;  // Null once it has been abandoned.
    ReservationChange proposal;
    bool is_being_stored = false;
  };

  IoRequest& take_write(RequestList& queued_writes);
  void store_change();
  void finish_change(IoStatus status);
  void answer_after_confirmation(IoRequest& request, IoStatus status);
  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;

  ShardContext& shard_;
  const VolumeLog& log_;
  const HostReservations& reservations_;
  const RequestList& write_through_requests_;
  Callback<void()> on_progress_;
  DrivePort port_;
  Comparator comparator_;
  RequestList unconfirmed_;
  std::optional<Change> change_;
  TimePoint drain_end_time_ = TimePoint::min();
  // A change's outcome may arrive after the epoch has ended.
  const std::shared_ptr<SharedAccess*> self_ = std::make_shared<SharedAccess*>(this);
};

}  // namespace dyad
