#pragma once

#include "sim/array/journal_media.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {

// An idle array whose drives destage about 64 blocks per second, so records stay in the log.
struct SlowDestageScenario : IdleScenario {
  using IdleScenario::IdleScenario;

  static ArrayOptions make_options(uint32_t format_level, bool has_batteries) {
    ArrayOptions options;
    options.format_level = format_level;
    options.enclosure.write_bytes_per_second = 256 * kib;
    for (ControllerNodeOptions& controller : options.controllers) {
      controller.battery_backed = has_batteries;
      controller.tuning.solo_write_through = false;
    }
    options.volumes = {{.size_bytes = 4 * mib}, {.size_bytes = 4 * mib}};
    options.cache_bytes = 2 * mib;
    options.journal_record_capacity = 1024;
    return options;
  }

  // Writes the first `block_count` blocks of the volume, and returns the contents of the last.
  StatusOr<history::WriteId> write_blocks(uint64_t block_count, VolumeId volume_id = 1) {
    for (uint64_t index = 0; index + 1 < block_count; ++index) {
      RETURN_IF_ERROR(array.write_block({volume_id, index}).status());
    }
    return array.write_block({volume_id, block_count - 1});
  }

  void expect_contents(BlockAddress address, history::WriteId expected_contents) {
    ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.read_block(address));
    EXPECT_EQ(contents, expected_contents) << "block_index=" << address.block_index;
  }

  // These two refer to volume 1.
  bool is_complete_on_drives() const {
    return get_recovery_record(array, 1).is_complete_on_drives(array.get_reservation(1).marker);
  }
  Status wait_for_mode(VolumeMode mode) {
    return array.poll_until([&] { return get_recovery_record(array, 1).mode == mode; }, 5s);
  }

  void cut_power_of_controllers() {
    a.cut_power();
    b.cut_power();
  }
};

}  // namespace dyad::sim
