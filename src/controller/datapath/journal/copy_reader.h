#pragma once

#include <map>

#include "controller/datapath/drive_io/drive_port.h"
#include "controller/datapath/journal/journal_reader.h"
#include "controller/datapath/journal/record_digest.h"

namespace dyad {

// Reads a journal that stores whole copies of each record. A subclass knows where they are.
class CopyReader : public JournalReader, protected DriveCompletionHandler {
 public:
  void request_data(const RecordDescriptor& descriptor) override;
  bool poll() override;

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
