#pragma once

#include "common/base/check.h"
#include "controller/store/journal_stream/segment_reclaimer.h"

namespace dyad::journal_stream {

// Journals one volume. An acknowledged group has its parity, so it needs no commit mark (S5).
class StreamSink final : public JournalSink {
 public:
  StreamSink(const SegmentList& segments, GroupAppender& appender,
             const SegmentReclaimer& reclaimer, VolumeLog& log, FamilyCipher& cipher,
             RecordKeyFunction get_key, Callback<void()> on_progress)
      : segments_(segments),
        appender_(appender),
        reclaimer_(reclaimer),
        source_(log, cipher, std::move(get_key), std::move(on_progress)) {
    appender.add_source(source_);
  }
  ~StreamSink() override { appender_.remove_source(source_); }

  Lsn get_durable_lsn() const override { return source_.durable_lsn; }
  Lsn get_marked_lsn() const override { return source_.durable_lsn; }
  bool has_been_rejected() const override { return appender_.is_blocked(); }
  // StoreDrives repeats commands after a lost connection.
  bool is_connected() const override { return true; }
  bool is_ready() const override {
    return !appender_.is_blocked() &&
           source_.log.get_last_lsn() - source_.durable_lsn < max_undurable_record_count;
  }
  // A volume that cannot checkpoint leaves most of the journal to the others.
  bool has_space(Lsn /*last_lsn*/, bool is_checkpoint_stalled) const override {
    const uint64_t pending_count =
        appender_.get_pending_record_count() + source_.log.get_last_lsn() - source_.queued_lsn;
    return !reclaimer_.is_full() &&
           segments_.estimate_segment_count(pending_count) <= segments_.get_root_headroom() &&
           !(is_checkpoint_stalled && get_pressure() >= JournalPressure::filling);
  }
  JournalPressure get_pressure() const override { return reclaimer_.get_pressure(); }

  // While it returns true, ticks poll the volume, so a takeover notices has_been_rejected.
  bool poll() override {
    appender_.poll_source(source_);
    return source_.submitted_lsn < source_.queued_lsn;
  }
  void note_waiting_bulk() override { appender_.note_waiting_bulk(); }
  void write_commit_mark() override {}

  void check_invariants() const override {
    DCHECK_LE(source_.log.get_commit_lsn(), source_.durable_lsn);
    DCHECK_LE(source_.durable_lsn, source_.submitted_lsn);
    DCHECK_LE(source_.submitted_lsn, source_.queued_lsn);
    DCHECK_LE(source_.queued_lsn, source_.log.get_last_lsn());
  }

 private:
  // A busy disk commits a group in 20 to 150 ms, and one volume may have 20,000 writes/s.
  static constexpr uint64_t max_undurable_record_count = 3072;

  const SegmentList& segments_;
  GroupAppender& appender_;
  const SegmentReclaimer& reclaimer_;
  RecordSource source_;
};

}  // namespace dyad::journal_stream
