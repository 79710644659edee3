#include "controller/failover/failure_detector.h"

#include <gmock/gmock.h>

#include "controller/failover/rejoin_backoff.h"

namespace dyad {
namespace {

class Detector : public testing::Test {
 protected:
  static constexpr BootId partner_boot = 7;
  static constexpr Duration tick_interval = FailureTimeouts().tick_interval;

  void SetUp() override { ASSERT_EQ(run_until_verdict(1s), std::nullopt); }

  // Returns the time until the first verdict, or nothing if there is none within `timeout`.
  std::optional<Duration> run_until_verdict(Duration timeout = 1min) {
    for (Duration time = tick_interval; time <= timeout; time += tick_interval) {
      if (!detector.tick(sample).ok()) {
        return time;
      }
      mailbox.heartbeat_count += is_mailbox_advancing ? 1 : 0;
      if (is_enclosure_answering) {
        detector.record_heartbeat_reply(mailbox, tick_interval, round_trip);
      }
    }
    return std::nullopt;
  }

  // Returns whether 20 stalls of the link, each of one retransmission timeout, cause a verdict.
  bool repeat_link_stall(Duration healthy_duration) {
    for (int index = 0; index < 20; ++index) {
      sample.data_path.link_delay = 200ms;
      if (run_until_verdict(250ms)) {
        return true;
      }
      sample.data_path.link_delay = {};
      EXPECT_EQ(run_until_verdict(healthy_duration), std::nullopt);
    }
    return false;
  }

