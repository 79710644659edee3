// The activation of format level 4, the conversion of volumes, and the rollback (rule S12).
#include "sim/scenarios/conversion_scenario.h"

namespace dyad::sim {
namespace {

TEST(Conversion, ActivationAndRollbackCanBeRepeatedFromEachLevel) {
  for (const uint32_t initial_level : {1, 2, 3}) {
    ConversionScenario scenario({.seed = initial_level, .format_level = initial_level});
    for (int round = 0; round < 2; ++round) {
      ASSERT_OK(scenario.install_store_firmware());
      ASSERT_OK(scenario.complete_command(scenario.administrator.start_activation()));
      EXPECT_EQ(scenario.get_format_level(), store_format_level);
      EXPECT_TRUE(scenario.array.get_stored_config().has_store());
      ASSERT_OK(scenario.run_under_load(300ms));

      ASSERT_OK(scenario.complete_command(scenario.administrator.start_rollback()));
      EXPECT_EQ(scenario.get_format_level(), offered_format_level);
      EXPECT_TRUE(scenario.do_both_run(factory_version));
      ASSERT_OK(scenario.run_under_load(300ms));
    }
    EXPECT_EQ(scenario.array.get_stored_config().takeover_count(), 0);
    EXPECT_OK(scenario.workload.stop_and_verify());
  }
}

}  // namespace
}  // namespace dyad::sim
