// The interfaces through which the enclosure reaches its media. Files and the simulator implement
// them. An asynchronous function never runs its callback inside the call: it runs it later on
// `reactor`, or destroys it if that reactor has stopped.
#pragma once

#include <memory>
#include <vector>

#include "common/io/reactor.h"
#include "enclosure/server/stored_state.h"

namespace dyad::enclosure {

// drive_count drives with a volatile write cache. Every reactor calls them, concurrently.
//
// - A new drive reads as zeros, and what is readable when the server starts is durable.
// - Each sector is atomic: between concurrent calls, and in a power loss.
// - A failed write or deallocation may have changed any of its sectors.
class Drives {
 public:
  virtual ~Drives() = default;

  // Fills `output` and returns true if it can do so at once. Otherwise the caller uses read().
  virtual bool try_read(const DriveRange& range, MutableBytes output) = 0;
  virtual void read(const DriveRange& range, Reactor& reactor,
                    Callback<void(StatusOr<std::vector<std::byte>>)> on_done) = 0;

  // Stores `data` in the write cache.
  virtual Status write(const DriveRange& range, Bytes data) = 0;

  // Zeroes a non-empty prefix of `range` in the write cache, and reports its length in bytes, a
  // multiple of sector_bytes. A fence waits for this call, so it does a bounded amount of work.
  virtual void deallocate_prefix(const DriveRange& range, Reactor& reactor,
                                 Callback<void(StatusOr<uint64_t>)> on_done) = 0;

  // Makes durable the drive's writes and deallocations that finished before the call. If it fails,
  // any unsynced change of the drive may be lost, and the failure count rises before this or any
  // later sync completes. So a change is durable if the count is the same before the change and
  // after a sync.
  virtual void sync(uint32_t drive_index, Reactor& reactor, Callback<void()> on_done) = 0;
  virtual uint64_t get_sync_failure_count(uint32_t drive_index) const = 0;

  // Returns false if a sync has no effect, as on tmpfs. The result never changes.
  virtual bool is_sync_required() const { return true; }
};

// Holds the StoredState. Only the control reactor calls it.
class ReservationStore {
 public:
  virtual ~ReservationStore() = default;

  // Returns the durable state. In a new store it is empty, except for table.drive_bytes.
  virtual StatusOr<StoredState> load_state() = 0;

  // Does apply_update, atomically and durably. One commit is in flight at a time. After a failure
  // the update may or may not be stored, and the server commits the same update again.
  virtual void commit_update(std::shared_ptr<const StateUpdate> update, Reactor& reactor,
                             Callback<void(Status)> on_done) = 0;
};

}  // namespace dyad::enclosure
