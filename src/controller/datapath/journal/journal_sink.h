#pragma once

#include "common/base/ids.h"
#include "controller/datapath/journal/journal_pressure.h"

namespace dyad {

// Makes one volume's uncommitted records durable on the drives, in LSN order. A sink starts above
// the log's commit_lsn, and no record may be committed before the sink has marked it.
class JournalSink {
 public:
  // The most records that a ready sink of a ring or a pool has yet to make durable.
  static constexpr uint64_t max_pending_record_count = 256;

  virtual ~JournalSink() = default;

  virtual Lsn get_durable_lsn() const = 0;
  // Returns the LSN up to which a durable commit mark states that the records are durable. Damage
  // to them cannot look torn.
  virtual Lsn get_marked_lsn() const = 0;
  // Returns whether a drive has failed a write, or the next record waits for journal space.
  virtual bool has_been_rejected() const = 0;
  virtual bool is_connected() const = 0;
  // See RecoveryRecord::uses_journal_pool.
  virtual bool is_in_pool() const { return false; }
  // Returns whether a record appended now would be submitted without delay.
  virtual bool is_ready() const = 0;
  // Returns whether the log may grow to `last_lsn`.
  virtual bool has_space(Lsn last_lsn, bool is_checkpoint_stalled) const = 0;
  // A journal with space of its own has no pressure.
  virtual JournalPressure get_pressure() const { return JournalPressure::low; }

  // Submits new records. Returns whether some are left for a later call, or are unmarked.
  virtual bool poll() = 0;
  // Call it while a large write waits for the commit of earlier ones.
  virtual void note_waiting_bulk() {}
  // Starts to write a commit mark, if a durable record has none. Call it after each poll, and every
  // 10 ms.
  virtual void write_commit_mark() = 0;

  virtual void check_invariants() const = 0;
};

}  // namespace dyad
