#pragma once

#include "lab/history/sector_data.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {

// Two volumes, one on each controller, whose records all fit in the cache.
struct CacheScenario : Scenario {
  using Sector = std::array<std::byte, sector_bytes>;

  explicit CacheScenario(uint64_t seed)
      : Scenario({.seed = seed,
                  .controllers = {controller_options, controller_options},
                  .volumes = std::vector<VolumeOptions>(2),
                  .cache_bytes = mib,
                  .shard_count = 1 + static_cast<uint32_t>(seed / 3 % 2)}) {
    EXPECT_OK(workload.stop_and_verify());
  }

  // Writes a block, and returns its first sector.
  StatusOr<Sector> write_marker(BlockAddress address = {}) {
    ASSIGN_OR_RETURN(const history::WriteId write_id, array.write_block(address));
    Sector sector;
    history::generate_sectors({address.volume_id, address.block_index * page_bytes / sector_bytes},
                              write_id, sector);
    return sector;
  }

  // Until SimulatedArray::heal.
  void prevent_destage() {
    array.get_enclosure().get_storage_faults().failing_extent = {0, simulated_drive_bytes};
  }

  // Ends both controllers before either can record the other's exit.
  void kill_both_controllers() {
    a.kill();
    b.kill();
  }

  size_t count_messages(std::string_view text) {
    return array.get_simulation().count_messages(text);
  }

  static constexpr ControllerNodeOptions controller_options{
      .tuning = {.destage_threshold_percent = 90}};
};

}  // namespace dyad::sim
