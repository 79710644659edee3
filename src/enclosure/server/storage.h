// The interfaces through which the enclosure reaches its media. Files and the simulator implement
// them. An asynchronous function never runs its callback inside the call: it runs it later on
// `reactor`, or destroys it if that reactor has stopped.
#pragma once

#include <memory>
#include <vector>

#include "common/io/reactor.h"
#include "common/protocol/enclosure_protocol.h"
#include "common/protocol/enclosure_status.h"
#include "enclosure/server/stored_state.h"
#include "enclosure/server/transfer_buffers.h"

namespace dyad::enclosure {

// The room for the log of a drive's copy of the store. The base of the records follows it.
constexpr uint64_t max_copy_log_bytes = store_log_area_bytes - page_bytes;
static_assert(max_copy_log_bytes >= max_table_bytes + 512 * kib);

// Ties the drives to their reservation store.
struct MediaIdentity {
  uint64_t enclosure_id = 0;
  uint64_t drive_bytes = 0;  // As formatted.
};

// What a drive had when it was opened.
struct InitialDriveState {
  Status status;  // With an error, the drive is absent, and its other initial values are empty.
  uint32_t incarnation = 0;
  std::string copy_log;            // The result of read_copy_log.
  bool has_extended_file = false;  // Its file has the area for that copy.
};

// What a transaction needs of one drive.
struct DriveChange {
  DriveUse use;
  std::optional<LabelCounters> replacement_counters;  // For the label, if it replaces the drive.
  // The store no longer has a DriveUse, and `use` is empty. The drive gets the size and the label
  // that release 1.3.0 expects, and no write of a copy takes effect afterwards.
  bool removes_use = false;
};

// One access to a drive. As a Job, it is its own completion.
struct DriveOperation : Job {
  Reactor* reactor = nullptr;
  Opcode opcode = Opcode::read;  // One that has a range.
  bool is_background = false;
  bool is_redundant = false;  // See is_redundant_reservation.
  DriveRange range;           // It is not empty.
  Bytes input;                // A write's data.
  MutableBytes output;        // A read's buffer.

  DriveStatus status = DriveStatus::ok;  // The result: ok, media_error or no_space.
  // After find_data or deallocate, this prefix of the range reads as zeros. A fence waits for a
  // deallocation, so it zeroes a bounded prefix, which is a positive multiple of sector_bytes.
  uint64_t zero_bytes = 0;
  uint64_t initial_failure_count = 0;  // For the use of Drives.

  bool changes_drive() const { return opcode != Opcode::read && opcode != Opcode::find_data; }
};

// drive_count drives with a volatile write cache. Every reactor calls them, concurrently.
//
// - A new drive reads as zeros, and what is readable when the server starts is durable.
// - An operation takes effect at any time before its completion, and never after the next server
//   has started. The caller keeps a change from overlapping another operation, in whole blocks.
// - A FUA write is durable when it completes, and does not wait for other writes.
// - Each sector is atomic in a power loss. A failed change may have changed any of its sectors.
class Drives {
 public:
  virtual ~Drives() = default;

  // Executes `operation` and returns true, if it can do so without waiting for a device.
  virtual bool try_execute(DriveOperation& operation) = 0;
  // Posts `operation` to its reactor once it has a result. Its buffer is aligned to page_bytes.
  virtual void submit(DriveOperation& operation) = 0;
  // Returns once no submitted operation is accessed any more. The reactors have stopped.
  virtual void stop() {}

  // Makes durable the drive's writes and deallocations that finished before the call. If it fails,
  // any unsynced change of the drive may be lost, and the failure count rises before this or any
  // later sync completes. So a change is durable if the count is the same before the change and
  // after a sync.
  virtual void sync(uint32_t drive_index, Reactor& reactor, Callback<void()> on_done) = 0;
  virtual uint64_t get_sync_failure_count(uint32_t drive_index) const = 0;

  // Returns the label's counters as they were when the drive was opened.
  virtual LabelCounters get_initial_counters(uint32_t drive_index) const = 0;
  // Durably replaces the label. Counters of 0 restore version 1. One call for each drive is in
  // flight. After a failure, the label has its old or its new counters.
  virtual void write_label(uint32_t drive_index, const LabelCounters& counters, Reactor& reactor,
                           Callback<void(Status)> on_done) = 0;

