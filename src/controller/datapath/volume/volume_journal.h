#pragma once

#include "controller/datapath/assignment/assignment.h"
#include "controller/datapath/backing_store/volume_storage.h"
#include "controller/datapath/cache/log_cursor.h"

namespace dyad {

// A volume's journal during one epoch of ownership, from the takeover on. It is active while
// commits wait for the journal.
class VolumeJournal {
 public:
  VolumeJournal(VolumeStorage& storage, VolumeLog& log, const VolumeAssignment& assignment)
      : storage_(storage), log_(log), assignment_(assignment) {}

  // Begins to journal the records above commit_lsn, unless the journal is active.
  void start();
  void stop();
  bool is_active() const { return sink_ != nullptr; }
  // Returns whether it writes to the journal pool, or nullopt if it is not active.
  std::optional<bool> is_in_pool() const {
    return is_active() ? std::optional(sink_->is_in_pool()) : std::nullopt;
  }
  JournalPressure get_pressure() const {
    return is_active() ? sink_->get_pressure() : JournalPressure::low;
  }
  // The journal must be active.
  JournalSink& get_sink() const { return *sink_; }

  // Returns whether the recovery record says that the journal holds this committed record.
  bool contains_record(Lsn lsn) const {
    return assignment_.record.has_journal() && lsn >= assignment_.record.journal_start_lsn;
  }
  // The recovery record must have a journal. The reader lasts until stop, or until a tick finds
  // that the log lacks no data.
  JournalReader& get_reader();

  // Submits writes and reads. Returns whether some are left.
  bool poll();
  // Periodic work. If `may_trim`, it returns whether a deallocation of the journal is under way.
  bool tick(bool may_trim);

  // Returns the LSN up to which destage should go first, for redundancy or for journal space.
  Lsn get_urgent_lsn() const;
  Lsn get_single_copy_lsn() const;
  // Returns how many of the log's records the journal lacks.
  size_t count_unjournaled_records() const;

  void check_invariants() const;

 private:
  VolumeStorage& storage_;
  VolumeLog& log_;
  const VolumeAssignment& assignment_;
  std::unique_ptr<JournalSink> sink_;
  std::unique_ptr<JournalReader> reader_;
  std::optional<LogCursor> first_journaled_;
};

}  // namespace dyad
