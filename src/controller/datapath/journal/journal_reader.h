#pragma once

#include <map>

#include "controller/datapath/drive_io/drive_port.h"
#include "controller/datapath/journal/journal_evidence.h"
#include "controller/datapath/journal/record_digest.h"

namespace dyad {

// Reads one volume's journal. A subclass knows where descriptors and data are. Commands that a lost
// connection interrupts are repeated, so callers see only what the drives hold.
class JournalReader : protected DriveCompletionHandler {
 public:
  struct DescriptorLookup {
    Finding finding = Finding::absent;
    RecordDescriptor descriptor{};  // Valid if it is `intact`.
  };

  // Begins a pass over the descriptors from `first_lsn` on.
  virtual void start_scan(Lsn first_lsn, JournalEvidence evidence) = 0;
  // `lsn` must not decrease within a pass. A void record is `absent`. If the result is `absent` or
  // `corrupt`, get_evidence decides finally whether the record is damaged.
  virtual DescriptorLookup find_descriptor(Lsn lsn) = 0;
  JournalEvidence& get_evidence() { return *evidence_; }

  // Reads the record's data and passes the result to on_data, from a later poll or completion. The
  // data is `intact` only if it matches the descriptor's checksum and its copy's digest.
  void request_data(const RecordDescriptor& descriptor);
  Callback<void(const RecordDescriptor&, Finding, Bytes)> on_data;

  // Submits the requested reads. Returns whether any is outstanding.
  bool poll();

 protected:
  struct CopyLocation {
    Finding finding = Finding::absent;
    DrivePort* port = nullptr;  // Its handler is this object.
    uint64_t address = 0;
    RecordDigest digest = 0;
    bool may_have_unread_mark = false;  // Wrong data is then `corrupt`.
  };

  // A record has several copies if it was journaled again. `copy_index` counts from 0.
  virtual CopyLocation locate_copy(const RecordDescriptor& descriptor, size_t copy_index) = 0;
  // The tag of a data read is the record's LSN.
  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;

  std::optional<JournalEvidence> evidence_;

 private:
  struct DataRead {
    RecordDescriptor descriptor;
    size_t copy_index = 0;
    bool is_submitted = false;
    RecordDigest digest = 0;            // Of the submitted copy.
    bool may_have_unread_mark = false;  // Likewise.
    Finding failure = Finding::absent;  // The result if no further copy is intact.
    TimePoint retry_time = TimePoint::min();
  };

  void submit_read(DataRead& read);
  void complete_read(RecordDescriptor descriptor, Finding finding, Bytes data);

  std::map<Lsn, DataRead> reads_;
};

}  // namespace dyad
