// Controllers that have kept failing on one volume.
#include "common/base/volume_scope.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

class VolumeQuarantine : public testing::Test, protected Scenario {
 protected:
  void SetUp() override { ASSERT_OK(workload.stop_and_verify()); }

  void restart_both(std::vector<VolumeId> volume_ids_of_a, std::vector<VolumeId> volume_ids_of_b) {
    a.kill();
    b.kill();
    a.quarantined_volume_ids = std::move(volume_ids_of_a);
    b.quarantined_volume_ids = std::move(volume_ids_of_b);
    array.heal();
  }
};

TEST_F(VolumeQuarantine, BothControllersServeTheOtherVolumesAndKeepItsData) {
  restart_both({1}, {1});
  ASSERT_OK(array.run_for(3s));
  for (const VolumeId volume_id : {2, 3, 4}) {
    EXPECT_OK(array.write_block({.volume_id = volume_id}));
  }
  EXPECT_OK(array.wait_until([&] { return array.get_reservation(1).holder_boot_id == 0; }));
  restart_both({}, {});
  EXPECT_OK(verify_and_heal());
}

TEST_F(VolumeQuarantine, PartnerServesTheVolumeAlone) {
  restart_both({1}, {});
  workload.start();
  ASSERT_OK(run_under_load(3s));
  ASSERT_OK(workload.stop_and_verify());
  EXPECT_EQ(array.get_owner(1), Slot::b);
  EXPECT_FALSE(array.is_redundant());
  restart_both({}, {});
  EXPECT_OK(verify_and_heal());
}

// Both controllers have kept failing while they indexed their dirty caches.
void expect_cache_replacement(bool has_batteries, bool is_replacement_expected) {
  ArrayOptions options{.format_level = 3};
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.battery_backed = has_batteries;
  }
  Scenario scenario(options);
  SimulatedArray& array = scenario.array;
  ASSERT_OK(array.run_for(3s));
  ASSERT_OK(scenario.run_under_load(100ms));
  const auto get_cache_id = [&] {
    return scenario.a.get_control_plane()->get_view().controllers[0].report.cache_id();
  };
  const CacheId cache_id = get_cache_id();
  for (ControllerNode* controller : {&scenario.a, &scenario.b}) {
    controller->kill();
    controller->quarantined_volume_ids = {cache_index_scope_id};
  }
  array.heal();
  ASSERT_OK(scenario.verify_and_heal());
  EXPECT_EQ(get_cache_id() != cache_id, is_replacement_expected);
}

TEST(CacheQuarantine, ReplacesACacheWhoseRecordsAreJournaled) {
  expect_cache_replacement(/*has_batteries=*/false, /*is_replacement_expected=*/true);
}

TEST(CacheQuarantine, KeepsACacheThatAVolumeNeeds) {
  expect_cache_replacement(/*has_batteries=*/true, /*is_replacement_expected=*/false);
}

}  // namespace
}  // namespace dyad::sim
