#pragma once

#include "controller/datapath/journal/copy_reader.h"
#include "controller/datapath/journal_pool/journal_pool.h"

namespace dyad {

// Reads one volume's journal from both halves of the pool. It keeps what its scans found, so
// the write path records no locations.
class PoolReader final : public CopyReader {
 public:
  PoolReader(JournalPool& pool, DriveQueue& queue, const VolumeLog& log,
             Callback<void()> on_progress);
  ~PoolReader() override { pool_.cancel_scan(log_.get_volume_id()); }

  void start_scan(Lsn first_lsn, JournalEvidence evidence) override;
  DescriptorLookup find_descriptor(Lsn lsn) override;

  // The pool calls these two.
  void add_entry(const PoolEntry& entry);
  void end_scan(bool has_unreadable_segment, std::optional<TimePoint> rescan_time);

 private:
  void request_scan();
  bool has_copy(const PoolEntry& entry) const;
  CopyLocation locate_copy(const RecordDescriptor& descriptor, size_t copy_index) override;
  // Returns the result for a record whose known copies have all been read. May request a scan.
  Finding find_further_copy(Lsn lsn);

  JournalPool& pool_;
  const VolumeLog& log_;
  Callback<void()> on_progress_;
  std::array<DrivePort, 2> ports_;
  std::multimap<Lsn, PoolEntry> records_;
  Lsn covered_lsn_ = 0;  // The records up to it were committed before the last scan began.
  std::optional<TimePoint> rescan_time_;  // Set if read errors left the last scan incomplete.
  bool is_scanning_ = false;
  bool may_lack_tail_ = false;
};

}  // namespace dyad
