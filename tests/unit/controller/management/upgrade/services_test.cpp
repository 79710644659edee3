#include "controller/management/upgrade/services.h"

#include <gtest/gtest.h>

#include "common/firmware/service_agent.h"
#include "controller/management/upgrade/assignment.h"
#include "controller/management/upgrade/upgrade_status.h"
#include "support/memory_firmware.h"
#include "support/run_until.h"
#include "support/status_assertions.h"

namespace dyad::upgrade {
namespace {

// Both controllers have reached the target, and a's dyad-portals runs the package's program.
class ServicesTest : public ::testing::Test {
 protected:
  ServicesTest() {
    wire::FirmwareImage target = make_manifest("new");
    target.set_has_components(true);
    config_->set_format_level(1);
    reset_assignment(state_, target);
    *state_.mutable_source() = make_manifest("old");
    state_.set_step(State::RESTART_PORTALS);
    state_.set_on_trial(true);
    for (ControllerView& controller : view_.controllers) {
      controller.online = true;
      controller.report.set_serving(true);
      controller.report.mutable_firmware()->set_image_id("new");
    }
    report_.set_image_id("0");
    report_.set_version("old");
  }

  std::optional<wire::BootDirective> find_directive() const {
    return find_service_directive(view_, get_portals(view_, Slot::a));
  }

  std::shared_ptr<wire::ArrayConfig> config_ = std::make_shared<wire::ArrayConfig>();
  State& state_ = *config_->mutable_upgrade();
  ArrayView view_{.config = config_,
                  .state = RedundancyState::redundant,
                  .balanced = true,
                  .enclosure_reachable = true,
                  .mirror_connected = true};
  wire::ServiceReport& report_ = *view_.controllers[0].report.mutable_portals()->mutable_service();
};

TEST_F(ServicesTest, PortalsRestartOnlyWhileNoAddressHasMoved) {
  EXPECT_EQ(find_directive().value_or(wire::BootDirective()).next_image().id(), "new");
  view_.controllers[1].report.mutable_portals()->add_adopted_addresses("192.0.2.1");
  EXPECT_FALSE(find_directive());
  EXPECT_EQ(get_upgrade_status(view_).obstacles.at(0).code, "portal_address_moved");
}

TEST_F(ServicesTest, NoServiceRestartsWhilePausedOrNotRedundant) {
  state_.set_paused(true);
  EXPECT_FALSE(find_directive());
  state_.set_paused(false);
  view_.state = RedundancyState::resyncing;
  EXPECT_FALSE(find_directive());
}

TEST_F(ServicesTest, PackageProgramStandsInForAnImageOfItsVersion) {
  EXPECT_EQ(find_service_step(view_, state_), State::RESTART_PORTALS);
  report_.set_version("new");
  EXPECT_EQ(find_service_step(view_, state_), std::nullopt);
}

TEST_F(ServicesTest, ImageIsConfirmedOnlyAfterTheTrial) {
  report_.set_image_id("new");
  *report_.mutable_directive() = find_directive().value_or(wire::BootDirective());
  report_.mutable_directive()->clear_expected_image_id();
  EXPECT_TRUE(report_.directive().configured() && !report_.directive().confirmed());
  EXPECT_FALSE(find_directive());
  state_.set_on_trial(false);
  EXPECT_TRUE(find_directive().value_or(wire::BootDirective()).confirmed());
}

TEST_F(ServicesTest, TargetThatFailedItsTrialIsNotBootedAgain) {
  report_.mutable_boot_failure()->set_image_id("new");
  report_.mutable_boot_failure()->set_failure_count(1);
  EXPECT_FALSE(find_directive());
}

// Runs the service's agent. The controller's view changes only in refresh_report.
class StaleReportTest : public ServicesTest {
 protected:
  StaleReportTest() {
    firmware_.images["new"] = {state_.target(), encode_memory_image(state_.target())};
    boot_service();
    refresh_report();
    send_directive();
    EXPECT_EQ(restart_count_, 1);
    reboot_service(supervisor::ExitKind::restart);
  }

  void boot_service() {
    platform_ = std::make_unique<MemoryPlatform>(*loop_, firmware_, [this] { ++restart_count_; });
    agent_ = std::make_unique<ServiceAgent>(*platform_);
  }

  void reboot_service(supervisor::ExitKind kind) {
    firmware_.policy.record_exit({.kind = kind});
    boot_service();
  }

  void refresh_report() { report_ = agent_->get_report(); }

  void send_directive() {
    agent_->apply_directive(find_directive().value_or(wire::BootDirective()));
    bool is_drained = false;
    loop_->post([&] { is_drained = true; });
    EXPECT_OK(run_until(*loop_, [&] { return is_drained; }));
  }

  std::unique_ptr<EventLoop> loop_ = create_event_loop().value();
  MemoryFirmware firmware_{make_manifest("old")};
  std::unique_ptr<MemoryPlatform> platform_;
  std::unique_ptr<ServiceAgent> agent_;
  int restart_count_ = 0;
};

TEST_F(StaleReportTest, DoesNotRestartTheNewImage) {
  send_directive();
  EXPECT_EQ(restart_count_, 1);
  refresh_report();
  send_directive();
  refresh_report();
  EXPECT_EQ(report_.image_id(), "new");
  EXPECT_TRUE(report_.directive().configured());
  EXPECT_FALSE(find_directive());
}

TEST_F(StaleReportTest, DoesNotBootAFailedImageAgain) {
  reboot_service(supervisor::ExitKind::failure);
  send_directive();
  EXPECT_EQ(restart_count_, 1);

  state_.set_attempt(state_.attempt() + 1);
  refresh_report();
  send_directive();
  EXPECT_EQ(restart_count_, 2);
}

TEST_F(StaleReportTest, DoesNotConfirmTheNewImage) {
  reset_assignment(state_, make_manifest("old"));
  state_.set_on_trial(false);
  ASSERT_TRUE(find_directive().value_or(wire::BootDirective()).confirmed());
  send_directive();
  EXPECT_TRUE(firmware_.policy.get_state().on_trial());
}

TEST_F(ServicesTest, ConvergenceFailsAfterThreeBoots) {
  state_.set_step(State::IDLE);
  state_.set_on_trial(false);
  report_.mutable_boot_failure()->set_image_id("new");
  report_.mutable_boot_failure()->set_failure_count(2);
  EXPECT_EQ(get_upgrade_status(view_).phase, Phase::converging);
  report_.mutable_boot_failure()->set_failure_count(3);
  EXPECT_EQ(get_upgrade_status(view_).phase, Phase::failed);
}

}  // namespace
}  // namespace dyad::upgrade
