#pragma once

#include "controller/datapath/backing_store/backing_store.h"
#include "controller/datapath/guards/revocations.h"
#include "controller/datapath/queue/request_list.h"

namespace dyad {

// Writes that go straight to the backing store, without a record. The caller ensures that
// the volume is solo, that no record above the checkpoint overlaps, and that overlapping I/O waits.
class WriteThrough : private DriveCompletionHandler {
 public:
  // A write goes back to the front of `queued_writes`, to become a record, if a drive fails it, or
  // if it is interrupted and its host has no other path.
  WriteThrough(BackingStore& store, const Revocations& revocations, RequestList& queued_writes,
               Callback<void()> on_progress)
      : writer_(store.create_writer(*this)),
        revocations_(revocations),
        queued_writes_(queued_writes),
        on_progress_(std::move(on_progress)) {}

  const RequestList& get_requests() const { return requests_; }
  bool can_start(const IoRequest& request) const;
  // Returns whether the write is cheaper this way even if the log has room for it. It must
  // be able to start.
  bool is_preferred(const IoRequest& request) const;
  void start_write(IoRequest& request);
  void abandon_requests(AbandonScope scope);

  void check_invariants() const;

 private:
  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;

  const std::unique_ptr<StoreWriter> writer_;  // Null if the store has no write-through.
  const Revocations& revocations_;
  RequestList& queued_writes_;
  Callback<void()> on_progress_;
  RequestList requests_;
};

}  // namespace dyad
