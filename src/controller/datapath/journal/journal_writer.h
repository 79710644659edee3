#pragma once

#include "controller/datapath/cache/log_cursor.h"
#include "controller/datapath/drive_io/drive_port.h"

namespace dyad {

constexpr uint32_t descriptors_per_sector = sector_bytes / descriptor_bytes;
using DescriptorSector = std::array<RecordDescriptor, descriptors_per_sector>;

// Copies a volume's uncommitted records to its journal with FUA.
//
// A record's data and its descriptor are written concurrently, so after a power loss a descriptor
// may exist without its data. Recovery therefore checks the data of every record that no later
// descriptor shows to be committed. A descriptor is added by rewriting its sector, which is atomic.
class JournalWriter : private DriveCompletionHandler {
 public:
  // Starts above the log's commit_lsn. `first_sector` has the descriptors that the journal already
  // holds in the sector of that LSN.
  JournalWriter(VolumeLog& log, DriveQueue& queue, const DriveTarget& target,
                const DescriptorSector& first_sector, Callback<void()> on_progress);

  Lsn get_durable_lsn() const { return durable_lsn_; }
  bool has_had_drive_error() const { return failed_lsn_ != 0; }
  bool is_connected() const { return port_.can_submit(1); }
  // Returns whether a record appended now would be submitted without delay.
  bool is_ready() const {
    return !retry_time_ && port_.can_start_request() &&
           log_.get_last_lsn() - durable_lsn_ < max_pending_record_count;
  }

  // Submits new records below `limit_lsn`, a multiple of descriptors_per_sector. Returns whether
  // some are left for a later call.
  bool poll(Lsn limit_lsn);

 private:
  static constexpr uint64_t max_pending_record_count = 256;

  // The commands for consecutive records whose descriptors share a sector.
  struct Batch {
    Lsn last_lsn = 0;
    uint32_t command_count = 0;
  };

  void submit_batch();
  Lsn submit_adjacent_records(uint64_t batch_sequence, uint32_t& command_count);
  void on_drive_completion(uint64_t batch_sequence, DriveStatus status, Bytes data) override;
  Batch& get_batch(uint64_t sequence) { return batches_[sequence % batches_.size()]; }

  VolumeLog& log_;
  DrivePort port_;
  Callback<void()> on_progress_;
  LogCursor submitted_;
  LogCursor durable_;
  Lsn durable_lsn_;
  Lsn failed_lsn_ = 0;  // The last one that was logged.
  DescriptorSector submitted_sector_;
  DescriptorSector durable_sector_;
  std::array<Batch, 64> batches_;
  uint64_t submitted_batch_count_ = 0;
  uint64_t durable_batch_count_ = 0;
  std::optional<TimePoint> retry_time_;
};

}  // namespace dyad
