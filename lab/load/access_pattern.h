#pragma once

#include "lab/history/written_ranges.h"
#include "lab/initiator/initiator.h"
#include "lab/load/distributions.h"
#include "lab/load/job.h"

namespace dyad::load {

struct TargetVolume {
  host::Namespace identity;
  std::string name;
  uint32_t history_index = 0;
};

struct BlockRange {
  const TargetVolume* volume = nullptr;
  uint64_t offset_bytes = 0;
  uint32_t length_bytes = 0;
};

struct PatternSeeds {
  uint64_t hot_block_seed = 0;  // Shared by all hosts of a run.
  uint64_t sequence_seed = 0;
};

// Chooses the volume, offset and size of each operation of one clone of a job.
class AccessPattern {
 public:
  // Fails if the job names an unknown volume, or does not fit one.
  static StatusOr<AccessPattern> create(const JobSpec& job, uint64_t clone_index,
                                        std::span<const TargetVolume> volumes, PatternSeeds seeds);

  // Makes each pass cover the written sectors of the job's volumes instead, in ascending order.
  // `volumes` must outlive the pattern.
  void restrict_to_written(const history::WrittenVolumes& volumes);

  // Returns the byte count of one pass over all regions.
  uint64_t get_pass_bytes() const;
  BlockRange draw_range(Direction direction, TimePoint scheduled_time);

 private:
  struct Region {
    const TargetVolume* volume = nullptr;
    uint64_t offset_bytes = 0;
    uint64_t length_bytes = 0;
    uint64_t drawn_bytes = 0;  // In the current pass.
    // The next sequential offset, or the count of blocks drawn from the random map.
    ByDirection<uint64_t> positions{};
    ByDirection<std::optional<ZipfDistribution>> block_distributions;
    std::span<const history::SectorInterval> written_intervals;  // Empty if it is unrestricted.
    size_t interval_index = 0;
  };

  AccessPattern(const JobSpec& job, PatternSeeds seeds)
      : job_(&job), seeds_(seeds), random_(seeds.sequence_seed) {}
  Status add_region(const TargetVolume& volume, uint64_t clone_index, size_t volume_count);
  Region& select_region(Direction direction, TimePoint scheduled_time);
  BlockRange draw_region_range(Region& region, Direction direction);
  static BlockRange draw_written_range(Region& region, uint64_t max_bytes);
  uint32_t draw_size(Direction direction);
  uint64_t draw_random_offset(Region& region, Direction direction, uint32_t length_bytes);

  const JobSpec* job_;
  PatternSeeds seeds_;
  FastRandom random_;
  std::vector<Region> regions_;
  std::optional<ZipfDistribution> volume_distribution_;
  size_t finished_region_count_ = 0;
  // With one rotation, alternating reads and writes would each reach only half of the volumes.
  ByDirection<size_t> region_indexes_{};
  ByDirection<uint64_t> drawn_counts_{};
};

}  // namespace dyad::load
