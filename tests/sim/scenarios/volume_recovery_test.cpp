// A recovery with accepted data loss, from each volume mode.
#include "sim/array/home_faults.h"
#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

Status restart_and_submit_consent(IdleScenario& scenario) {
  scenario.array.heal();
  RETURN_IF_ERROR(scenario.array.run_for(1s));
  const ArrayView view = scenario.a.get_control_plane()->get_view();
  EXPECT_EQ(view.volumes.at(1).state, RedundancyState::offline);
  scenario.administrator.submit_edit("accept data loss", [view](wire::ArrayConfig& config) {
    for (wire::VolumeConfig& volume : *config.mutable_volumes()) {
      volume.mutable_data_loss_consent()->set_epoch(view.volumes.at(volume.id()).epoch);
      volume.mutable_data_loss_consent()->set_cache_id(view.controllers[0].report.cache_id());
    }
    return Status();
  });
  return {};
}

class VolumeRecovery : public testing::TestWithParam<VolumeMode> {
 protected:
  static constexpr uint64_t cache_only_block_count = 200;

  // Leaves volume 1 in the tested mode, with records that only the caches hold.
  Status enter_mode_with_cache_only_records() {
    Administrator& administrator = scenario_.administrator;
    RETURN_IF_ERROR(scenario_.write_blocks(cache_only_block_count).status());
    if (GetParam() == VolumeMode::solo) {
      scenario_.b.kill();
    } else if (GetParam() == VolumeMode::journaled) {
      administrator.start_activation();
    }
    return scenario_.wait_for_mode(GetParam());
  }

  Status accept_data_loss() {
    RETURN_IF_ERROR(restart_and_submit_consent(scenario_));
    return array_.wait_until_settled();
  }

  SlowDestageScenario scenario_{
      SlowDestageScenario::make_options(/*format_level=*/2, /*has_batteries=*/false)};
  SimulatedArray& array_ = scenario_.array;
};

INSTANTIATE_TEST_SUITE_P(, VolumeRecovery,
                         testing::Values(VolumeMode::mirrored, VolumeMode::solo,
                                         VolumeMode::journaled),
                         [](const auto& test) { return std::string(to_string(test.param)); });

TEST_P(VolumeRecovery, KeepsJournaledWritesAndLaterOnes) {
  constexpr BlockAddress journaled_block{.block_index = 500};
  constexpr BlockAddress later_block{.block_index = 501};
  ASSERT_OK(enter_mode_with_cache_only_records());
  ASSERT_OK_AND_ASSIGN(const history::WriteId journaled_contents,
                       array_.write_block(journaled_block));
  scenario_.cut_power_of_controllers();
  ASSERT_OK(accept_data_loss());
  EXPECT_GT(get_recovery_record(array_, 1).epoch_starts.back().first_lsn,
            cache_only_block_count + 1);
  if (GetParam() != VolumeMode::mirrored) {
    scenario_.expect_contents(journaled_block, journaled_contents);
  }

  scenario_.b.kill();
  ASSERT_OK(scenario_.wait_for_mode(VolumeMode::solo));
  ASSERT_OK_AND_ASSIGN(const history::WriteId later_contents, array_.write_block(later_block));
  scenario_.a.kill();
  scenario_.b.start();
  scenario_.expect_contents(later_block, later_contents);
}

TEST(LostCache, BringsNoWriteBackIfItReappearsAfterTheCutover) {
  SlowDestageScenario scenario(
      SlowDestageScenario::make_options(/*format_level=*/2, /*has_batteries=*/true));
  SimulatedArray& array = scenario.array;
  ASSERT_OK(array.write_block({}));
  scenario.b.kill();
  const CacheImage lost_cache = scenario.b.get_cache().copy_file();
  scenario.a.replace_with_spare();
  scenario.b.replace_with_spare();
  ASSERT_OK(restart_and_submit_consent(scenario));
  ASSERT_OK(array.wait_until_settled());
  // This state has no checkpoint yet, which waits for the destage of a later write.
  constexpr BlockAddress later_block{.volume_id = 1, .block_index = 256};
  EnclosureNode& enclosure_node = array.get_enclosure();
  enclosure_node.get_storage_faults().failed_drive_index =
      HomeFaults(array).locate_page(later_block).drive_index;
  ASSERT_OK(array.write_block(later_block));
  scenario.a.kill();
  scenario.b.restore_cache(lost_cache);
  enclosure_node.kill();
  enclosure_node.get_media().state.table.reservations.at(1).marker = 0;
  enclosure_node.start();
  scenario.a.start();
  ASSERT_OK(scenario.wait_for_mode(VolumeMode::solo));

  scenario.b.start();
  ASSERT_OK(scenario.wait_for_mode(VolumeMode::mirrored));
  scenario.a.kill();
  ASSERT_EQ(array.get_reservation(1).marker, 0);
  scenario.expect_contents({}, history::zero_contents);
}

}  // namespace
}  // namespace dyad::sim
