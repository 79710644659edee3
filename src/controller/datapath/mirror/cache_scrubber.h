// Verifies one shard's part of the cache file continuously, so that damage is repaired while the
// other copy still exists. It runs on the owner and on its partner.
//
// - Corrupt data is fetched from the record's other copy.
// - A corrupt descriptor or volume entry is stored again from private memory.
// - Metadata that is intact but not this boot's invalidates the file (safety rule 11).
#pragma once

#include "common/io/reactor.h"
#include "controller/datapath/cache/frame_eraser.h"
#include "controller/datapath/cache/log_cursor.h"
#include "controller/datapath/mirror/mirror_link.h"

namespace dyad {

class CacheScrubber {
 public:
  // `link` is the shard's current mirror link, or null.
  CacheScrubber(Reactor& reactor, ShardCache& cache, const std::unique_ptr<MirrorLink>& link);

  // `log` must outlive the scrubber, or be removed first.
  void add_log(VolumeLog& log) { logs_.push_back(&log); }
  // Removes the empty log of a deleted volume, and starts to erase that volume's data.
  void remove_deleted_log(VolumeLog& log);

  void check_invariants() const;

 private:
  // The scrub of logs_[log_index_].
  struct Visit {
    explicit Visit(VolumeLog& log) : cursor(log, 0), last_lsn(log.get_last_lsn()) {}

    LogCursor cursor;
    Lsn last_lsn;  // Later records wait for the next pass, so that a busy volume's visit ends.
    size_t corrupt_record_count = 0;
  };

  void run_slice();
  // Returns whether the pass over all logs has ended.
  bool scrub_records();
  void scrub_record(VolumeLog& log, CachedRecord& record);

  Reactor& reactor_;
  ShardCache& cache_;
  const std::unique_ptr<MirrorLink>& link_;
  FrameEraser eraser_{cache_};
  std::vector<VolumeLog*> logs_;
  size_t log_index_ = 0;
  std::optional<Visit> visit_;
  TimePoint next_pass_time_ = reactor_.get_time();
  std::unique_ptr<Timer> timer_;
};

}  // namespace dyad
