#pragma once

#include <optional>

#include "common/base/callback.h"
#include "common/format/record.h"
#include "controller/datapath/journal/journal_evidence.h"

namespace dyad {

// Reads one volume's journal. Commands that a lost connection interrupts are repeated, so callers
// see only what the drives hold.
class JournalReader {
 public:
  struct DescriptorLookup {
    Finding finding = Finding::absent;
    RecordDescriptor descriptor{};  // Valid if it is `intact`.
  };

  virtual ~JournalReader() = default;

  // Begins a pass over the descriptors from `first_lsn` on.
  virtual void start_scan(Lsn first_lsn, JournalEvidence evidence) = 0;
  // `lsn` must not decrease within a pass. A void record is `absent`. If the result is `absent` or
  // `corrupt`, get_evidence decides finally whether the record is damaged.
  virtual DescriptorLookup find_descriptor(Lsn lsn) = 0;
  JournalEvidence& get_evidence() { return *evidence_; }

  // Reads the record's data and passes the result to on_data, from a later poll or completion. The
  // data is `intact` only if it matches the descriptor's checksum and its copy's digest.
  virtual void request_data(const RecordDescriptor& descriptor) = 0;
  Callback<void(const RecordDescriptor&, Finding, Bytes)> on_data;

  // Submits the requested reads. Returns whether any is outstanding.
  virtual bool poll() = 0;

 protected:
  std::optional<JournalEvidence> evidence_;
};

}  // namespace dyad
