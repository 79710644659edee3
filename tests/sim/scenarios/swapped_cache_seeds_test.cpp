// Overwrites a running controller's cache file amid the random faults of a campaign.
#include "sim/campaign/fault_injector.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

class SwappedCacheSeed : public testing::TestWithParam<uint64_t> {
 protected:
  Status inject_faults() {
    for (uint32_t count = random_.draw_between(0, 3); count > 0; --count) {
      injector_.inject_fault();
      RETURN_IF_ERROR(scenario_.run_under_load(random_.draw_duration(50us, 100ms)));
    }
    return {};
  }

  Status heal_and_verify() {
    scenario_.workload.stop();  // New writes would hide lost ones.
    // Until its next heartbeat, a controller with an overwritten cache reports redundancy.
    injector_.cancel_repairs();
    array_.heal();
    RETURN_IF_ERROR(array_.run_for(200ms));
    RETURN_IF_ERROR(injector_.heal());
    return scenario_.workload.stop_and_verify();
  }

  Scenario scenario_{{.seed = GetParam(), .format_level = GetParam() % 3 == 0 ? 3U : 2U}};
  SimulatedArray& array_ = scenario_.array;
  Random& random_ = array_.get_simulation().get_random();
  FaultInjector injector_{array_, scenario_.workload};
  const Slot slot_ = random_.choose_element(all_slots);
  ControllerNode& controller_ = array_.get_controller(slot_);
};
INSTANTIATE_TEST_SUITE_P(Seeds, SwappedCacheSeed, testing::Range<uint64_t>(1, 41));

TEST_P(SwappedCacheSeed, OldOrTruncatedFileLosesNothing) {
  const CacheImage old_cache = controller_.get_cache().copy_file();
  ASSERT_OK(scenario_.run_under_load(1500ms));  // The enclosure stores a later sequence.
  ASSERT_OK(inject_faults());
  ASSERT_OK(scenario_.run_under_load(random_.draw_duration(50us, 5ms)));
  if (!array_.may_destroy_cache(slot_) || !controller_.get_cache().has_file()) {
    ASSERT_OK(injector_.heal());
  }
  controller_.overwrite_cache(random_.draw_percent(70) ? old_cache : CacheImage(old_cache.size()));
  ASSERT_OK(inject_faults());
  EXPECT_OK(heal_and_verify());
}

// Either the clone or its original is quarantined, so no fault that destroys a cache may follow.
TEST_P(SwappedCacheSeed, CloneOfThePartnersFileLosesNothing) {
  ASSERT_OK(scenario_.run_under_load(random_.draw_duration(50us, 30ms)));
  controller_.overwrite_cache(array_.get_controller(get_partner(slot_)).get_cache().copy_file());
  for (uint32_t count = random_.draw_between(0, 4); count > 0; --count) {
    ASSERT_OK(array_.run_for(random_.draw_duration(4us, 40ms)));
    array_.get_controller(random_.choose_element(all_slots)).crash();
    if (random_.draw_percent(30)) {
      array_.get_enclosure().kill();
      array_.get_enclosure().start();
    }
  }
  EXPECT_OK(heal_and_verify());
}

}  // namespace
}  // namespace dyad::sim
