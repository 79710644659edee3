#include "controller/datapath/volume/volume_journal.h"

#include "controller/datapath/journal/ring_reader.h"
#include "controller/datapath/journal/ring_writer.h"
#include "controller/datapath/journal_pool/pool_reader.h"
#include "controller/datapath/journal_pool/pool_sink.h"
#include "controller/datapath/volume/shard_context.h"

namespace dyad {
namespace {

// A journal longer than this makes its destage urgent, which bounds the next takeover's replay.
constexpr uint64_t max_idle_journal_record_count = 16384;

}  // namespace

VolumeJournal::VolumeJournal(ShardContext& shard, VolumeLog& log,
                             const VolumeAssignment& assignment, std::function<void()> on_progress)
    : shard_(shard),
      log_(log),
      assignment_(assignment),
      on_progress_(std::move(on_progress)),
      ring_space_(log, shard.background_drives, assignment.target) {}

void VolumeJournal::start() {
  const RecoveryRecord& record = assignment_.record;
  if (sink_ == nullptr) {
    const Lsn start_lsn = std::min(record.has_journal() ? record.journal_start_lsn : UINT64_MAX,
                                   log_.get_commit_lsn() + 1);
    is_in_pool_ = record.has_journal() ? record.uses_journal_pool : assignment_.should_use_pool;
    if (is_in_pool_) {
      sink_ = std::make_unique<PoolSink>(*shard_.journal_pool, log_, assignment_.target.epoch,
                                         start_lsn, on_progress_);
    } else {
      sink_ = std::make_unique<RingWriter>(log_, shard_.foreground_drives, assignment_.target,
                                           ring_space_, start_lsn, on_progress_);
    }
  }
  if (!first_journaled_ && record.has_journal() && assignment_.is_established()) {
    first_journaled_.emplace(log_, record.journal_start_lsn - 1);
  }
}

void VolumeJournal::stop() {
  sink_.reset();
  reader_.reset();
  first_journaled_.reset();
}

JournalReader& VolumeJournal::get_reader() {
  if (reader_ == nullptr && assignment_.record.uses_journal_pool) {
    reader_ = std::make_unique<PoolReader>(*shard_.journal_pool, shard_.foreground_drives, log_,
                                           on_progress_);
  } else if (reader_ == nullptr) {
    reader_ = std::make_unique<RingReader>(shard_.foreground_drives, assignment_.target);
  }
  return *reader_;
}

bool VolumeJournal::poll() {
  DEBUG_ONLY(check_invariants());
  const bool has_reads = reader_ != nullptr && reader_->poll();
  if (sink_ == nullptr) {
    return has_reads;
  }
  const bool has_writes = sink_->poll();
  sink_->write_commit_mark();
  return has_writes || has_reads;
}

bool VolumeJournal::tick(bool may_trim) {
  if (sink_ != nullptr) {
    sink_->write_commit_mark();
  }
  if (reader_ != nullptr && log_.is_complete() && !log_.has_corrupt_records()) {
    reader_.reset();
  }
  return may_trim && ring_space_.trim();
}

Lsn VolumeJournal::get_urgent_lsn() const {
  const RecoveryRecord& record = assignment_.record;
  const JournalPool* pool = shard_.journal_pool;
  const Lsn oldest_segment_lsn =
      pool != nullptr ? pool->get_allocator().get_urgent_lsn(log_.get_volume_id()) : 0;
  if (!record.has_journal()) {
    // The partner cannot erase a segment that has records of this volume's earlier epochs.
    const Lsn erasure_lsn = pool != nullptr ? pool->get_erasure_lsn(log_.get_volume_id()) : 0;
    return std::max(oldest_segment_lsn, std::min(erasure_lsn, assignment_.get_inherited_lsn()));
  }
  // Inherited records can be in the other half, whose holder cannot destage them.
  const Lsn inherited_lsn = record.uses_journal_pool ? assignment_.get_inherited_lsn() : 0;
  const uint64_t capacity = assignment_.target.layout.journal_record_capacity;
  const uint64_t retained_count = std::min(capacity / 4, max_idle_journal_record_count);
  return std::max({oldest_segment_lsn, inherited_lsn, record.journal_start_lsn - 1,
                   subtract_saturating(log_.get_last_lsn(), retained_count)});
}

size_t VolumeJournal::count_unjournaled_records() const {
  return first_journaled_ ? first_journaled_->get_preceding_count() : log_.get_record_count();
}

void VolumeJournal::check_invariants() const {
  DCHECK(is_active() || !first_journaled_);
  if (sink_ != nullptr) {
    DCHECK(!assignment_.record.has_journal() ||
           is_in_pool_ == assignment_.record.uses_journal_pool);
    sink_->check_invariants();
  }
}

}  // namespace dyad
