#pragma once

#include "controller/datapath/cache/replay_frame_source.h"
#include "controller/datapath/volume/shard_context.h"
#include "controller/datapath/volume/volume_journal.h"

namespace dyad {

class JournalReplay;

// The part of a takeover between the fence and the new recovery record (safety rule 7): it finds
// the end of the volume's log, and journals the records that are not known to be committed.
//
// From `mirrored` and `journaled` the cache already holds the whole log, so the time does not
// depend on dirty bytes. In `mirrored` the old owner's partner journals nothing, because the owner
// stored each record before it sent it. In `journaled` that copy would not survive a power loss.
// After a boot, a takeover from `journaled` also replays whatever the cache file lacks.
//
// If the journal rejects them, the epoch begins with those records uncommitted. The owner then
// serves once it has committed them.
class VolumeTakeover {
 public:
  VolumeTakeover(ShardContext& shard, VolumeStorage& storage, VolumeLog& log,
                 const VolumeAssignment& assignment, const std::function<void()>& on_progress);
  ~VolumeTakeover();

  // Returns whether there is more to do.
  bool poll();
  Milestone get_milestone() const { return milestone_; }

  // Returns the LSN up to which the new recovery record may count the log as committed.
  Lsn get_commit_lsn() const { return was_partner() ? log_.get_last_lsn() : log_.get_commit_lsn(); }
  // Returns the damaged journal record that made the recovery fail, or 0.
  Lsn get_damaged_lsn() const { return damaged_lsn_; }

  const VolumeJournal& get_journal() const { return *journal_; }
  // Ends the takeover once its recovery record is persisted. Returns the journal for the owner.
  std::unique_ptr<VolumeJournal> finish();

  void check_invariants() const;

 private:
  bool was_partner() const;
  bool has_every_acknowledged_record() const;
  void replay_journal();
  void start_replay();
  void complete_replay();
  void postpone_replay();
  // Frees a slice of the records above discard_lsn_. Returns whether the next replay may begin.
  bool finish_discard();
  void start_journal();
  void fail_recovery(std::string_view cause);

  ShardContext& shard_;
  const VolumeStorage& storage_;
  VolumeLog& log_;
  const VolumeAssignment& assignment_;
  const bool needs_replay_;
  const bool skips_damaged_records_;
  std::unique_ptr<Timer> slice_timer_;
  std::unique_ptr<VolumeJournal> journal_;
  ReplayFrameSource frame_source_{shard_.cache};
  std::unique_ptr<JournalReplay> replay_;
  Milestone milestone_ = Milestone::none;
  Lsn damaged_lsn_ = 0;
  TimePoint retry_time_ = TimePoint::min();
  uint32_t cache_full_count_ = 0;
  bool has_timed_out_ = false;  // In the wait for a frame.
  std::optional<Lsn> discard_lsn_;
};

// Removes from `log` what the takeovers in the assignment's recovery record did not keep.
void discard_void_records(VolumeLog& log, const VolumeAssignment& assignment, CacheId cache_id);

// Call it before `log` attaches to the owner. A cache that the record does not list may be a lost
// one, whose writes a recovery has abandoned. So the resync must supply all that precedes the
// journal.
void discard_unlisted_records(VolumeLog& log, const RecoveryRecord& record, CacheId cache_id);

}  // namespace dyad
