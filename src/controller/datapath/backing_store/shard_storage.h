#pragma once

#include <functional>
#include <span>

#include "controller/datapath/assignment/assignment.h"
#include "controller/datapath/backing_store/volume_storage.h"
#include "controller/datapath/cache/volume_log.h"
#include "controller/datapath/journal/journal_pressure.h"

namespace dyad {

// A shard's volumes in any role, as its storage sees them.
class VolumeDirectory {
 public:
  struct Entry {
    const VolumeLog& log;
    const VolumeAssignment& assignment;
    bool has_owner;  // On this controller.
  };

  virtual ~VolumeDirectory() = default;

  virtual size_t get_volume_count() const = 0;
  // `index` is below get_volume_count.
  virtual Entry get_entry(size_t index) const = 0;
  // Returns whether a replay may need any of these journaled records. A deleted volume needs none.
  virtual bool may_replay(VolumeId volume_id, Epoch epoch, Lsn first_lsn, Lsn last_lsn) const = 0;
};

// What one shard's volumes share on the drives. It outlives each VolumeStorage that it opens.
class ShardStorage {
 public:
  virtual ~ShardStorage() = default;

  // Begins an epoch of ownership. `log` and `assignment` outlive the result, and `assignment`
  // changes in place. `on_progress` makes the shard poll the volume.
  virtual std::unique_ptr<VolumeStorage> open_volume(VolumeLog& log,
                                                     const VolumeAssignment& assignment,
                                                     std::function<void()> on_progress) = 0;
  // For the owner of a volume whose assignment has a conversion. The same lifetimes apply.
  virtual std::unique_ptr<CopyTarget> open_copy_target(VolumeLog& log,
                                                       const VolumeAssignment& assignment) = 0;

  // The shard calls the next three in this order, for each set of assignments. The first runs only
  // if volumes have left the directory, and the last when all volumes have their new assignments.
  virtual void note_deleted_volumes() = 0;
  virtual void prepare_assignments(std::span<const VolumeAssignment> assignments) = 0;
  virtual void finish_assignments() = 0;

  virtual JournalPressure get_journal_pressure() const = 0;
  // Returns whether new records must wait for a checkpoint.
  virtual bool is_journal_full() const = 0;
  // Returns whether background writes that preallocate or erase space are under way or due.
  virtual bool is_preallocating() const { return false; }
  // Returns whether journal space is scarce here, and only the partner's destage can free some.
  virtual bool needs_partner_destage() const = 0;

  // It runs after the volumes' sinks and readers, so that it batches their requests.
  virtual void poll() = 0;
  // It runs every 10 ms while it returns true, and once after any poll.
  virtual bool tick() = 0;
  // These run last in each poll and each tick, so that background work can yield to host writes.
  // The first argument covers both controllers' caches and the journal, and the second this cache.
  virtual void finish_poll(bool /*are_writes_waiting*/) {}
  virtual void finish_tick(bool /*is_cache_exhausted*/) {}
};

}  // namespace dyad
