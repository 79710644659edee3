#pragma once

#include "controller/datapath/journal/journal_replay.h"
#include "controller/datapath/volume/assignment.h"
#include "controller/datapath/volume/shard_context.h"

namespace dyad {

// The part of a takeover between the fence and the new recovery record (safety rule 7): it finds
// the end of the volume's log, and journals the records that are not known to have a second copy.
//
// From `mirrored` the cache already holds the whole log, so the time does not depend on dirty
// bytes. The old owner stored each record before it sent it, so its partner journals nothing.
//
// If a drive rejects the journal, the epoch begins with those records uncommitted. The owner then
// serves once the journal or a rejoined partner has them.
class VolumeTakeover {
 public:
  VolumeTakeover(ShardContext& shard, VolumeLog& log, const VolumeAssignment& assignment,
                 std::function<void()> on_progress)
      : shard_(shard), log_(log), assignment_(assignment), on_progress_(std::move(on_progress)) {}

  // Returns whether there is more to do.
  bool poll();
  Milestone get_milestone() const { return milestone_; }

  // Returns the LSN up to which the new recovery record may count the log as committed.
  Lsn get_commit_lsn() const { return was_partner() ? log_.get_last_lsn() : log_.get_commit_lsn(); }

  // After `recovered`, returns the writer that continues the journal, or null if none was needed.
  std::unique_ptr<JournalWriter> release_journal() { return std::move(journal_); }

 private:
  bool was_partner() const;
  void replay_journal();
  bool make_frame_available();
  void start_journal(const DescriptorSector& first_sector);
  void fail_recovery(const Status& cause);

  ShardContext& shard_;
  VolumeLog& log_;
  const VolumeAssignment& assignment_;
  std::function<void()> on_progress_;
  std::unique_ptr<JournalReplay> replay_;
  std::unique_ptr<JournalWriter> journal_;
  Milestone milestone_ = Milestone::none;
  TimePoint retry_time_ = TimePoint::min();
  uint32_t cache_full_count_ = 0;
};

}  // namespace dyad
