// Where one volume's blocks are once they have left its log, during one epoch of ownership.
//
// Invariants:
// - While the store exists, a Destager moves the log's committed records into it, and no others.
// - The store persists a checkpoint before it releases the log's records up to it (safety rule 3).
// - A read returns each sector as of the checkpoint or later, or a ReadOutcome other than `ok`.
// - Once the store is destroyed, nothing refers to the log or the assignment.
#pragma once

#include <memory>

#include "controller/datapath/assignment/lost_blocks.h"
#include "controller/datapath/backing_store/destage_health.h"
#include "controller/datapath/backing_store/store_reader.h"
#include "controller/datapath/backing_store/store_writer.h"
#include "controller/datapath/backing_store/version_store.h"
#include "controller/datapath/backing_store/volume_copy.h"
#include "controller/datapath/drive_io/drive_queue.h"

namespace dyad {

struct StoreStatus {
  // The store must finish a recovery before a cutover, after which no owner would repeat it.
  bool is_recovering = false;
  LostBlocks lost_blocks;
};

// What an owner asks of destage, at each tick.
struct DestageGoal {
  // The records up to this LSN go before those of other volumes, however empty the cache is.
  Lsn urgent_lsn = 0;
  Lsn single_copy_lsn = 0;  // At most urgent_lsn. The records up to it are in no journal.
  // A corrupt record counts as lost only once an attached partner has had time to repair it.
  bool is_partner_attached = false;
};

enum class WriteSpace : uint8_t {
  available,
  opening,  // The write must wait for the store.
  pending,  // The write must wait for space that is on its way.
  full,     // Nothing is left to reclaim. Only a discard, a deletion or more capacity helps.
};

class BackingStore {
 public:
  virtual ~BackingStore() = default;

  // Follows a change of the volume's assignment within the epoch.
  virtual void follow_assignment() = 0;

  // Readers and writers must not outlive the store.
  virtual std::unique_ptr<StoreReader> create_reader(StoreReadHandler& handler) = 0;
  // Returns null if the store has no write-through.
  virtual std::unique_ptr<StoreWriter> create_writer(DriveCompletionHandler& handler) = 0;
  // Returns null if the store has no snapshots. The result does not change.
  virtual VersionStore* get_version_store() { return nullptr; }
  virtual std::unique_ptr<CopySource> create_copy_source() = 0;

  // Call it before records with sectors are appended, in the same callback (rule S9). It is cheap,
  // and an `available` that no append follows costs nothing.
  virtual WriteSpace admit_records(uint64_t /*record_count*/) { return WriteSpace::available; }
  // The same for a discard that covers only a part of `page_count` pages.
  virtual WriteSpace admit_partial_discards(uint64_t /*page_count*/) {
    return WriteSpace::available;
  }
  // Returns 1, or less as writes outrun the freeing of space. See compute_required_wait.
  virtual double get_headroom() const { return 1; }

  virtual void set_destage_goal(const DestageGoal& goal) = 0;
  // It runs for each write, so it must be cheap.
  virtual DestageHealth get_destage_health() const = 0;
  virtual StoreStatus get_status() const = 0;
};

}  // namespace dyad
