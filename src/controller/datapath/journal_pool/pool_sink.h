#pragma once

#include "common/base/check.h"
#include "controller/datapath/journal/journal_sink.h"
#include "controller/datapath/journal_pool/journal_pool.h"

namespace dyad {

// Journals one volume in its shard's part of the pool.
class PoolSink final : public JournalSink {
 public:
  // The pool holds the committed records from `journal_start_lsn` on.
  PoolSink(JournalPool& pool, VolumeLog& log, Epoch epoch, Lsn journal_start_lsn,
           Callback<void()> on_progress)
      : pool_(pool),
        writer_(pool.get_writer()),
        source_(log, std::move(on_progress)),
        epoch_(epoch),
        initial_error_count_(writer_.get_drive_error_count()) {
    writer_.add_source(source_);
    // An earlier release may have ended before it indexed its last records.
    source_.is_commit_mark_due =
        log.get_commit_lsn() >= std::max(journal_start_lsn, log.get_checkpoint_lsn() + 1);
  }
  ~PoolSink() override { writer_.remove_source(source_); }

  Lsn get_durable_lsn() const override { return source_.durable_lsn; }
  Lsn get_marked_lsn() const override { return source_.marked_lsn; }
  bool has_been_rejected() const override {
    return writer_.get_drive_error_count() > initial_error_count_ || pool_.is_full();
  }
  bool is_connected() const override { return writer_.get_port().can_submit(1); }
  bool is_in_pool() const override { return true; }
  bool is_ready() const override {
    return !writer_.is_retrying() && writer_.get_port().can_start_request() &&
           source_.log.get_last_lsn() - source_.durable_lsn < max_pending_record_count;
  }
  // A volume that cannot checkpoint would keep every further segment that it wrote to.
  bool has_space(Lsn /*last_lsn*/, bool is_checkpoint_stalled) const override {
    return !pool_.is_full() && !(is_checkpoint_stalled &&
                                 pool_.get_allocator().get_pressure() >= JournalPressure::filling);
  }
  JournalPressure get_pressure() const override {
    return pool_.get_allocator().get_volume_pressure(source_.log.get_volume_id());
  }

  bool poll() override {
    writer_.enqueue_source(source_);
    return source_.is_queued || source_.marked_lsn < source_.durable_lsn;
  }

  void write_commit_mark() override {
    if (source_.is_commit_mark_due) {
      writer_.add_commit_mark(source_, epoch_);
    }
    writer_.write_indexes();
  }

  void check_invariants() const override {
    DCHECK_LE(source_.log.get_commit_lsn(), source_.durable_lsn);
    DCHECK_LE(source_.durable_lsn, source_.log.get_last_lsn());
  }

 private:
  JournalPool& pool_;
  GroupWriter& writer_;
  GroupSource source_;
  const Epoch epoch_;
  const uint64_t initial_error_count_;
};

}  // namespace dyad