  // These two access the opaque record of deleted_volumes.h. The first returns it as it was when
  // the drive was opened. The second durably replaces it, with one call in flight for each drive.
  virtual std::string get_initial_deletions(uint32_t /*drive_index*/) const { return {}; }
  virtual void write_deletions(uint32_t /*drive_index*/, const std::string& /*record*/,
                               Reactor& reactor, Callback<void(Status)> on_done) {
    reactor.post([on_done = std::move(on_done)]() mutable { on_done({}); });
  }

  // The next eight are for arrays with a DriveUse. Only the control reactor calls them.
  virtual MediaIdentity get_identity() const = 0;
  virtual const InitialDriveState& get_initial_state(uint32_t drive_index) const = 0;
  // Makes the drive absent, at the start: it fails every access. It returns by itself once its bay
  // has the drive of the present incarnation, with at least `min_change_count`.
  virtual void exclude_drive(uint32_t drive_index, const Status& cause,
                             uint64_t min_change_count) = 0;
  // Fails unless the drive durably has the size of the change. For a replacement, it first formats
  // a blank drive in the bay, or this bay's own. That drive is then absent until set_use.
  virtual void prepare_drive(uint32_t drive_index, const DriveChange& change, Reactor& reactor,
                             Callback<void(Status)> on_done) = 0;
  // Applies the store's durable DriveUse.
  virtual void set_use(const std::optional<DriveUse>& use) = 0;
  // Reads whole pages of the drive's copy of the store. It blocks, so only the start calls it.
  virtual Status read_copy(uint32_t drive_index, uint64_t offset_bytes,
                           MutableBytes output) const = 0;
  // These two change that copy. No two calls in flight overlap. A write is durable when it
  // completes. An erasure zeroes a prefix, whose first page comes last.
  virtual void write_copy(uint32_t drive_index, uint64_t offset_bytes,
                          std::shared_ptr<const AlignedBuffer> pages, Reactor& reactor,
                          Callback<void(Status)> on_done) = 0;
  virtual void erase_copy(uint32_t drive_index, uint64_t length_bytes, Reactor& reactor,
                          Callback<void(Status)> on_done) = 0;

  // Returns a recent measurement without blocking, or zeros if the drives cannot run out of space.
  virtual FileSystemSpace get_space() { return {}; }
  // Sets how much space is left when get_space reports exhaustion. Only the control reactor calls
  // these two.
  virtual void set_reserve_bytes(uint64_t /*reserve_bytes*/) {}

  // Returns recent measurements without blocking, or null. Only the control reactor calls it.
  virtual std::shared_ptr<const wire::DriveInventory> poll_inventory(
      const ReservationTable& /*table*/) {
    return nullptr;
  }

  // Applies the file of common/protocol/drive_faults.h. Only the control reactor calls it.
  virtual Status reload_faults() {
    return absl::UnimplementedError("the drives have no directory");
  }

  // The results of the remaining functions never change.
  virtual std::string get_name(uint32_t drive_index) const {
    return fmt::format("drive {}", drive_index);
  }
  // Returns false if a sync only checks the drive and counts its changes, as on tmpfs.
  virtual bool is_sync_required() const { return true; }
  // A write of part of a block rewrites the whole block.
  virtual uint32_t get_block_bytes() const { return sector_bytes; }
  // Returns false for drives that release 1.2.0 cannot open.
  virtual bool supports_version_1() const { return true; }
};

// Holds the StoredState. Only the control reactor calls it.
class ReservationStore {
 public:
  virtual ~ReservationStore() = default;

  // Returns the durable state. In a new store, the table has only drive_bytes.
  virtual StatusOr<StoredState> load_state() = 0;

  // Does apply_update, atomically and durably. One commit is in flight at a time. After a failure
  // the update may or may not be stored, and the server commits the same update again, or a
  // snapshot. That also succeeds if the store is missing or damaged.
  virtual void commit_update(std::shared_ptr<const StateUpdate> update, Reactor& reactor,
                             Callback<void(Status)> on_done) = 0;
};

}  // namespace dyad::enclosure
