// What an activation of format level 3 needs from the enclosure.
#include "controller/management/upgrade/assignment.h"
#include "controller/management/upgrade/commands.h"
#include "support/memory_firmware.h"
#include "support/status_assertions.h"

namespace dyad::upgrade {
namespace {

class ActivationTest : public ::testing::Test {
 protected:
  ActivationTest() {
    config_->set_format_level(2);
    config_->set_cache_bytes(gib);
    reset_assignment(*config_->mutable_upgrade(), make_manifest("v3", 1, 3));
    for (ControllerView& controller : view_.controllers) {
      controller.online = true;
      controller.report.set_serving(true);
      controller.report.mutable_firmware()->set_image_id("v3");
    }
  }

  Status run_activate_command() const {
    State state = config_->upgrade();
    return start_activation(view_, &get_firmware_converter(), state);
  }

  // The conversion is part of the transaction that raises the level, also after a `resume`.
  void expect_refusal_by_command_and_conversion(std::string_view cause) const {
    for (const Status& status :
         {run_activate_command(), check_conversion(view_, &get_firmware_converter(), 3)}) {
      EXPECT_NE(get_message(status).find(cause), std::string::npos) << status;
    }
  }

  std::shared_ptr<wire::ArrayConfig> config_ = std::make_shared<wire::ArrayConfig>();
  ArrayView view_{.config = config_,
                  .state = RedundancyState::redundant,
                  .enclosure_reachable = true,
                  .enclosure = {.protocol_version = 2},
                  .mirror_connected = true};
};

TEST_F(ActivationTest, NeedsAnEnclosureWithProtocol2) {
  EXPECT_OK(run_activate_command());
  view_.enclosure.protocol_version = 1;
  expect_refusal_by_command_and_conversion("release 1.2.0");
}

TEST_F(ActivationTest, Level4NeedsThePackageOnEveryMachine) {
  const auto find_cause = [&] {
    const Obstacles obstacles = check_machines(view_, 4);
    return obstacles.empty() ? "" : obstacles.front().cause;
  };
  EXPECT_TRUE(find_cause().ends_with("these lack it: enclosure")) << find_cause();
  wire::ServiceReport enclosure;
  enclosure.set_image_id("0");
  view_.enclosure.firmware_report = enclosure.SerializeAsString();
  EXPECT_EQ(find_cause(), "");

  view_.controllers[0].report.mutable_portals()->mutable_service();
  view_.controllers[1].report.mutable_firmware()->set_supervisor_version(
      unreported_supervisor_version);
  EXPECT_TRUE(find_cause().ends_with("these lack it: a, b")) << find_cause();
  EXPECT_OK(run_activate_command());  // To level 3.
}

TEST_F(ActivationTest, CannotBeUndoneBelowLevel3) {
  config_->set_format_level(3);
  EXPECT_ERROR(check_conversion(view_, &get_firmware_converter(), 2),
               "cannot lower the format level from 3 to 2");
}

TEST_F(ActivationTest, NeedsFileSystemSpaceForThePoolAndTheReserve) {
  view_.enclosure.space = {.free_bytes = 10 * gib, .total_bytes = 100 * gib};
  EXPECT_OK(run_activate_command());
  view_.enclosure.space.free_bytes = 3 * gib;
  expect_refusal_by_command_and_conversion("on the drives' file system");
}

TEST_F(ActivationTest, NeedsDriveCapacityForTheChecksums) {
  config_->add_volumes()->set_size_bytes(gib);
  expect_refusal_by_command_and_conversion("not enough drive space");
}

}  // namespace
}  // namespace dyad::upgrade
