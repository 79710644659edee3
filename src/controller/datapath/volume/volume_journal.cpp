#include "controller/datapath/volume/volume_journal.h"

#include "controller/datapath/journal/ring_reader.h"
#include "controller/datapath/journal/ring_writer.h"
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
    const Lsn start_lsn =
        record.has_journal() ? record.journal_start_lsn : log_.get_commit_lsn() + 1;
    sink_ = std::make_unique<RingWriter>(log_, shard_.foreground_drives, assignment_.target,
                                         ring_space_, start_lsn, on_progress_);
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
  if (reader_ == nullptr) {
    reader_ = std::make_unique<RingReader>(shard_.foreground_drives, assignment_.target);
  }
  return *reader_;
}

bool VolumeJournal::poll() {
  DEBUG_ONLY(check_invariants());
  const bool has_reads = reader_ != nullptr && reader_->poll();
  return (sink_ != nullptr && sink_->poll()) || has_reads;
}

bool VolumeJournal::tick(bool may_trim) {
  if (sink_ != nullptr) {
    sink_->write_commit_mark();
  }
  return may_trim && ring_space_.trim();
}

Lsn VolumeJournal::get_urgent_lsn() const {
  if (!assignment_.record.has_journal()) {
    return 0;
  }
  const uint64_t capacity = assignment_.target.layout.journal_record_capacity;
  const uint64_t retained_count = std::min(capacity / 4, max_idle_journal_record_count);
  return std::max(assignment_.record.journal_start_lsn - 1,
                  subtract_saturating(log_.get_last_lsn(), retained_count));
}

size_t VolumeJournal::count_unjournaled_records() const {
  return first_journaled_ ? first_journaled_->get_preceding_count() : log_.get_record_count();
}

void VolumeJournal::check_invariants() const {
  DCHECK(is_active() || !first_journaled_);
  if (sink_ != nullptr) {
    sink_->check_invariants();
  }
}

}  // namespace dyad
