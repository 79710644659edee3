#include "controller/datapath/volume/volume_journal.h"

#include "common/base/check.h"

namespace dyad {

void VolumeJournal::start() {
  const RecoveryRecord& record = assignment_.record;
  if (sink_ == nullptr) {
    const Lsn start_lsn = std::min(record.has_journal() ? record.journal_start_lsn : UINT64_MAX,
                                   log_.get_commit_lsn() + 1);
    sink_ = storage_.create_journal_sink(start_lsn);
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
    reader_ = storage_.create_journal_reader();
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
  return may_trim && storage_.trim_journal();
}

Lsn VolumeJournal::get_urgent_lsn() const {
  return std::max(storage_.get_urgent_lsn(), get_single_copy_lsn());
}

Lsn VolumeJournal::get_single_copy_lsn() const {
  const RecoveryRecord& record = assignment_.record;
  return record.has_journal() ? record.journal_start_lsn - 1 : 0;
}

size_t VolumeJournal::count_unjournaled_records() const {
  return first_journaled_ ? first_journaled_->get_preceding_count() : log_.get_record_count();
}

void VolumeJournal::check_invariants() const {
  DCHECK(is_active() || !first_journaled_);
  if (sink_ != nullptr) {
    DCHECK(!assignment_.record.has_journal() ||
           sink_->is_in_pool() == assignment_.record.uses_journal_pool);
    sink_->check_invariants();
  }
}

}  // namespace dyad
