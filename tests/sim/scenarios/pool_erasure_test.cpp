// A deleted volume's data leaves the journal pool.
#include "lab/history/sector_data.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

enum class ErasureInterruption : uint8_t { none, before_deletion, after_deletion };

class PoolErasure : public testing::TestWithParam<ErasureInterruption> {};

TEST_P(PoolErasure, LeavesNoSectorOfADeletedVolumeOnTheDrives) {
  constexpr ControllerNodeOptions controller_options{.battery_backed = false};
  Scenario scenario({.controllers = {controller_options, controller_options},
                     .shard_count = 1,
                     .initial_version = level_3_version});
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

}  // namespace
}  // namespace dyad::sim
