// Cache files that are overwritten, cloned or restored from an old copy (safety rule 11).
#include "sim/scenarios/cache_scenario.h"

namespace dyad::sim {
namespace {

class SwappedCache : public testing::TestWithParam<uint64_t> {
 protected:
  // Gives controller a the time to take over, which it must not do with an old cache.
  Status boot_a_first_and_verify() {
    array_.heal();
    b_.kill();
    RETURN_IF_ERROR(array_.run_for(1s));
    b_.start();
    return scenario_.verify_and_heal();
  }

  CacheScenario scenario_{GetParam()};
  SimulatedArray& array_ = scenario_.array;
  ControllerNode& a_ = scenario_.a;
  ControllerNode& b_ = scenario_.b;
};
INSTANTIATE_TEST_SUITE_P(Seeds, SwappedCache, testing::Range<uint64_t>(1, 9));

TEST_P(SwappedCache, LostFileCopiedUnderARunningReplacementServesNoOldData) {
  ASSERT_OK(scenario_.write_marker());
  scenario_.kill_both_controllers();
  const CacheImage saved_cache = a_.get_cache().copy_file();
  a_.replace_with_spare();
  b_.replace_with_spare();
  a_.start();
  ASSERT_OK(array_.wait_for_message("indexed in"));
  const Epoch expected_epoch = array_.get_reservation(1).epoch;

  a_.overwrite_cache(saved_cache);
  ASSERT_OK(array_.run_for(500ms));
  EXPECT_EQ(array_.get_reservation(1).epoch, expected_epoch);
  EXPECT_EQ(scenario_.count_messages("quarantining"), 1);

  a_.restore_cache(saved_cache);
  a_.start();
  EXPECT_OK(scenario_.verify_and_heal());
}

TEST_P(SwappedCache, OldCopyUnderARunningControllerIsRefusedWithoutTheEnclosure) {
  array_.get_enclosure().kill();
  const CacheImage old_cache = a_.get_cache().copy_file();
  ASSERT_OK(scenario_.write_marker());
  ASSERT_OK(array_.run_for(50ms));
  a_.overwrite_cache(old_cache);
  ASSERT_OK(array_.run_for(50ms));
  scenario_.kill_both_controllers();
  EXPECT_OK(boot_a_first_and_verify());
}

TEST_P(SwappedCache, OldCopyIsRefusedAfterAnEnclosureRestartWithNoCheckpoint) {
  scenario_.prevent_destage();
  ASSERT_OK(array_.run_for(100ms));
  const CacheImage old_cache = a_.get_cache().copy_file();
  ASSERT_OK(array_.run_for(1500ms));
  ASSERT_OK(scenario_.write_marker());
  array_.get_enclosure().kill();
  scenario_.kill_both_controllers();
  a_.restore_cache(old_cache);
  EXPECT_OK(boot_a_first_and_verify());
}

TEST_P(SwappedCache, WritesWaitUntilTheEnclosureStoresTheSequence) {
  array_.get_enclosure().kill();
  ASSERT_OK(array_.run_for(1s));
  ASSERT_OK(scenario_.write_marker());
  ASSERT_OK(array_.run_for(1600ms));
  EXPECT_TRUE(absl::IsDeadlineExceeded(scenario_.write_marker().status()));

  array_.get_enclosure().start();
  ASSERT_OK(array_.wait_until([&] { return array_.get_hosts().front().is_idle(); }, 500ms));
  EXPECT_OK(scenario_.verify_and_heal());
}

TEST_P(SwappedCache, OverwrittenPartnerAcknowledgesNoWrite) {
  array_.get_simulation().record_fault("hang reactor 0 of b");  // No heartbeat checks the header.
  b_.get_process()->get_reactor(0).set_hung(true);
  b_.overwrite_cache(CacheImage(b_.get_cache().copy_file().size()));
  ASSERT_OK(scenario_.write_marker());
  EXPECT_FALSE(a_.get_control_plane()->get_view().mirror_connected);
  EXPECT_OK(scenario_.verify_and_heal());
}

TEST_P(SwappedCache, FlippedHeaderBitDoesNotCostTheOnlyCache) {
  ASSERT_OK(scenario_.write_marker());
  scenario_.prevent_destage();
  b_.replace_with_spare();
  a_.get_cache().find_page(view_bytes("DYADCACH"))->words.at(GetParam()) ^= 4;
  ASSERT_OK(array_.run_for(100ms));
  a_.crash();
  array_.heal();
  EXPECT_OK(scenario_.verify_and_heal());
  EXPECT_EQ(scenario_.count_messages("quarantining"), 0);
}

TEST_P(SwappedCache, ExactlyOneOfTwoClonesThatBootTogetherSurvives) {
  for (size_t attempt = 1; attempt <= 4; ++attempt) {
    ASSERT_OK(scenario_.write_marker());
    scenario_.kill_both_controllers();
    b_.restore_cache(a_.get_cache().copy_file());
    array_.get_simulation().record_fault("pause enclosure");
    array_.get_enclosure().get_process()->pause();
    a_.start();
    b_.start();
    ASSERT_OK(array_.run_for(100ms));
    array_.heal();
    ASSERT_OK(scenario_.verify_and_heal());
    ASSERT_EQ(scenario_.count_messages("quarantining"), attempt);
  }
}

}  // namespace
}  // namespace dyad::sim
