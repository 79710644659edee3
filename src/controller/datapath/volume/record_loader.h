#pragma once

#include "controller/datapath/cache/log_cursor.h"
#include "controller/datapath/volume/shard_context.h"
#include "controller/datapath/volume/volume_journal.h"

namespace dyad {

// Fetches the data that an owner's cache lacks from the record's second copy: the journal or the
// partner. Journal-only records are loaded in the background, and sooner when something needs them.
// Corrupt records are repaired the same way.
class RecordLoader {
 public:
  RecordLoader(ShardContext& shard, VolumeLog& log, VolumeJournal& journal,
               Callback<void()> on_progress);
  ~RecordLoader();

  // Returns whether any load is outstanding.
  bool poll();
  // Returns whether no copy has supplied some record so far, which may stall the checkpoint.
  bool has_failed_load() const;
  // Returns whether a record that is being loaded has a sector in the range.
  bool is_loading_range(uint64_t offset_bytes, uint64_t length_bytes) const;
  // Stores `data` if the log has this record without its data.
  void restore_record(const RecordDescriptor& descriptor, Bytes data);

  void check_invariants() const;

 private:
  struct Load {
    RecordDescriptor descriptor;
    bool is_reading_journal = false;
    TimePoint retry_time = TimePoint::min();
    // How often the journal, if it has the record, and the partner have failed to supply it.
    uint32_t failure_count = 0;
  };

  void request_load(const CachedRecord& record);
  void end_background_loads();
  size_t get_background_load_limit() const;
  void set_damaged_load_count(size_t load_count);
  void start_attempt(Load& load, CachedRecord& record);
  void ask_partner(Load& load);
  void receive_journal_data(const RecordDescriptor& descriptor, Finding finding, Bytes data);

  ShardContext& shard_;
  VolumeLog& log_;
  VolumeJournal& journal_;
  Callback<void()> on_progress_;
  std::optional<LogCursor> background_;
  std::map<Lsn, Load> loads_;
  // Of loads whose journal copy is damaged. They wait seconds for the partner, so they do not hold
  // up the background loads, up to a limit for the shard.
  size_t damaged_load_count_ = 0;
};

}  // namespace dyad
