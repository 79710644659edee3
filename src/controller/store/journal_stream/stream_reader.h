#pragma once

#include <set>

#include "controller/datapath/cache/volume_log.h"
#include "controller/datapath/journal/journal_reader.h"
#include "controller/store/journal_stream/index_loader.h"
#include "controller/store/journal_stream/record_locator.h"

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
  RecordLocator locator_{segments_, log_.get_volume_id()};
  std::set<std::pair<Lsn, Epoch>> requested_records_;
  std::deque<RecordDescriptor> waiting_requests_;
  TaskGroup loads_;
  TaskGroup tasks_;
};

}  // namespace dyad::journal_stream
