#pragma once

#include <memory>

#include "controller/datapath/backing_store/backing_store.h"
#include "controller/datapath/journal/journal_reader.h"
#include "controller/datapath/journal/journal_sink.h"

namespace dyad {

// The only way from a volume to its data and its journal on the drives, whatever their format. It
// lasts for one epoch of ownership, from the takeover on, and outlives everything that it creates.
class VolumeStorage {
 public:
  virtual ~VolumeStorage() = default;

  // Call it once, when the epoch is established. `on_checkpoint` runs after each release of
  // records.
  virtual std::unique_ptr<BackingStore> create_store(Callback<void()> on_checkpoint) = 0;
  // The journal holds the committed records from `start_lsn` on. At most one sink exists at a time.
  virtual std::unique_ptr<JournalSink> create_journal_sink(Lsn start_lsn) = 0;
  // The recovery record must have a journal. At most one reader exists at a time.
  virtual std::unique_ptr<JournalReader> create_journal_reader() = 0;

  // Returns whether abandoned drives may have taken the journal's last records without a trace. It
  // is final once a replay has read all that it needs.
  virtual bool may_lack_journal_tail() const { return false; }

  // Returns the LSN up to which destage should go first, to free journal space or to bound a
  // replay.
  virtual Lsn get_urgent_lsn() const = 0;
  // Deallocates journal space that checkpoints have released. Returns whether that is under way, in
  // which case the shard's other volumes wait with theirs.
  virtual bool trim_journal() = 0;
};

}  // namespace dyad
