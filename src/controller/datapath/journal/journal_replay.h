#pragma once

#include <deque>

#include "controller/datapath/journal/journal_writer.h"

namespace dyad {

// Extends a volume's log with what its journal holds, for a takeover in solo mode (safety rule 7).
//
// Records that a later descriptor shows to be committed enter the log as journal-only, without
// their data. The rest, the tail, is read and checked, and the log ends before the first record
// that is missing or torn. The tail is left uncommitted, for the new owner to journal again.
class JournalReplay : private DriveCompletionHandler {
 public:
  // `make_frame_available` returns false if the cache is full.
  JournalReplay(VolumeLog& log, DriveQueue& queue, const DriveTarget& target, RecoveryRecord record,
                Callback<bool()> make_frame_available);

  // Returns nullopt while there is more to do. A replay that failed may be run again.
  std::optional<Status> poll();

  // After success, returns the `first_sector` for a JournalWriter.
  const DescriptorSector& get_commit_sector() const { return commit_sector_; }

 private:
  enum class Phase : uint8_t { scanning, reading_tail, reading_commit_sector, done };

  void submit_reads();
  void read_descriptors();
  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;
  void scan_descriptors(Lsn first_lsn, Bytes data);
  void insert_committed_records();
  void insert_tail_record(const RecordDescriptor& descriptor, Bytes data);
  void end_scan();

  VolumeLog& log_;
  DrivePort port_;
  const RecoveryRecord record_;
  Callback<bool()> make_frame_available_;
  Phase phase_ = Phase::scanning;
  Status error_;
  bool has_skipped_record_ = false;
  uint32_t command_count_ = 0;
  uint64_t chunk_record_count_ = journal_capacity_granularity;
  Lsn end_lsn_;           // The last LSN of the log, as far as is known.
  Lsn known_commit_lsn_;  // The highest LSN that is known to be committed.
  std::deque<RecordDescriptor> tail_;
  size_t submitted_tail_count_ = 0;
  DescriptorSector commit_sector_{};
};

}  // namespace dyad
