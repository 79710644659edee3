#pragma once

#include "controller/datapath/cache/log_cursor.h"
#include "controller/datapath/volume/assignment.h"
#include "controller/datapath/volume/shard_context.h"

namespace dyad {

// Fetches the data that an owner's cache lacks from the record's second copy: the journal or the
// partner. Journal-only records are loaded in the background, and sooner when something needs them.
// Corrupt records are repaired the same way.
class RecordLoader : private DriveCompletionHandler {
 public:
  RecordLoader(ShardContext& shard, VolumeLog& log, const VolumeAssignment& assignment,
               Callback<void()> on_progress);
  ~RecordLoader() override { log_.on_data_missing = nullptr; }

  // Returns whether any load is outstanding.
  bool poll();
  // Stores `data` if the log has this record without its data.
  void restore_record(const RecordDescriptor& descriptor, Bytes data);

 private:
  struct Load {
    RecordDescriptor descriptor;
    bool is_reading_journal = false;
    TimePoint retry_time = TimePoint::min();
    // How often the journal, if it has the record, and the partner have failed to supply it.
    uint32_t failure_count = 0;
  };

  void request_load(const CachedRecord& record);
  void start_attempt(Load& load, CachedRecord& record);
  void ask_partner(Load& load);
  void on_drive_completion(uint64_t lsn, DriveStatus status, Bytes data) override;

  ShardContext& shard_;
  VolumeLog& log_;
  const RecoveryRecord& record_;
  Callback<void()> on_progress_;
  DrivePort port_;
  std::optional<LogCursor> background_;
  std::map<Lsn, Load> loads_;
};

}  // namespace dyad
