#include <gtest/gtest.h>

#include "controller/frontend/nvme/admin_queue.h"
#include "unit/controller/frontend/nvme/test_host.h"

namespace dyad::nvme {
namespace {

using Events = std::vector<uint64_t>;

class NvmeGhostWrite : public testing::Test {
 protected:
  // Makes the volume layer ask for a proof of `time` on the partner's clock.
  void demand_proof(Duration time, IoStatus status = IoStatus::proof_required) {
    target_.volumes.set_interceptor([time, status](IoRequest& request) {
      if (request.can_prove_liveness && request.proof[1].time < TimePoint(time)) {
        request.status = status;
        request.challenge = {.slot = Slot::b, .stamp = {.boot_id = 5, .time = TimePoint(time)}};
      }
      return true;
    });
  }

  // The same for a write that the volume layer suspects although its host cannot be probed.
  void demand_retry(Duration time) {
    target_.volumes.set_interceptor([time](IoRequest& request) {
      if (request.proof[1].time < TimePoint(time)) {
        request.status = IoStatus::proof_required;
        request.challenge = {.slot = Slot::b, .stamp = {.boot_id = 5, .time = TimePoint(time)}};
      }
      return true;
    });
  }

  static void send_write(TestQueue& queue) {
    queue.send_command(make_io_command(IoOpcode::write, 1, 0, 512), generate_data(512, 1));
  }

  static CommandStatus execute_write(TestQueue& queue, uint16_t cid, uint32_t seed) {
    Command command = make_io_command(IoOpcode::write, 1, 0, 512);
    command.cid = cid;
    return queue.execute_command(command, generate_data(512, seed)).get_status();
  }

  // Returns once the volume layer has seen the write, and any challenge has reached the admin
  // queue.
  void submit_write(TestQueue& queue) {
    const size_t submit_count = target_.volumes.get_submit_count();
    send_write(queue);
    target_.volumes.wait_for_submit_count(submit_count + 1);
    target_.flush_reactors();
  }

  bool has_response(TestQueue& queue) {
    target_.flush_reactors();
    return !queue.collect_responses().empty();
  }

  // Executes a write, and returns the deadline that the volume layer saw.
  TimePoint get_write_deadline() {
    target_.volumes.set_interceptor([](IoRequest&) { return false; });
    submit_write(host_.io);
    const TimePoint deadline = target_.volumes.get_kept_requests().at(0)->deadline->load();
    target_.volumes.resume_requests();
    host_.io.receive_response();
    return deadline;
  }

  static bool has_tbkas(TestHost& host) {
    const Response response = host.admin.execute_command(make_identify(IdentifyCns::controller));
    return (load_struct<IdentifyController>(response.data).ctratt & 1U << 6) != 0;
  }

