// Hosts do not notice two drives that fail, hang or slow down (rule S10).
#include "sim/scenarios/drive_fault_scenario.h"

namespace dyad::sim {
namespace {

struct FaultCase {
  const char* name;
  DriveFault fault;
  double max_first_wait_ms;
};

class TwoDriveFaultTest : public testing::TestWithParam<std::tuple<FaultCase, bool>>,
                          protected DriveFaultScenario {
 protected:
  TwoDriveFaultTest() : DriveFaultScenario(make_drive_fault_options(std::get<bool>(GetParam()))) {}

  const FaultCase fault_case = std::get<FaultCase>(GetParam());
};

TEST_P(TwoDriveFaultTest, DelaysRequestsOnlyUntilItIsDetected) {
  faults[3] = faults[16] = fault_case.fault;

  EXPECT_LT(measure_longest_request_ms(2s), fault_case.max_first_wait_ms);
  EXPECT_LT(measure_longest_request_ms(2s), 20);
  EXPECT_OK(verify_and_heal());
}

TEST_P(TwoDriveFaultTest, DoesNotStopTakeover) {
  workload.start();
  ASSERT_OK(run_under_load(50ms));
  faults[3] = faults[16] = fault_case.fault;
  ASSERT_OK(run_under_load(20ms));

  a.kill();

  ASSERT_OK(array.wait_until([&] { return are_all_volumes_on(Slot::b); }));
  ASSERT_OK(run_under_load(1s));
  EXPECT_OK(verify_and_heal());
}

INSTANTIATE_TEST_SUITE_P(
    , TwoDriveFaultTest,
    testing::Combine(testing::Values(FaultCase{"Failed", failed_drive, 50},
                                     FaultCase{"Hung", hung_drive, 300},
                                     FaultCase{"Slow", slow_drive, 300},
                                     FaultCase{"SlowWrites", {.extra_write_delay = 1s}, 300}),
                     testing::Bool()),
    [](const auto& info) {
      return std::string(std::get<FaultCase>(info.param).name) +
             (std::get<bool>(info.param) ? "Mirrored" : "Journaled");
    });

class DriveFaultTest : public testing::Test, protected DriveFaultScenario {};

TEST_F(DriveFaultTest, RequestsContinueWhileEveryDriveIsSlow) {
  faults.fill({.extra_read_delay = 200ms, .extra_write_delay = 200ms});
  array.get_enclosure().get_storage_faults().extra_sync_delay = 1ms;  // No pause limit applies.

  const Lsn checkpoint_lsn = array.get_reservation(1).marker;
  ASSERT_OK(array.write_block({}));
  for (uint64_t block_index = 1; block_index < 75; ++block_index) {
    ASSERT_OK(array.read_block({1, block_index}));
  }

  EXPECT_GT(array.get_reservation(1).marker, checkpoint_lsn);
  for (const wire::ArrayConfig config = array.get_stored_config();
       const wire::DriveConfig& drive : config.store().drives()) {
    EXPECT_FALSE(drive.failed());
  }
  array.heal();
  EXPECT_OK(workload.stop_and_verify());
}

TEST_F(DriveFaultTest, ReadsWaitForSlowDrivesThatTheParityCannotCover) {
  std::fill_n(faults.begin(), 10, DriveFault{.extra_read_delay = 30ms});

  EXPECT_OK(workload.stop_and_verify());
}

}  // namespace
}  // namespace dyad::sim
