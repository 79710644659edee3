#pragma once

#include <algorithm>

#include "common/format/record.h"
#include "common/format/recovery_record.h"

namespace dyad {

// The result of looking for a record's descriptor, or its data, in a journal.
enum class Finding : uint8_t {
  pending,  // More must be read first.
  intact,
  absent,   // An interrupted write can leave what was read.
  corrupt,  // No write leaves what was read, or the drive cannot read it.
};

// Decides whether a record that a journal lacks is torn or damaged. It does no I/O, and does not
// depend on the journal's format.
//
// A torn record was never acknowledged, and the log ends before it. A damaged record may have been
// acknowledged, so neither older data nor its LSN may be used. Evidence is only what a descriptor,
// a commit mark or a cache states. The presence of a later record is none, because writes complete
// in any order.
class JournalEvidence {
 public:
  // `commit_lsn` is what the cache and the recovery record show to be committed.
  JournalEvidence(RecoveryRecord record, Lsn commit_lsn)
      : record_(std::move(record)), commit_lsn_(commit_lsn) {}

  // Returns false, and ignores the descriptor, if its record is void (safety rule 7).
  bool add_descriptor(const RecordDescriptor& descriptor) {
    if (record_.is_cut_off(descriptor.epoch, descriptor.lsn)) {
      return false;
    }
    commit_lsn_ = std::max(commit_lsn_, descriptor.get_known_commit_lsn());
    return true;
  }

  // Adds the statement that the log of `epoch` was durable up to `lsn` before the mark was written.
  void add_commit_mark(Epoch epoch, Lsn lsn) {
    if (!record_.is_cut_off(epoch, lsn)) {
      commit_lsn_ = std::max(commit_lsn_, lsn);
    }
  }

  Lsn get_commit_lsn() const { return commit_lsn_; }
  bool is_committed(Lsn lsn) const { return lsn <= commit_lsn_; }

  // `finding` is `absent` or `corrupt`. False means torn, once all evidence has been added. Outside
  // `solo`, the replay only verifies a cache that was in sync, so an unreadable tail is no damage.
  bool is_damaged(Lsn lsn, Finding finding) const {
    return is_committed(lsn) || (finding == Finding::corrupt && !record_.has_partner());
  }

 private:
  const RecoveryRecord record_;
  Lsn commit_lsn_;
};

}  // namespace dyad
