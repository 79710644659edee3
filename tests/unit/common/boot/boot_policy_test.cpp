#include "common/boot/boot_policy.h"

#include "common/boot/watchdog.h"
#include "support/memory_firmware.h"
#include "support/status_assertions.h"

namespace dyad::supervisor {
namespace {

class BootPolicyTest : public ::testing::Test {
 protected:
  void request_new_image(uint64_t attempt = 1, uint32_t format_level = 1) {
    wire::BootDirective directive;
    directive.set_attempt(attempt);
    directive.set_format_level(format_level);
    directive.set_confirmed(true);
    directive.set_configured(true);
    *directive.mutable_next_image() = upgrade::make_manifest("new", 1, 2);
    policy_.set_directive(directive);
  }

  void start_trial(uint64_t attempt = 1, uint32_t format_level = 1) {
    request_new_image(attempt, format_level);
    EXPECT_EQ(policy_.record_exit({ExitKind::restart}), 0s);
    EXPECT_EQ(get_primary(), "new");
    EXPECT_TRUE(policy_.is_new_image());
  }

  void start_rollback() {
    start_trial();
    wire::BootDirective directive;
    directive.set_is_rollback(true);
    *directive.mutable_next_image() = upgrade::make_manifest("old");
    policy_.set_directive(directive);
    policy_.record_exit({ExitKind::restart});
    EXPECT_EQ(get_primary(), "old");
  }

  std::string get_primary() const { return policy_.get_state().primary().id(); }

