#pragma once

#include <map>

#include "controller/datapath/home/drive_task.h"

namespace dyad {

// A page of a volume's home area, or a sector of its metadata.
struct StoredBlock {
  enum Area : uint8_t { data, metadata };

  Area area = data;
  uint64_t offset_bytes = 0;

  auto operator<=>(const StoredBlock&) const = default;
};

// Distinguishes a bad sector, which only a write can clear, from an outage of its drive.
//
// Each round of a test reads, at random, either the block or a probe sector on the same drive. The
// block is bad if every read of it fails and every read of the probe succeeds. A drive whose errors
// do not depend on the address passes each round with probability 1/2, however it flaps.
class BadSectorDetector {
 public:
  BadSectorDetector(HomeContext& context, const DriveTarget& data_target,
                    const DriveTarget& metadata_target)
      : context_(context), data_target_(data_target), metadata_target_(metadata_target) {}

  // Call it after a read of `block` has failed. Returns whether a recent test has found it bad, and
  // otherwise starts one.
  bool confirm_bad_block(StoredBlock block);
  // Call it when a bad block is overwritten.
  void forget_block(StoredBlock block) { verdict_times_.erase(block); }
  bool is_testing() const { return runner_.is_running(); }

 private:
  Task<DriveStatus> test_suspects();
  // Returns whether the round's outcome is that of a bad sector.
  Task<bool> run_round(StoredBlock block, uint32_t round_index);

  HomeContext& context_;
  const DriveTarget& data_target_;
  const DriveTarget& metadata_target_;
  std::map<StoredBlock, uint32_t> round_counts_;    // Of the blocks under test.
  std::map<StoredBlock, TimePoint> verdict_times_;  // Of the bad blocks.
  TaskRunner runner_;
};

}  // namespace dyad
