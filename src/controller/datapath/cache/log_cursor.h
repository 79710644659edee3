#pragma once

#include "common/base/work_meter.h"
#include "controller/datapath/cache/volume_log.h"

namespace dyad {

// A position between two records of a log. It stays valid while records are appended and freed.
class LogCursor {
 public:
  // Starts after the records up to `lsn`. Above the checkpoint and the first record, that takes
  // time linear in the number of later records.
  LogCursor(VolumeLog& log, Lsn lsn) : log_(log) {
    log_.cursors_.push_back(this);
    seek(lsn);
  }
  explicit LogCursor(const LogCursor& other) : log_(other.log_) {
    log_.cursors_.push_back(this);
    move_to(other.previous_, other.preceding_count_);
  }
  LogCursor& operator=(const LogCursor&) = delete;
  ~LogCursor() { std::erase(log_.cursors_, this); }

  CachedRecord* get_next() const { return log_.records_.get_successor(previous_); }
  CachedRecord* get_previous() const { return previous_; }
  size_t get_preceding_count() const { return preceding_count_; }

  void advance() { move_to(get_next(), preceding_count_ + 1); }
  void retreat() { move_to(previous_->previous, preceding_count_ - 1); }

  // For a walk that reads each record's data. Call one of them after each step.
  void prefetch_next() const {
    log_.cache_.prefetcher.prefetch_list(get_next(), &CachedRecord::next);
  }
  void prefetch_previous() const {
    log_.cache_.prefetcher.prefetch_list(previous_, &CachedRecord::previous);
  }

  void seek(Lsn lsn) {
    if (log_.records_.empty() || log_.records_.front()->descriptor.lsn > lsn ||
        lsn <= log_.get_checkpoint_lsn()) {
      move_to(nullptr, 0);
      while (get_next() != nullptr && get_next()->descriptor.lsn <= lsn) {
        advance();
      }
      return;
    }
    move_to(log_.records_.back(), log_.records_.size());
    while (previous_lsn_ > lsn) {
      retreat();
    }
  }

 private:
  friend class VolumeLog;

  void move_to(CachedRecord* previous, size_t preceding_count) {
    charge_work(record_visit_cost);
    previous_ = previous;
    previous_lsn_ = previous != nullptr ? previous->descriptor.lsn : 0;
    preceding_count_ = preceding_count;
  }

  void forget_record(const CachedRecord& record) {
    if (&record == previous_) {
      retreat();
    } else if (record.descriptor.lsn < previous_lsn_) {
      --preceding_count_;
    }
  }

  VolumeLog& log_;
  CachedRecord* previous_ = nullptr;
  Lsn previous_lsn_ = 0;
  size_t preceding_count_ = 0;
};

}  // namespace dyad
