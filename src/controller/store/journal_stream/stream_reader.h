#pragma once

#include <set>

#include "controller/datapath/cache/volume_log.h"
#include "controller/datapath/journal/journal_reader.h"
#include "controller/store/journal_stream/index_loader.h"

namespace dyad::journal_stream {

// Reads one volume's journal through the index that all volumes share.
class StreamReader final : public JournalReader {
 public:
  StreamReader(SegmentList& segments, IndexLoader& loader, GroupReader& reader,
               const VolumeLog& log, FamilyCipher& cipher, Callback<void()> on_progress);

  void start_scan(Lsn first_lsn, JournalEvidence evidence) override;
  DescriptorLookup find_descriptor(Lsn lsn) override;
  void request_data(const RecordDescriptor& descriptor) override;
  bool poll() override;

 private:
  // A record has several if it was journaled again, or copied forward.
  struct Copy {
    SegmentHandle segment;
    const RecordRun* run = nullptr;
  };

  // Returns the runs that have `lsn`, newest first. They are valid until the callback ends.
  std::span<const Copy> find_copies(Lsn lsn);
  RecordDescriptor get_descriptor(const RecordRun& run, Lsn lsn) const;
  void collect_evidence();
  Task<> report_load();
  Task<> load_data(RecordDescriptor descriptor);
  // Returns the best result of any copy. If it is `intact`, `data` is decrypted and verified.
  Task<ReadResult> read_copies(const RecordDescriptor& descriptor, MutableBytes data);

  SegmentList& segments_;
  IndexLoader& loader_;
  GroupReader& reader_;
  const VolumeLog& log_;
  FamilyCipher& cipher_;
  Callback<void()> on_progress_;
  bool has_evidence_ = false;
  // `copies_` holds for the LSNs from the first up to the end, at this version of the index.
  std::vector<Copy> copies_;
  Lsn copies_first_lsn_ = 0;
  Lsn copies_end_lsn_ = 0;
  uint64_t copies_version_ = 0;
  std::set<std::pair<Lsn, Epoch>> requested_records_;
  std::deque<RecordDescriptor> waiting_requests_;
  TaskGroup loads_;
  TaskGroup tasks_;
};

}  // namespace dyad::journal_stream
