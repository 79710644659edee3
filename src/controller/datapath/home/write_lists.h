#pragma once

#include "controller/datapath/cache/log_cursor.h"
#include "controller/datapath/home/home_pages.h"

namespace dyad {

// Destage writes data before its entries, and relies on the log to repeat an interrupted batch.
// A recovery with data loss drops the records that no journal has. So before such a record is
// written, a list on the drives gets its page's index and CRC32C. After that recovery, a replay of
// the lists stores the missing entries of the pages that have their listed contents.
//
// Each drive has room for one list, which is reused once its records are durable.
class WriteLists {
 public:
  explicit WriteLists(HomeStore& home)
      : home_(home), needs_replay_(home.get_format().has_dropped_records) {}

  bool is_idle() const { return !runner_.is_running(); }
  // Returns the LSN up to which destage may write records.
  Lsn get_writable_lsn(Lsn submitted_lsn) const;
  // Starts to list the committed records from `cursor` on, unless it must wait for earlier work.
  void start_listing(const LogCursor& cursor, Lsn durable_lsn, Callback<void(DriveStatus)> on_done);

  // Until the replay has succeeded, a page that does not match its entry is not known to be lost.
  bool needs_replay() const { return needs_replay_; }
  bool has_replay_failed() const { return has_replay_failed_; }
  // It is a step of HomeMaintenance.
  Task<DriveStatus> replay_lists();

 private:
  struct StoredList;

  Task<DriveStatus> store_lists(std::unique_ptr<LogCursor> cursor, Lsn durable_lsn);
  void fill_list(LogCursor& cursor, StoredList& list) const;
  Task<DriveStatus> replay_locked_lists();
  // `layout` is a present or earlier layout of the metadata.
  Task<DriveStatus> replay_lists_in(const VolumeLayout& layout);
  Task<DriveStatus> adopt_pages(const std::map<uint64_t, uint32_t>& crcs_by_page_index);

  HomeStore& home_;
  bool needs_replay_;
  bool has_replay_failed_ = false;
  Lsn listed_lsn_ = 0;
  std::array<Lsn, drive_count> last_lsns_{};  // Of each drive's list.
  uint32_t next_drive_index_ = 0;
  TaskRunner runner_;
};

}  // namespace dyad
