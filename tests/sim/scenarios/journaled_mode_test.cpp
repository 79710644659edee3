// Format level 3: the mode `journaled`, and the journal pool.
#include <gtest/gtest-spi.h>

#include "common/format/journal_pool_layout.h"
#include "sim/array/home_faults.h"
#include "sim/array/journal_media.h"
#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

ArrayOptions make_options_without_batteries(uint32_t format_level = 3) {
  ArrayOptions options;
  options.format_level = format_level;
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.battery_backed = false;
    controller.tuning.solo_write_through = false;
  }
  return options;
}

bool are_all_volumes_in_mode(const IdleScenario& scenario, VolumeMode mode) {
  return std::ranges::all_of(scenario.workload.get_volumes(), [&](const auto& volume) {
    const RecoveryRecord record = get_recovery_record(scenario.array, volume.first);
    const bool needs_pool = record.has_journal() && !scenario.array.get_options().has_store();
    return record.mode == mode && record.uses_journal_pool == needs_pool;
  });
}

void cut_all_power(IdleScenario& scenario) {
  scenario.a.cut_power();
  scenario.b.cut_power();
  scenario.array.get_enclosure().cut_power();
}

TEST(JournaledMode, PowerLossInAnyOrderLosesNothingAndNeedsNoOperator) {
  std::string order = "abe";
  do {
    SCOPED_TRACE(order);
    Scenario scenario(make_options_without_batteries());
    ASSERT_TRUE(are_all_volumes_in_mode(scenario, VolumeMode::journaled));
    for (const char machine : order) {
      if (machine == 'e') {
        scenario.array.get_enclosure().cut_power();
      } else {
        scenario.array.get_controller(machine == 'a' ? Slot::a : Slot::b).cut_power();
      }
      ASSERT_OK(scenario.run_under_load(200ms));
    }
    scenario.array.get_enclosure().start();
    scenario.b.start();
    ASSERT_OK(scenario.verify_and_heal());
    EXPECT_TRUE(are_all_volumes_in_mode(scenario, VolumeMode::journaled));
  } while (std::ranges::next_permutation(order).found);
}

TEST(JournaledMode, FormatLevel2StaysOfflineAfterTheSamePowerLoss) {
  Scenario scenario(make_options_without_batteries(/*format_level=*/2));
  cut_all_power(scenario);
  scenario.array.heal();
  ASSERT_OK(scenario.array.run_for(2s));
  EXPECT_EQ(scenario.a.get_control_plane()->get_view().state, RedundancyState::offline);
}

TEST(JournaledMode, IsUsedUnlessBothControllersHaveBatteries) {
  ArrayOptions options = make_options_without_batteries();
  options.controllers[0].battery_backed = true;
  EXPECT_TRUE(are_all_volumes_in_mode(Scenario(options), VolumeMode::journaled));
  options.controllers[1].battery_backed = true;
  EXPECT_TRUE(are_all_volumes_in_mode(Scenario(options), VolumeMode::mirrored));
}

TEST(JournaledMode, BeginsAtActivation) {
  Scenario scenario(make_options_without_batteries(/*format_level=*/2));
  Administrator& administrator = scenario.administrator;
  EXPECT_TRUE(are_all_volumes_in_mode(scenario, VolumeMode::mirrored));
  ASSERT_OK(administrator.wait_for_result(administrator.start_activation()));
  const auto is_protected = [&] {
    scenario.workload.start_burst(30);
    return std::ranges::all_of(
        scenario.a.get_control_plane()->get_view().volumes,
        [](const auto& entry) { return entry.second.required_record_count == 0U; });
  };
  ASSERT_OK(scenario.array.poll_until(is_protected, 10s));
  EXPECT_TRUE(are_all_volumes_in_mode(scenario, VolumeMode::journaled));

  cut_all_power(scenario);
  scenario.array.heal();
  ASSERT_OK(scenario.verify_and_heal());
}

// An activation begins the journal while the cache has records that wait for destage.
class EarlierRecords : public testing::Test, protected SlowDestageScenario {
 protected:
  static constexpr BlockAddress last_block{.volume_id = 1, .block_index = 199};

  EarlierRecords()
      : SlowDestageScenario(make_options(/*format_level=*/2, /*has_batteries=*/false)) {}

  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(block_contents, write_blocks(last_block.block_index + 1));
  }

  Status activate_journal() {
    RETURN_IF_ERROR(administrator.wait_for_result(administrator.start_activation()));
    return wait_for_mode(VolumeMode::journaled);
  }

  void fail_drive(const DriveRange& range) {
    array.get_enclosure().get_storage_faults().failed_drive_index = range.drive_index;
    ASSERT_FALSE(is_complete_on_drives());
  }

  StatusOr<history::WriteId> run_sector_io(OperationType type, uint32_t sector) {
    return array.run_io(
        {type, 1, last_block.block_index * page_bytes + sector * sector_bytes, sector_bytes});
  }

  Status lose_power_once_protected() {
    RETURN_IF_ERROR(array.poll_until([&] { return is_complete_on_drives(); }, 30s));
    cut_power_of_controllers();
    array.heal();
    return array.wait_until([&] { return array.is_redundant(); }, 30s);
  }

  history::WriteId block_contents{};
};

