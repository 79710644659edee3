// Silent damage to the home extents and their metadata at format level 3. It lets a host's read
// fail with a media error only if the read has a block that the damage can have reached.
#pragma once

#include <set>

#include "common/format/metadata_layout.h"
#include "sim/array/workload.h"

namespace dyad::sim {

class HomeFaults {
 public:
  // A fault of one kind is always detected. One in a page and another in its entry might not be.
  enum class Target : uint8_t { data, table, map };

  explicit HomeFaults(SimulatedArray& array);
  ~HomeFaults();

  DriveRange locate_page(BlockAddress block) const;
  DriveRange locate_table_sector(BlockAddress block, uint32_t copy_index = 0) const;
  DriveRange locate_node(BlockAddress block, uint32_t level, uint32_t copy_index) const;
  std::vector<std::byte> read_range(const DriveRange& range) const;
  void corrupt_range(const DriveRange& range);
  void overwrite_range(const DriveRange& range, Bytes data);

  void allow_loss(BlockAddress block) {
    allowed_losses_.emplace(block.volume_id, block.block_index);
  }
  void allow_all_losses() { allows_all_losses_ = true; }
  void forbid_losses() {
    allowed_losses_.clear();
    allows_all_losses_ = false;
  }

  // Loses, corrupts and misdirects some of the writes of `target` for the workload's blocks.
  void start_write_faults(const Workload& workload, Target target);
  void stop_write_faults() { array_.get_enclosure().set_write_fault_selector(nullptr); }

 private:
  struct Location {
    BlockAddress block;
    DriveRange range;
  };

  void add_locations(BlockAddress block);
  WriteFault select_write_fault(const DriveRange& range);
  void allow_losses_in(const DriveRange& range);

  SimulatedArray& array_;
  Random& random_;
  Target target_ = Target::data;
  std::vector<Location> locations_;
  std::set<std::pair<VolumeId, uint64_t>> allowed_losses_;
  bool allows_all_losses_ = false;
};

}  // namespace dyad::sim
