// A deleted volume's data leaves the journal pool.
#include "lab/history/sector_data.h"
#include "sim/scenarios/request_loop.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

enum class ErasureInterruption : uint8_t { none, before_deletion, after_deletion };

class PoolErasure : public testing::TestWithParam<ErasureInterruption> {};

TEST_P(PoolErasure, LeavesNoSectorOfADeletedVolumeOnTheDrives) {
  constexpr ControllerNodeOptions controller_options{.battery_backed = false};
  Scenario scenario({.controllers = {controller_options, controller_options},
                     .shard_count = 1,
                     .format_level = 3});
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.workload.stop_and_verify());
  // Each write replaces the last, so only the pool keeps them: in free, closed and active segments.
  std::vector<std::array<std::byte, sector_bytes>> markers(150);
  for (auto& marker : markers) {
    ASSERT_OK_AND_ASSIGN(const history::WriteId write_id, array.write_block({1, 0}));
    history::generate_sectors({1, 0}, write_id, marker);
    ASSERT_OK(array.write_block({3, 0}).status());
  }
  const auto count_stored_markers = [&] {
    return std::ranges::count_if(markers, [&](Bytes marker) {
      return array.get_enclosure().get_media().drives.contains_sector(marker);
    });
  };
  ASSERT_GT(count_stored_markers(), 10);

  if (GetParam() == ErasureInterruption::before_deletion) {
    scenario.a.kill();
  }
  ASSERT_TRUE(scenario.workload.remove_volume(1));
  ASSERT_OK(scenario.administrator.wait_for_result(scenario.administrator.delete_volume(1)));
  if (GetParam() == ErasureInterruption::after_deletion) {
    ASSERT_OK(array.run_for(50ms));
    scenario.a.kill();
  }
  scenario.a.start();

  ASSERT_OK(array.run_for(3s));
  EXPECT_EQ(count_stored_markers(), 0);
  EXPECT_OK(scenario.verify_and_heal());
}

INSTANTIATE_TEST_SUITE_P(, PoolErasure,
                         testing::Values(ErasureInterruption::none,
                                         ErasureInterruption::before_deletion,
                                         ErasureInterruption::after_deletion));

class SoloPoolErasure : public testing::Test, protected IdleScenario {
 protected:
  // Volume 2 is alone on its shard.
  SoloPoolErasure()
      : IdleScenario({.volumes = {{}, {}, {}}, .shard_count = 2, .format_level = 3}) {}

  Status write_marker(VolumeId volume_id) {
    ASSIGN_OR_RETURN(const history::WriteId write_id, array.write_block({volume_id, 0}));
    history::generate_sectors({volume_id, 0}, write_id, marker);
    return {};
  }

  bool is_marker_stored() {
    return array.get_enclosure().get_media().drives.contains_sector(marker);
  }

  Status delete_volume(VolumeId volume_id) {
    EXPECT_TRUE(is_marker_stored());
    EXPECT_TRUE(workload.remove_volume(volume_id));
    return administrator.wait_for_result(administrator.delete_volume(volume_id));
  }

  std::array<std::byte, sector_bytes> marker{};
};

TEST_F(SoloPoolErasure, IncludesAShardThatBootsWithNoVolume) {
  b.kill();
  ASSERT_OK(write_marker(2));
  array.heal();
  ASSERT_OK(array.wait_until_settled());
  a.kill();
  ASSERT_OK(array.wait_for_message("recovered="));
  ASSERT_OK(delete_volume(2));

  a.start();
  EXPECT_OK(array.poll_until([&] { return !is_marker_stored(); }, 5s));
}

TEST_F(SoloPoolErasure, DoesNotWaitForABusyVolumeOfThePartner) {
  a.kill();
  ASSERT_OK(array.write_block({1, 7}));
  RequestLoop writes(array, 0, {.type = OperationType::write, .length_bytes = sector_bytes}, 1,
                     500ms);
  ASSERT_OK(write_marker(3));
  array.heal();
  ASSERT_OK(array.wait_until_settled());

  ASSERT_OK(delete_volume(3));
  EXPECT_OK(array.poll_until([&] { return !is_marker_stored(); }, 5s));
}

TEST(OverloadedPoolErasure, YieldsToWaitingWritesForALimitedTime) {
  constexpr ControllerNodeOptions controller_options{.tuning = {.solo_write_through = false}};
  IdleScenario scenario({.enclosure = {.write_bytes_per_second = 2 * mib},
                         .controllers = {controller_options, controller_options},
                         .volumes = {{}, {}},
                         .cache_bytes = 64 * kib,
                         .shard_count = 2,
                         .format_level = 3});
  SimulatedArray& array = scenario.array;
  scenario.b.kill();
  ASSERT_OK_AND_ASSIGN(const history::WriteId write_id, array.write_block({2, 0}));
  std::array<std::byte, sector_bytes> marker{};
  history::generate_sectors({2, 0}, write_id, marker);
  const auto is_erased = [&] {
    return !array.get_enclosure().get_media().drives.contains_sector(marker);
  };
  ASSERT_OK(array.run_for(3s));
  RequestLoop writes(array, 0, {.type = OperationType::write, .length_bytes = 16 * kib}, 8);
  ASSERT_OK(array.run_for(100ms));
  ASSERT_TRUE(scenario.workload.remove_volume(2));
  ASSERT_OK(scenario.administrator.wait_for_result(scenario.administrator.delete_volume(2)));

  ASSERT_OK(array.run_for(2s));
  EXPECT_FALSE(is_erased());
  EXPECT_OK(array.poll_until(is_erased, 6s));
}

}  // namespace
}  // namespace dyad::sim