TEST_F(EarlierRecords, SurviveAPowerLossBesideTheirFailedDrive) {
  // This leaves two parts of the last block's record live.
  ASSERT_OK_AND_ASSIGN(const history::WriteId sector_contents,
                       run_sector_io(OperationType::write, 3));
  ASSERT_OK(activate_journal());
  fail_drive(HomeFaults(array).locate_page(last_block));

  ASSERT_OK(lose_power_once_protected());
  for (uint32_t sector = 0; sector < sectors_per_page; ++sector) {
    EXPECT_EQ(run_sector_io(OperationType::read, sector).value(),
              sector == 3 ? sector_contents : block_contents)
        << "sector=" << sector;
  }
}

TEST_F(EarlierRecords, OverwriteNoConcurrentWrite) {
  ASSERT_OK(activate_journal());
  fail_drive(HomeFaults(array).locate_node(last_block, map_root.level, 0));
  // These writes meet the copies, which are made in ascending order.
  std::map<uint64_t, history::WriteId> contents_by_index;
  for (uint64_t index = last_block.block_index; index > 0 && !is_complete_on_drives(); --index) {
    ASSERT_OK_AND_ASSIGN(contents_by_index[index], array.write_block({1, index}));
  }

  ASSERT_OK(lose_power_once_protected());
  for (const auto& [index, contents] : contents_by_index) {
    expect_contents({1, index}, contents);
  }
}

TEST_F(EarlierRecords, KnownIssueDiscardForAFailedDriveOfTheMapStaysUnprotected) {
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, 0}));
  ASSERT_OK(activate_journal());
  fail_drive(HomeFaults(array).locate_node(last_block, map_root.level, 0));
  ASSERT_OK(array.run_for(30s));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_complete_on_drives()), "is_complete_on_drives");
}

// a's half keeps the only durable copy of volume 1's block while a cycles through all its segments.
TEST(JournalPool, KeepsTheRecordsOfAVolumeThatHasMoved) {
  IdleScenario scenario(make_options_without_batteries());
  SimulatedArray& array = scenario.array;
  ASSERT_OK(array.write_block({.volume_id = 1, .block_index = 1}).status());
  array.get_enclosure().get_storage_faults().failing_extent = array.get_reservation(1).extents[0];
  ASSERT_OK_AND_ASSIGN(const history::WriteId expected_contents,
                       array.write_block({.volume_id = 1}));
  scenario.administrator.move_volume(1, Slot::b);
  scenario.administrator.move_volume(4, Slot::a);  // It is on the same shard.
  ASSERT_OK(array.wait_until(
      [&] { return array.get_owner(1) == Slot::b && array.get_owner(4) == Slot::a; }));
  const wire::JournalPoolConfig pool = array.get_stored_config().journal_pool();
  for (uint64_t count = 2 * pool.segments_per_shard() * pool.segment_bytes() / page_bytes;
       count > 0; --count) {
    ASSERT_OK(array.write_block({.volume_id = 4}).status());
  }

  cut_all_power(scenario);
  array.heal();
  ASSERT_OK(array.wait_until_settled());
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.read_block({.volume_id = 1}));
  EXPECT_EQ(contents, expected_contents);
  ASSERT_OK(scenario.workload.stop_and_verify());
}

// a's shards keep running, and never learn that b has fenced their volumes.
TEST(JournalPool, FencedOwnerCannotJournal) {
  IdleScenario scenario(make_options_without_batteries());
  SimulatedArray& array = scenario.array;
  scenario.b.kill();
  ASSERT_OK(array.wait_for_message("recovered="));
  ASSERT_OK(array.write_block({}).status());
  array.get_simulation().record_fault("hang the control reactor of a");
  scenario.a.get_process()->get_reactor(0).set_hung(true);
  scenario.b.start();
  ASSERT_OK(array.wait_for_message("recovered="));
  ASSERT_OK(array.run_for(50ms));

  ASSERT_OK(array.run_io({.type = OperationType::write, .path_index = 0}).status());
  scenario.a.kill();
  ASSERT_OK(scenario.verify_and_heal());
}

}  // namespace
}  // namespace dyad::sim
