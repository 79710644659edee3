#pragma once

#include <deque>

#include "controller/datapath/journal/copy_reader.h"

namespace dyad {

// Reads the journal in a volume's ring. A scan reads ahead only as far as a lookup needs.
class RingReader final : public CopyReader {
 public:
  RingReader(DriveQueue& queue, const DriveTarget& target) : port_(queue, target, *this) {}

  void start_scan(Lsn first_lsn, JournalEvidence evidence) override;
  DescriptorLookup find_descriptor(Lsn lsn) override;

 private:
  CopyLocation locate_copy(const RecordDescriptor& descriptor, size_t copy_index) override;
  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;
  Lsn get_last_known_lsn() const { return std::max(last_intact_lsn_, evidence_->get_commit_lsn()); }
  Lsn get_scan_end_lsn() const;
  // Returns whether the scan is so far past the last record that it reads only allocated space.
  bool is_skipping_holes() const;
  // Maps the positions from scan_lsn_ to the end of their stripe unit or of the ring.
  DriveRange map_next_entries() const;
  void skip_known_holes();
  void read_descriptors();
  void add_hole(DriveStatus status, Bytes result);
  void add_entries(DriveStatus status, Bytes data);
  void add_entry(Finding finding, RecordDescriptor descriptor);
  Finding classify_entry(const RecordDescriptor& entry, Lsn position);

  DrivePort port_;
  std::deque<DescriptorLookup> entries_;  // Those that are not `absent`. The LSN is the position.
  Lsn scan_lsn_ = 0;                      // The first position that has not been read.
  Lsn last_intact_lsn_ = 0;
  Lsn last_mark_position_ = 0;
  std::optional<Lsn> submitted_lsn_;  // The first position of the command in flight.
  Lsn single_sector_end_lsn_ = 0;     // A larger read below this position had a media error.
  bool can_find_holes_ = false;
  std::array<std::optional<Extent>, drive_count> holes_;  // The last that was found on each drive.
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace dyad