  TestTarget target_;
  TestHost host_{target_.get_port(), {.kato_ms = 60'000}};
};

TEST_F(NvmeGhostWrite, OnlyKeepAliveExtendsAnAssociation) {
  target_.advance_time(59s);
  host_.admin.execute_command(make_command(AdminOpcode::keep_alive));
  target_.advance_time(59s);
  EXPECT_EQ(host_.write_data(1, 0, ByteVector(512)), CommandStatus::success);
  target_.advance_time(1s);
  EXPECT_FALSE(host_.admin.receive_pdu());
  EXPECT_FALSE(host_.io.receive_pdu());
}

TEST_F(NvmeGhostWrite, ShortKeepAliveTimeoutAppliesFromTheFirstIoQueue) {
  TestQueue admin(target_.get_port(), {.kato_ms = 1000});
  const auto cntlid = static_cast<uint16_t>(admin.connect_queue(0).completion.result);
  target_.advance_time(4s);
  admin.set_configuration(cc_enable);
  target_.advance_time(4s);
  TestQueue io(target_.get_port(), {});
  EXPECT_EQ(io.connect_queue(1, cntlid).get_status(), CommandStatus::success);
  target_.advance_time(1s);
  EXPECT_FALSE(io.receive_pdu());
}

TEST_F(NvmeGhostWrite, WriteAfterAStallIsDroppedBeforeTheTimerRuns) {
  target_.skip_time(60s);
  send_write(host_.io);
  EXPECT_FALSE(host_.io.receive_pdu());
  EXPECT_EQ(target_.volumes.get_submit_count(), 0);
}

TEST_F(NvmeGhostWrite, LateKeepAliveDoesNotReviveAnAssociation) {
  target_.skip_time(60s);
  host_.admin.send_command(make_command(AdminOpcode::keep_alive));
  EXPECT_FALSE(host_.admin.receive_pdu());
  EXPECT_FALSE(host_.io.receive_pdu());
}

TEST_F(NvmeGhostWrite, ClosingOneQueueInvalidatesTheRequestsOfAnother) {
  target_.volumes.set_interceptor([](IoRequest&) { return false; });
  submit_write(host_.io);
  const IoRequest& request = *target_.volumes.get_kept_requests().at(0);
  EXPECT_EQ(request.proof[0].boot_id, test_boot_id);
  EXPECT_EQ(request.deadline->load(), request.proof[0].time + 60s);

  host_.connect_io_queue(2).shut_down_output();
  EXPECT_FALSE(host_.io.receive_pdu());
  EXPECT_EQ(request.deadline->load(), TimePoint::min());
  target_.volumes.resume_requests();
  target_.flush_reactors();
}

TEST_F(NvmeGhostWrite, AdminQueueServesAShutdownAfterTheHostClosesItsIoQueue) {
  host_.io.shut_down_output();
  ASSERT_FALSE(host_.io.receive_pdu());
  EXPECT_EQ(host_.admin.set_configuration(cc_enable | 1U << 14).get_status(),
            CommandStatus::success);
  const auto get_csts = std::bit_cast<Command>(PropertyCommand{.offset = Property::csts});
  EXPECT_EQ(host_.admin.execute_command(get_csts).completion.result,
            csts_ready | csts_shutdown_complete);
  EXPECT_EQ(TestQueue(target_.get_port(), {}).connect_queue(2, host_.cntlid).get_status(),
            CommandStatus::connect_invalid_parameters);
  target_.advance_time(linger_timeout);
  EXPECT_FALSE(host_.admin.receive_pdu());
}

TEST_F(NvmeGhostWrite, RoundTripAnswersOnlyChallengesThatPrecedeItsEvent) {
  TestQueue second_queue = host_.connect_io_queue(2);
  host_.request_event();
  demand_proof(10s);
  submit_write(host_.io);
  EXPECT_EQ(host_.collect_events(), Events{event_liveness_probe});
  demand_proof(20s);
  submit_write(second_queue);
  target_.volumes.set_interceptor(nullptr);
  EXPECT_FALSE(has_response(host_.io));

  EXPECT_EQ(host_.request_event(), Events{event_liveness_probe});
  EXPECT_EQ(host_.io.receive_response().get_status(), CommandStatus::success);
  EXPECT_FALSE(has_response(second_queue));

  EXPECT_EQ(host_.request_event(), Events{});
  EXPECT_EQ(second_queue.receive_response().get_status(), CommandStatus::success);
}

TEST_F(NvmeGhostWrite, FirstEventRequestIsNotAProof) {
  host_.admin.execute_command(make_command(
      AdminOpcode::set_features, 0, static_cast<uint32_t>(FeatureId::async_event_configuration),
      event_mask_ana_change));
  demand_proof(10s);
  submit_write(host_.io);
  EXPECT_EQ(host_.request_event(), Events{event_liveness_probe});
  EXPECT_FALSE(has_response(host_.io));
}

TEST_F(NvmeGhostWrite, SuspectWriteOfAnAssociationAbandonedBeforeItsEventsIsNeverExecuted) {
  TestHost host(target_.get_port(), {.kato_ms = 5000});
  target_.advance_time(100ms);  // The Connect is now too old a proof.
  demand_proof(10s);
  submit_write(host.io);
  host.admin.execute_command(make_command(AdminOpcode::keep_alive));
  target_.advance_time(6s);
  EXPECT_FALSE(host.io.receive_pdu());
  EXPECT_EQ(host_.read_data(1, 0, 512), ByteVector(512));
}

TEST_F(NvmeGhostWrite, SuspectWriteWaitsForTheEventsOfANewAssociation) {
  TestHost host(target_.get_port(), {.kato_ms = 5000});
  target_.advance_time(100ms);  // The Connect is now too old a proof.
  demand_proof(10s);
  submit_write(host.io);
  EXPECT_EQ(host.request_event(), Events{event_liveness_probe});
  host.request_event();
  EXPECT_EQ(host.io.receive_response().get_status(), CommandStatus::success);
}

TEST_F(NvmeGhostWrite, HostWithoutEventsWaitsOnlyForItsFirstTwoKeepAlives) {
  TestHost host(target_.get_port(), {.kato_ms = 10'000});
  target_.advance_time(100ms);  // The Connect is now too old a proof.
  demand_proof(10s);
  submit_write(host.io);
  for (int count = 0; count < 2; ++count) {
    target_.advance_time(9s);
    host.admin.execute_command(make_command(AdminOpcode::keep_alive));
  }
  EXPECT_EQ(host.io.receive_response().get_status(), CommandStatus::success);
  demand_proof(60s);
  EXPECT_EQ(host.write_data(1, 0, ByteVector(512)), CommandStatus::success);
}

TEST_F(NvmeGhostWrite, SuspectWritesOfAnAbandonedAssociationWithoutEventsAreNeverExecuted) {
  demand_retry(10s);
  for (const uint32_t kato_ms : {0U, 30'000U}) {
    TestHost host(target_.get_port(), {.kato_ms = kato_ms});
    target_.advance_time(1s);
    for (uint16_t cid = 1; cid <= 3; ++cid) {
      EXPECT_EQ(execute_write(host.io, cid, /*seed=*/cid), CommandStatus::internal_path_error);
      host.admin.execute_command(make_command(AdminOpcode::keep_alive));
    }
  }
  target_.volumes.set_interceptor(nullptr);
  EXPECT_EQ(host_.read_data(1, 0, 512), ByteVector(512));
}

TEST_F(NvmeGhostWrite, RetryIsTheProofOfAHostWithoutEvents) {
  target_.advance_time(1s);
  demand_retry(10s);
  ASSERT_EQ(execute_write(host_.io, /*cid=*/1, /*seed=*/1), CommandStatus::internal_path_error);
  EXPECT_EQ(execute_write(host_.io, /*cid=*/2, /*seed=*/1), CommandStatus::success);
  EXPECT_EQ(execute_write(host_.io, /*cid=*/3, /*seed=*/2), CommandStatus::success);
}

TEST_F(NvmeGhostWrite, ReusedCommandIdIsTheProofOfAHostWithoutEvents) {
  target_.advance_time(1s);
  demand_retry(10s);
  ASSERT_EQ(execute_write(host_.io, /*cid=*/1, /*seed=*/1), CommandStatus::internal_path_error);
  EXPECT_EQ(execute_write(host_.io, /*cid=*/1, /*seed=*/2), CommandStatus::success);
}

TEST_F(NvmeGhostWrite, HostWithoutEventsOrRetriesContinuesAfterAFullQueue) {
  target_.advance_time(1s);
  demand_retry(10s);
  uint16_t cid = 1;
  for (; cid <= max_queue_depth; ++cid) {
    ASSERT_EQ(execute_write(host_.io, cid, /*seed=*/cid), CommandStatus::internal_path_error);
  }
  EXPECT_EQ(execute_write(host_.io, cid, /*seed=*/cid), CommandStatus::success);
}

TEST_F(NvmeGhostWrite, ConnectOfAHostWithoutEventsIsAProofForThePartner) {
  target_.advance_time(1s);
  target_.volumes.set_interceptor([](IoRequest& request) {
    if (request.proof[1].time < TimePoint(98s)) {
      request.status = IoStatus::proof_required;
      request.challenge = {.slot = Slot::b, .stamp = {.boot_id = 5, .time = TimePoint(100s)}};
    }
    return true;
  });
  EXPECT_EQ(execute_write(host_.io, /*cid=*/1, /*seed=*/1), CommandStatus::success);
}

TEST_F(NvmeGhostWrite, BackgroundProofServesAQueueThatConnectsLater) {
  host_.request_event();
  demand_proof(10s, IoStatus::ok);
  submit_write(host_.io);
  EXPECT_EQ(host_.io.receive_response().get_status(), CommandStatus::success);
  EXPECT_EQ(host_.collect_events(), Events{event_liveness_probe});
  host_.request_event();

  demand_proof(10s);
  TestQueue later_queue = host_.connect_io_queue(2);
  submit_write(later_queue);
  EXPECT_EQ(later_queue.receive_response().get_status(), CommandStatus::success);
  EXPECT_EQ(host_.collect_events(), Events{});
}

TEST_F(NvmeGhostWrite, UnprovenWriteOfATunedHostIsReturnedForARetryAndNeverExecuted) {
  TestHost host(target_.get_port(), {.kato_ms = 1000});
  host.request_event();
  demand_proof(10s);
  submit_write(host.io);
  target_.advance_time(command_wait_timeout);
  EXPECT_EQ(host.io.receive_response().get_status(), CommandStatus::internal_path_error);

  host.request_event();
  target_.flush_reactors();
  EXPECT_EQ(host.read_data(1, 0, 512), ByteVector(512));
}

TEST_F(NvmeGhostWrite, LateProofDoesNotExecuteTheRejectedWriteOfAnUntunedHost) {
  host_.request_event();
  demand_proof(10s);
  submit_write(host_.io);
  target_.advance_time(ProofTracker::proof_timeout - 1s);
  EXPECT_EQ(host_.io.receive_response().get_status(), CommandStatus::internal_path_error);

  host_.request_event();
  target_.flush_reactors();
  EXPECT_EQ(host_.read_data(1, 0, 512), ByteVector(512));
}

TEST_F(NvmeGhostWrite, WriteIsHeldForAHostThatPollsItsEventsSlowly) {
  host_.request_event();
  demand_proof(10s);
  submit_write(host_.io);
  target_.advance_time(3s);
  EXPECT_FALSE(has_response(host_.io));
  host_.request_event();
  EXPECT_EQ(host_.io.receive_response().get_status(), CommandStatus::success);
}

TEST_F(NvmeGhostWrite, HostThatIgnoresAProbeIsDisconnectedAndGetsNoTbkas) {
  EXPECT_TRUE(has_tbkas(host_));
  host_.request_event();
  demand_proof(10s);
  submit_write(host_.io);
  target_.advance_time(ProofTracker::proof_timeout - 1s);
  EXPECT_EQ(host_.io.receive_response().get_status(), CommandStatus::internal_path_error);
  submit_write(host_.io);
  target_.advance_time(ProofTracker::proof_timeout);
  EXPECT_FALSE(host_.io.receive_pdu());
  target_.flush_reactors();
  TestHost next_host(target_.get_port(), {.kato_ms = 60'000});
  EXPECT_FALSE(has_tbkas(next_host));
  EXPECT_EQ(next_host.read_data(1, 0, 512), ByteVector(512));
}

TEST_F(NvmeGhostWrite, TrafficExtendsTheAssociationButOnlyAProbeExtendsItsWrites) {
  host_.request_event();
  const TimePoint start_time = get_write_deadline() - 60s;
  target_.advance_time(40s);
  EXPECT_EQ(get_write_deadline(), start_time + 60s);
  EXPECT_EQ(host_.collect_events(), Events{event_liveness_probe});
  target_.advance_time(10s);
  host_.request_event();
  EXPECT_EQ(get_write_deadline(), start_time + 40s + 60s);
  target_.advance_time(30s);
  EXPECT_EQ(host_.read_data(1, 512, 512), ByteVector(512));
}

TEST_F(NvmeGhostWrite, KeepAliveAndNewQueueKeepTheExtensionThatTrafficMade) {
  host_.request_event();
  ASSERT_EQ(host_.read_data(1, 0, 512), ByteVector(512));
  host_.admin.execute_command(make_command(AdminOpcode::keep_alive));
  const TestQueue queue = host_.connect_io_queue(2);
  target_.advance_time(61s);
  EXPECT_EQ(host_.read_data(1, 0, 512), ByteVector(512));
}

TEST_F(NvmeGhostWrite, DelayedKeepAliveDoesNotReleaseAWriteAfterItsDeadline) {
  host_.request_event();
  const TimePoint write_deadline = get_write_deadline();
  target_.advance_time(60s);
  target_.volumes.set_interceptor([=](IoRequest& request) {
    request.status = request.deadline->load() <= write_deadline ? IoStatus::aborted : IoStatus::ok;
    return true;
  });
  EXPECT_EQ(host_.collect_events(), Events{event_liveness_probe});
  host_.admin.execute_command(make_command(AdminOpcode::keep_alive));
  submit_write(host_.io);
  EXPECT_FALSE(has_response(host_.io));
  // This answers a probe that is older than the write.
  EXPECT_EQ(host_.request_event(), Events{event_liveness_probe});
  EXPECT_FALSE(has_response(host_.io));
  host_.request_event();
  EXPECT_EQ(host_.io.receive_response().get_status(), CommandStatus::success);
}

TEST_F(NvmeGhostWrite, HostThatCanBeProbedMayCloseAndReconnectAnIdleQueue) {
  host_.request_event();
  for (int round = 0; round < 2; ++round) {
    TestQueue queue = host_.connect_io_queue(2);
    queue.shut_down_output();
    ASSERT_FALSE(queue.receive_pdu());
    EXPECT_EQ(host_.write_data(1, 0, ByteVector(512)), CommandStatus::success);
  }
}

TEST_F(NvmeGhostWrite, WriteThatMayHaveTakenEffectIsLeftToTheHostToRepeat) {
  target_.volumes.set_interceptor([](IoRequest& request) {
    request.status = IoStatus::busy;
    return true;
  });
  EXPECT_EQ(host_.write_data(1, 0, ByteVector(512)), CommandStatus::internal_path_error);
}

TEST_F(NvmeGhostWrite, UnstartedWriteOfAnUntunedHostIsHeldUntilItSucceeds) {
  target_.volumes.set_interceptor([](IoRequest& request) {
    request.status = IoStatus::aborted;
    return true;
  });
  submit_write(host_.io);
  target_.advance_time(10s);
  EXPECT_FALSE(has_response(host_.io));
  target_.volumes.set_interceptor(nullptr);
  target_.advance_time(1s);
  EXPECT_EQ(host_.io.receive_response().get_status(), CommandStatus::success);
}

}  // namespace
}  // namespace dyad::nvme
