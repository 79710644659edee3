// What the tests of the home extents and their metadata share.
#pragma once

#include "controller/control_plane/lost_blocks.h"
#include "sim/array/home_faults.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {

constexpr Duration test_scrub_interval = 5s;
constexpr BlockAddress tested_block{.volume_id = 1, .block_index = 5};
constexpr BlockAddress neighbor_block{.volume_id = 1, .block_index = 6};

inline ArrayOptions make_home_options(uint32_t format_level, VolumeOptions first_volume = {}) {
  ArrayOptions options{.volumes = {first_volume, {}, {}}, .cache_bytes = 4 * mib, .shard_count = 1};
  options.format_level = format_level;
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.tuning.drive_scrub_interval = test_scrub_interval;
  }
  return options;
}

// Level 2, with a scrub that does not begin during a test.
inline ArrayOptions make_unscrubbed_options(VolumeOptions first_volume = {}) {
  ArrayOptions options = make_home_options(2, first_volume);
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.tuning.drive_scrub_interval = 1h;
  }
  return options;
}

// A scenario whose workload has stopped.
struct HomeScenario : Scenario {
  explicit HomeScenario(ArrayOptions options = make_home_options(3))
      : Scenario(std::move(options)) {
    EXPECT_OK(workload.stop_and_verify());
  }

  ArrayView get_owner_view() {
    return array.get_controller(array.get_owner(1)).get_control_plane()->get_view();
  }

  Status wait_until_destaged() {
    RETURN_IF_ERROR(array.run_for(200ms));  // The reports lag.
    return array.poll_until(
        [&] {
          return std::ranges::all_of(get_owner_view().controllers, [](const ControllerView& view) {
            return view.report.dirty_bytes() == 0;
          });
        },
        10s);
  }

  Status write_home(BlockAddress block) {
    RETURN_IF_ERROR(array.write_block(block).status());
    return wait_until_destaged();
  }

  StatusOr<history::WriteId> run_sector_io(OperationType type, uint32_t sector) {
    return array.run_io({type, tested_block.volume_id,
                         tested_block.block_index * page_bytes + sector * sector_bytes,
                         sector_bytes});
  }

  // A new epoch reads all metadata from the drives.
  Status change_owner() {
    return run_command(administrator.move_volume(1, get_partner(array.get_owner(1))));
  }

  Status run_command(const CommandResult& command) {
    RETURN_IF_ERROR(administrator.wait_for_result(command));
    return array.wait_until_settled();
  }

  Status activate_level_3() { return run_command(administrator.start_activation()); }

  Status wait_for_loss_report(const std::string& expected_text) {
    return array.poll_until([&] { return describe_lost_blocks(get_owner_view()) == expected_text; },
                            3 * test_scrub_interval);
  }

  void corrupt_block(BlockAddress block) {
    faults.corrupt_range(faults.locate_page(block));
    faults.allow_loss(block);
  }

  Status activate_and_corrupt_block(BlockAddress block) {
    RETURN_IF_ERROR(activate_level_3());
    RETURN_IF_ERROR(write_home(block));
    corrupt_block(block);
    return {};
  }

  // The discard is destaged, and its data stays allocated. array.heal() starts the nodes again.
  Status discard_and_kill_nodes(BlockAddress block, uint32_t length_bytes = page_bytes) {
    array.get_enclosure().get_storage_faults().extra_deallocation_delay = 1h;
    RETURN_IF_ERROR(array
                        .run_io({OperationType::deallocate, block.volume_id,
                                 block.block_index * page_bytes, length_bytes})
                        .status());
    RETURN_IF_ERROR(wait_until_destaged());
    a.kill();
    b.kill();
    array.get_enclosure().kill();
    return {};
  }

  Status restart_with_failed_drive(uint32_t drive_index) {
    array.heal();
    array.get_enclosure().get_storage_faults().failed_drive_index = drive_index;
    return array.poll_until([&] { return array.is_redundant(); }, 10s);
  }

  bool is_deallocated(BlockAddress block) const {
    return faults.read_range(faults.locate_page(block)) == std::vector<std::byte>(page_bytes);
  }

  HomeFaults faults{array};
};

inline std::string describe_loss(BlockAddress block) {
  return fmt::format("1 block(s) of 4 KiB are lost, such as the one at offset {} of volume 'vol1'",
                     block.block_index * page_bytes);
}

}  // namespace dyad::sim
