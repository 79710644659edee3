// A recovery with accepted data loss, from each volume mode.
#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

class VolumeRecovery : public testing::TestWithParam<VolumeMode> {
 protected:
  static constexpr uint64_t cache_only_block_count = 200;

  // Leaves volume 1 in the tested mode, with records that only the caches hold.
  Status enter_mode_with_cache_only_records() {
    Administrator& administrator = scenario_.administrator;
    RETURN_IF_ERROR(administrator.wait_for_result(administrator.start_upgrade(level_3_version)));
    RETURN_IF_ERROR(array_.wait_until_settled());
    RETURN_IF_ERROR(scenario_.write_blocks(cache_only_block_count).status());
    if (GetParam() == VolumeMode::solo) {
      scenario_.b.kill();
    } else if (GetParam() == VolumeMode::journaled) {
      administrator.start_activation();
    }
    return scenario_.wait_for_mode(GetParam());
  }

  Status accept_data_loss() {
    array_.heal();
    RETURN_IF_ERROR(array_.run_for(1s));
    const ArrayView view = scenario_.a.get_control_plane()->get_view();
    EXPECT_EQ(view.volumes.at(1).state, RedundancyState::offline);
    scenario_.administrator.submit_edit("accept data loss", [view](wire::ArrayConfig& config) {
      for (wire::VolumeConfig& volume : *config.mutable_volumes()) {
        volume.mutable_data_loss_consent()->set_epoch(view.volumes.at(volume.id()).epoch);
        volume.mutable_data_loss_consent()->set_cache_id(view.controllers[0].report.cache_id());
      }
      return Status();
    });
    return array_.wait_until_settled();
  }

  SlowDestageScenario scenario_{
      SlowDestageScenario::make_options(factory_version, /*has_batteries=*/false)};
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

// Early builds of release 1.3.0 left this state after a recovery in the mode `journaled`.
TEST(EarlierRecovery, WriteBelowTheStoredJournalStartSurvivesATakeover) {
  SlowDestageScenario scenario(
      SlowDestageScenario::make_options(level_3_version, /*has_batteries=*/false));
  SimulatedArray& array = scenario.array;
  EnclosureNode& enclosure_node = array.get_enclosure();
  enclosure_node.kill();
  RecoveryRecord record = get_recovery_record(array, 1);
  ASSERT_EQ(record.mode, VolumeMode::journaled);
  record.journal_start_lsn += 1000;
  ReservationTable& table = enclosure_node.get_media().state.table;
  table.reservations.at(1).value = encode_recovery_record(record);
  ++table.generation;
  enclosure_node.start();
  ASSERT_OK(array.run_for(1s));

  scenario.b.kill();
  ASSERT_OK(scenario.wait_for_mode(VolumeMode::solo));
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.write_block({}));
  scenario.a.kill();
  scenario.b.start();
  scenario.expect_contents({}, contents);
}

}  // namespace
}  // namespace dyad::sim