  BootPolicy policy_{BootPolicy::make_factory_state(upgrade::make_manifest("old"))};
};

TEST_F(BootPolicyTest, FallsBackAtOnceAfterFailureOnTrial) {
  start_trial(7);
  EXPECT_EQ(policy_.record_exit({ExitKind::failure, "crashed"}), 0s);
  EXPECT_EQ(get_primary(), "old");
  EXPECT_EQ(policy_.get_state().failure().image_id(), "new");
  EXPECT_EQ(policy_.get_state().failure().attempt(), 7);
  EXPECT_EQ(policy_.get_state().failure().reason(), "crashed");
}

TEST_F(BootPolicyTest, CountsFailuresForEachAttempt) {
  for (const auto& [attempt, expected_count] : {std::pair{1, 1}, {1, 2}, {2, 1}}) {
    start_trial(attempt);
    policy_.record_exit({ExitKind::failure});
    EXPECT_EQ(policy_.get_state().failure().failure_count(), expected_count);
  }
}

TEST_F(BootPolicyTest, KeepsConfirmedImageAfterFailure) {
  start_trial();
  wire::BootDirective directive;
  directive.set_confirmed(true);
  policy_.set_directive(directive);
  policy_.record_exit({ExitKind::failure});
  EXPECT_EQ(get_primary(), "new");
}

TEST_F(BootPolicyTest, NeverFallsBackToImageThatCannotReadFormatLevel) {
  start_trial(1, 2);
  policy_.record_exit({ExitKind::failure});
  policy_.record_exit({ExitKind::unloadable});
  EXPECT_EQ(get_primary(), "new");
}

TEST_F(BootPolicyTest, SpareFallsBackAfterThreeFailedBoots) {
  uint64_t attempt = 0;
  for (const Duration uptime : {0s, 60s}) {
    start_trial(++attempt, 2);
    for (int exit_count = 0; exit_count < 3; ++exit_count) {
      EXPECT_EQ(get_primary(), "new");
      policy_.record_exit({ExitKind::failure, "crashed", uptime});
    }
    ASSERT_EQ(get_primary(), "old");
    EXPECT_EQ(policy_.get_state().failure().failure_count(), 3);
  }
}

TEST_F(BootPolicyTest, ConfiguredSpareReportsEachFailureAndFallsBackOnlyInCrashLoop) {
  start_trial(1, 2);
  wire::BootDirective directive = policy_.get_state().directive();
  directive.set_configured(true);
  policy_.set_directive(directive);
  for (uint32_t failure_count = 1; failure_count <= 18; ++failure_count) {
    EXPECT_EQ(get_primary(), "new");
    policy_.record_exit({ExitKind::failure, "crashed", failure_count <= 10 ? 60s : 1s});
    EXPECT_EQ(policy_.get_state().failure().image_id(), "new");
    EXPECT_EQ(policy_.get_state().failure().failure_count(), failure_count);
  }
  EXPECT_EQ(get_primary(), "old");
}

TEST_F(BootPolicyTest, ReturnsToConfirmedImageIfFallbackAlsoCrashesInLoop) {
  start_trial();
  wire::BootDirective directive;
  directive.set_confirmed(true);
  policy_.set_directive(directive);
  for (const char* expected_primary : {"old", "new"}) {
    for (int exit_count = 0; exit_count < 8; ++exit_count) {
      policy_.record_exit({ExitKind::failure});
    }
    EXPECT_EQ(get_primary(), expected_primary);
  }
}

TEST_F(BootPolicyTest, NeverFallsBackToARolledBackImageAfterTheTrial) {
  start_rollback();
  wire::BootDirective directive;
  directive.set_confirmed(true);
  policy_.set_directive(directive);
  policy_ = BootPolicy(policy_.get_state());
  for (const ExitKind kind : {ExitKind::failure, ExitKind::unloadable}) {
    for (int exit_count = 0; exit_count < 10; ++exit_count) {
      policy_.record_exit({kind});
      ASSERT_EQ(get_primary(), "old");
    }
  }
  start_trial(2);
  EXPECT_EQ(policy_.get_state().rolled_back_image_id(), "");
}

TEST_F(BootPolicyTest, UndoesARollbackOnlyIfItsImageCannotRun) {
  for (const auto& [kind, is_configured, failure_count] :
       {std::tuple{ExitKind::unloadable, false, 1},
        {ExitKind::failure, false, 3},
        {ExitKind::failure, true, 8}}) {
    policy_ = BootPolicy(BootPolicy::make_factory_state(upgrade::make_manifest("old")));
    start_rollback();
    wire::BootDirective directive;
    directive.set_configured(is_configured);
    policy_.set_directive(directive);
    for (int exit_count = 0; exit_count < failure_count; ++exit_count) {
      EXPECT_EQ(get_primary(), "old");
      policy_.record_exit({kind});
    }
    EXPECT_EQ(get_primary(), "new");
  }
}

TEST_F(BootPolicyTest, MachineFailureAndFencingDoNotEndTrial) {
  start_trial();
  policy_ = BootPolicy(policy_.get_state());
  for (int restart_count = 0; restart_count < 50; ++restart_count) {
    EXPECT_EQ(policy_.record_exit({ExitKind::restart, "", 2s}), 0s);
  }
  EXPECT_EQ(get_primary(), "new");
  EXPECT_TRUE(policy_.get_state().on_trial());
}

TEST_F(BootPolicyTest, CrashAndMachineFailureCancelRequest) {
  request_new_image();
  policy_.record_exit({ExitKind::failure});
  policy_.record_exit({ExitKind::restart});
  request_new_image();
  policy_ = BootPolicy(policy_.get_state());
  policy_.record_exit({ExitKind::restart});
  EXPECT_EQ(get_primary(), "old");
}

TEST_F(BootPolicyTest, KillsAndRestartsFailTrialOnlyIfRepeated) {
  for (const auto& [kind, limit] : {std::pair{ExitKind::killed, 3}, {ExitKind::restart, 10}}) {
    start_trial();
    for (int exit_count = 0; exit_count < limit; ++exit_count) {
      EXPECT_EQ(get_primary(), "new");
      policy_.record_exit({kind});
    }
    EXPECT_EQ(get_primary(), "old");
  }
}

TEST_F(BootPolicyTest, BacksOffInCrashLoopUntilBootIsStable) {
  for (const Duration delay : {0ms, 100ms, 200ms, 400ms, 800ms, 1600ms, 3200ms, 3200ms}) {
    EXPECT_EQ(policy_.record_exit({ExitKind::failure}), delay);
  }
  EXPECT_EQ(policy_.record_exit({ExitKind::failure, "", 1min}), 0s);
}

// Returns the time until the watchdog fails, or 1 h.
Duration measure_timeout(Watchdog watchdog, std::optional<Progress> progress = std::nullopt) {
  Duration elapsed{};
  do {
    if (progress) {
      watchdog.record_progress(*progress);
    }
    elapsed += WatchdogOptions().tick_interval;
  } while (watchdog.record_tick().ok() && elapsed < 1h);
  return elapsed;
}

TEST(Watchdog, AppliesTheTimeoutOfEachBootPhase) {
  const WatchdogOptions options;
  EXPECT_EQ(measure_timeout({options, false}), options.boot_timeout);
  EXPECT_EQ(measure_timeout({options, true}), options.trial_boot_timeout);
  EXPECT_EQ(measure_timeout({options, true}, Progress::starting), options.trial_configure_timeout);
  EXPECT_EQ(measure_timeout({options, false}, Progress::starting), 1h);
  EXPECT_EQ(measure_timeout({options, true}, Progress::configured), 1h);
  Watchdog started(options, false);
  started.record_progress(Progress::starting);
  EXPECT_EQ(measure_timeout(started), options.hang_timeout);
}

}  // namespace
}  // namespace dyad::supervisor