  FailureDetector detector{FailureTimeouts()};
  HealthSample sample{.has_session = true,
                      .has_control_message = true,
                      .data_path = {.are_links_probed = true},
                      .can_replace_partner = true};
  MailboxSample mailbox{.boot_id = partner_boot, .thread_delay = 50us};
  Duration round_trip = 100us;
  bool is_mailbox_advancing = true;
  bool is_enclosure_answering = true;
};

TEST_F(Detector, SilenceOfAllChannelsIsAHangAfterFailureTimeout) {
  sample.has_control_message = is_mailbox_advancing = false;
  EXPECT_EQ(run_until_verdict(), 125ms - tick_interval);  // The last message's tick counts.
  EXPECT_EQ(detector.record_session_end(), wire::NO_FAILED_PART);
}

TEST_F(Detector, ControlChannelAloneOutlastsARetransmission) {
  sample.has_control_message = false;
  EXPECT_EQ(run_until_verdict(), 325ms - tick_interval);
  EXPECT_EQ(detector.record_session_end(), wire::SILENT_MIRROR_LINK);
  EXPECT_EQ(detector.get_protected_boot_id(), partner_boot);
}

TEST_F(Detector, MailboxAloneOutlastsARetransmission) {
  is_mailbox_advancing = false;
  EXPECT_EQ(run_until_verdict(), 325ms + tick_interval);
  EXPECT_EQ(detector.record_session_end(), wire::PARTNER_ENCLOSURE_LINK);
  EXPECT_EQ(detector.get_protected_boot_id(), BootId{0});
}

TEST_F(Detector, SlowLinkEndsTheSessionButLeavesThePartnerProtected) {
  sample.data_path.link_delay = 15ms;
  EXPECT_EQ(run_until_verdict(), std::nullopt);
  sample.data_path.link_delay = 16ms;
  EXPECT_EQ(run_until_verdict(), 350ms);
  EXPECT_EQ(detector.record_session_end(), wire::SLOW_MIRROR_LINK);
  EXPECT_EQ(detector.get_protected_boot_id(), partner_boot);
}

TEST_F(Detector, OnlyFrequentStallsAddUp) {
  EXPECT_FALSE(repeat_link_stall(750ms));
  EXPECT_TRUE(repeat_link_stall(250ms));
}

TEST_F(Detector, BusyLinkGetsSmallerWindowsAndIsSlowOnlyIfItsDelayOutlastsItsTraffic) {
  sample.data_path.link_delay = 100ms;
  sample.data_path.sent_bytes = 2'000'000;
  EXPECT_EQ(run_until_verdict(), std::nullopt);
  EXPECT_FALSE(detector.is_mirror_link_congested());
  sample.control_delay = 30ms;
  EXPECT_EQ(run_until_verdict(), std::nullopt);
  EXPECT_TRUE(detector.is_mirror_link_congested());
  sample.data_path.sent_bytes = 10'000;
  EXPECT_THAT(run_until_verdict(), testing::Optional(testing::Le(550ms)));
}

TEST_F(Detector, MirrorLinkIsKeptWhileTheEnclosureLinkIsSlowToo) {
  sample.data_path.link_delay = sample.control_delay = 60ms;
  round_trip = 20ms;
  EXPECT_EQ(run_until_verdict(), std::nullopt);
}

TEST_F(Detector, SustainedDelayLengthensTheLimitOnSilenceUpToABound) {
  round_trip = 1h;
  ASSERT_EQ(run_until_verdict(1s), std::nullopt);
  round_trip = 100us;
  sample.has_control_message = is_mailbox_advancing = false;
  EXPECT_EQ(run_until_verdict(), 750ms - tick_interval);
}

TEST_F(Detector, OneLateReplyLeavesTheLimitOnSilence) {
  detector.record_heartbeat_reply(mailbox, {}, 900ms);
  ASSERT_EQ(run_until_verdict(50ms), std::nullopt);
  sample.has_control_message = is_mailbox_advancing = false;
  EXPECT_EQ(run_until_verdict(), 125ms - tick_interval);
}

TEST_F(Detector, ControlChannelOutlastsTwoRetransmissionsWhileOtherBytesArrive) {
  sample.has_control_message = false;
  sample.data_path.received_bytes = 1;
  EXPECT_EQ(run_until_verdict(), 750ms - tick_interval);
}

// Returns whether the partner counts as stalled when its heartbeats are `interval` apart.
bool is_heartbeat_interval_a_failure(Duration failure_timeout, Duration interval,
                                     const NetworkReport& network = {}) {
  const FailureTimeouts timeouts{failure_timeout};
  FailureDetector detector(timeouts);
  bool has_stalled = false;
  for (Duration time{}; time < 1min; time += timeouts.tick_interval) {
    detector.tick({}).IgnoreError();
    detector.record_heartbeat_reply({.boot_id = 7,
                                     .heartbeat_count = static_cast<uint64_t>(time / interval),
                                     .network = network},
                                    timeouts.tick_interval, 100us);
    has_stalled |= detector.has_partner_stalled();
  }
  return has_stalled;
}

TEST(HeartbeatInterval, ItsToleranceFollowsFailureTimeout) {
  EXPECT_FALSE(is_heartbeat_interval_a_failure(125ms, 50ms));
  EXPECT_TRUE(is_heartbeat_interval_a_failure(125ms, 75ms));
  EXPECT_FALSE(is_heartbeat_interval_a_failure(1s, 400ms));
  EXPECT_TRUE(is_heartbeat_interval_a_failure(1s, 600ms));
}

TEST(HeartbeatInterval, PartnerWithABusyEnclosureLinkIsNotSlow) {
  EXPECT_FALSE(is_heartbeat_interval_a_failure(
      125ms, 300ms, {.enclosure_delay = 290ms, .is_enclosure_link_busy = true}));
  EXPECT_TRUE(is_heartbeat_interval_a_failure(125ms, 300ms, {.enclosure_delay = 290ms}));
}

TEST_F(Detector, PartnerWithAStarvedThreadLosesItsProtection) {
  mailbox.thread_delay = sample.data_path.link_delay = 100ms;
  EXPECT_EQ(run_until_verdict(), 350ms + tick_interval);
  EXPECT_EQ(detector.record_session_end(), wire::PARTNER_IO_THREAD);
  EXPECT_EQ(detector.get_protected_boot_id(), BootId{0});
}

TEST_F(Detector, JoinerKeepsCopyingFromASlowOwner) {
  sample.can_replace_partner = false;
  mailbox.thread_delay = sample.data_path.link_delay = 100ms;
  EXPECT_EQ(run_until_verdict(), std::nullopt);
}

TEST_F(Detector, EligibleJoinerReplacesAMildlySlowOwner) {
  sample.can_replace_partner = false;
  sample.can_recover_partner_volumes = true;
  mailbox.thread_delay = sample.data_path.link_delay = 30ms;
  EXPECT_EQ(run_until_verdict(), 350ms + tick_interval);
  EXPECT_EQ(detector.record_session_end(), wire::PARTNER_IO_THREAD);
  EXPECT_EQ(detector.get_protected_boot_id(), BootId{0});
}

TEST_F(Detector, SlowThreadsOnBothControllersChangeNothing) {
  sample.data_path.thread_delay = 100ms;
  mailbox.thread_delay = 300ms;
  sample.data_path.link_delay = 400ms;
  EXPECT_EQ(run_until_verdict(), std::nullopt);
}

TEST_F(Detector, CongestedMachineToleratesLongerDelaysForLonger) {
  sample.is_machine_congested = true;
  mailbox.thread_delay = sample.data_path.link_delay = 120ms;
  EXPECT_EQ(run_until_verdict(), std::nullopt);
  mailbox.thread_delay = sample.data_path.link_delay = 600ms;
  EXPECT_EQ(run_until_verdict(), 1400ms + tick_interval);
}

TEST_F(Detector, PartnerThatReportsNoThreadDelayGetsTheLongerLimits) {
  mailbox.thread_delay.reset();
  sample.data_path.link_delay = 120ms;
  EXPECT_EQ(run_until_verdict(), std::nullopt);
  sample.data_path.link_delay = 300ms;
  EXPECT_EQ(run_until_verdict(), 1400ms);
}

TEST_F(Detector, SlowLinkIsKeptWithoutTheEnclosure) {
  is_enclosure_answering = false;
  sample.data_path.link_delay = 300ms;
  EXPECT_EQ(run_until_verdict(), std::nullopt);
}

TEST_F(Detector, UnansweredProbeEndsTheSessionOnACongestedMachineToo) {
  sample.is_machine_congested = true;
  sample.data_path.link_delay = 1h;  // A jump of the clock does not shorten the wait.
  EXPECT_EQ(run_until_verdict(), 750ms + tick_interval);
}

TEST_F(Detector, SessionIsHealthyOnlyWithProbedLinksAndDriveConnections) {
  detector.record_session_start();
  sample.data_path.are_links_probed = false;
  mailbox.lacks_drive_connection = true;
  run_until_verdict(1s);
  sample.data_path.are_links_probed = true;
  run_until_verdict(1s);
  EXPECT_EQ(detector.get_healthy_duration(), 0s);
  mailbox.lacks_drive_connection = false;
  run_until_verdict(1s);
  EXPECT_EQ(detector.get_healthy_duration(), 1s - tick_interval);
}

TEST(RejoinBackoff, FailuresThatDelayedHostsLengthenTheProofUpToAMinute) {
  RejoinBackoff backoff;
  for (const Duration expected_duration : {0s, 1s, 2s, 4s, 8s, 16s, 32s, 60s, 60s}) {
    EXPECT_EQ(backoff.get_proof_duration(), expected_duration);
    backoff.record_session_end(expected_duration + 10s, wire::SLOW_MIRROR_LINK, true);
  }
  backoff.record_session_end(1h, wire::SLOW_MIRROR_LINK, true);
  EXPECT_EQ(backoff.get_proof_duration(), 1s);
}

TEST(RejoinBackoff, FailedProofsDelayTheNextAttemptBySecondsOnly) {
  RejoinBackoff backoff;
  for (int index = 0; index < 100; ++index) {
    backoff.record_session_end(400ms, wire::PARTNER_IO_THREAD, false);
  }
  EXPECT_EQ(backoff.get_rejoin_delay(), 4s);
  EXPECT_EQ(backoff.get_proof_duration(), 1s);
}

TEST(RejoinBackoff, CrashAfterAProvenSessionCausesNoDelay) {
  RejoinBackoff backoff;
  backoff.record_session_end(10s, wire::SLOW_MIRROR_LINK, true);
  backoff.record_session_end(10s, wire::NO_FAILED_PART, true);
  EXPECT_EQ(backoff.get_rejoin_delay() + backoff.get_proof_duration(), 0s);
}

}  // namespace
}  // namespace dyad
