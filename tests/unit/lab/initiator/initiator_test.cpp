#include "lab/initiator/initiator.h"

#include <thread>

#include "support/run_until.h"
#include "support/status_assertions.h"
#include "unit/lab/initiator/scripted_target.h"

namespace dyad::host {
namespace {

using nvme::AnaState;
using nvme::CommandStatus;

struct TestRequest : Request {
  std::vector<std::byte> buffer;
  bool is_complete = false;
};

class InitiatorTest : public ::testing::Test {
 protected:
  InitiatorTest() { partner_.ana_state = AnaState::non_optimized; }

  void wait_until(Callback<bool()> predicate) {
    ASSERT_OK(run_until(*loop_, std::move(predicate)));
  }

  void connect_initiator() {
    initiator_.emplace(*loop_, options_);
    wait_until([&] { return initiator_->is_ready(); });
  }

  TestRequest& submit_request(OperationType type, uint32_t length_bytes = 512,
                              uint64_t offset_bytes = 0) {
    TestRequest& request = requests_.emplace_back();
    request.buffer.assign(length_bytes, std::byte{0xAB});
    static_cast<Request&>(request) = {
        .type = type,
        .nsid = 1,
        .volume_key = volume_key_,
        .offset_bytes = offset_bytes,
        .length_bytes = length_bytes,
        .data = request.buffer.data(),
        .on_complete = [](Request& done) { static_cast<TestRequest&>(done).is_complete = true; }};
    initiator_->submit(request);
    return request;
  }

  TestRequest& run_request(OperationType type, uint32_t length_bytes = 512,
                           uint64_t offset_bytes = 0) {
    TestRequest& request = submit_request(type, length_bytes, offset_bytes);
    wait_until([&] { return request.is_complete; });
    return request;
  }

  // The owner gives `reply` to its next `reply_count` commands.
  void script_owner(const ScriptedReply& reply, int reply_count = 1) {
    owner_.choose_reply = [=](const nvme::Command&) mutable {
      return reply_count-- > 0 ? reply : ScriptedReply();
    };
  }

  PathStatus get_owner_path() const { return initiator_->list_paths()[1]; }

  const std::unique_ptr<EventLoop> loop_ = create_event_loop().value();
  std::vector<std::byte> storage_ = std::vector<std::byte>(64 * kib);
  ScriptedPort partner_{*loop_, storage_};
  ScriptedPort owner_{*loop_, storage_};
  InitiatorOptions options_{.host_nqn = "nqn.host",
                            .subsystem_nqn = "nqn.subsystem",
                            .portals = {partner_.get_portal(), owner_.get_portal()}};
  uint64_t volume_key_ = 0;
  std::list<TestRequest> requests_;
  std::optional<Initiator> initiator_;
};

TEST_F(InitiatorTest, SplitsTransfersAndZeroesTheRequestedBlocks) {
  options_.has_header_digest = options_.has_data_digest = true;
  connect_initiator();
  EXPECT_EQ(run_request(OperationType::write, 40 * kib).attempt_count, 1);
  EXPECT_EQ(owner_.io_command_count, 3);
  run_request(OperationType::write_zeroes, 1024, 512);
  run_request(OperationType::deallocate, 512, 20 * kib);

  std::vector expected(40 * kib, std::byte{0xAB});
  std::fill_n(&expected[512], 1024, std::byte{0});
  std::fill_n(&expected[20 * kib], 512, std::byte{0});
  expected.resize(storage_.size());
  EXPECT_EQ(run_request(OperationType::read, 64 * kib).buffer, expected);
}

TEST_F(InitiatorTest, UsesNonOptimizedPathsOnlyWithAllPaths) {
  for (const auto policy : {PathPolicy::sticky, PathPolicy::round_robin, PathPolicy::all_paths}) {
    options_.path_policy = policy;
    connect_initiator();
    for (int index = 0; index < 4; ++index) {
      run_request(OperationType::read);
    }
    EXPECT_EQ(partner_.io_command_count, policy == PathPolicy::all_paths ? 2 : 0);
  }
}

TEST_F(InitiatorTest, SpreadsHostsOverOptimizedPaths) {
  partner_.ana_state = AnaState::optimized;
  for (const uint32_t host_index : {0, 1}) {
    options_.host_index = host_index;
    connect_initiator();
    run_request(OperationType::read);
  }
  EXPECT_EQ(partner_.io_command_count, 1);
}

TEST_F(InitiatorTest, LeavesAHungControllerWhoseCommandIsYoungerThanTheTakeover) {
  options_.io_timeout = 1s;
  options_.admin_timeout = 10s;
  connect_initiator();
  owner_.is_hung = true;
  partner_.ana_state = AnaState::optimized;
  ASSERT_TRUE(partner_.send_event(nvme::event_ana_change));
  EXPECT_EQ(run_request(OperationType::read).attempt_count, 2);
  EXPECT_EQ(get_message(get_owner_path().last_error),
            "it is silent, and another path has become optimized");
}

TEST_F(InitiatorTest, FindsAHungControllerOnlyByKeepAliveWithLinuxDefaults) {
  apply_linux_defaults(options_);
  options_.keep_alive_timeout = 1s;
  connect_initiator();
  owner_.is_hung = true;
  partner_.ana_state = AnaState::optimized;
  ASSERT_TRUE(partner_.send_event(nvme::event_ana_change));
  EXPECT_EQ(run_request(OperationType::read).attempt_count, 2);
  EXPECT_EQ(get_message(get_owner_path().last_error), "a command timed out");
}

TEST_F(InitiatorTest, TimesOutAControllerThatNeverBecomesReady) {
  owner_.is_ready = false;
  connect_initiator();
  EXPECT_EQ(get_message(get_owner_path().last_error), "CSTS.RDY is still 0 after 500 ms");
}

TEST_F(InitiatorTest, KeepsANamespaceAfterATransientIdentifyFailure) {
  connect_initiator();
  owner_.fails_next_namespace_identify = true;
  ASSERT_TRUE(owner_.send_event(nvme::event_namespace_change));
  wait_until([&] { return get_owner_path().reset_count == 1 && get_owner_path().is_live; });
  run_request(OperationType::read);
  EXPECT_EQ(owner_.io_command_count, 1);
}

TEST_F(InitiatorTest, RetriesPathStatusesWithoutLimit) {
  connect_initiator();
  script_owner({CommandStatus::internal_path_error}, 100);
  const Request& request = run_request(OperationType::write);
  EXPECT_EQ(request.status, CommandStatus::success);
  EXPECT_EQ(request.attempt_count, 101);
}

TEST_F(InitiatorTest, RetriesOtherStatusesFiveTimes) {
  connect_initiator();
  script_owner({CommandStatus::namespace_not_ready}, 5);
  EXPECT_EQ(run_request(OperationType::write).status, CommandStatus::success);
  script_owner({CommandStatus::namespace_not_ready}, 6);
  EXPECT_EQ(run_request(OperationType::write).status, CommandStatus::namespace_not_ready);
}

TEST_F(InitiatorTest, DoNotRetryFailsEvenAPathStatus) {
  connect_initiator();
  script_owner({.status = CommandStatus::ana_inaccessible, .do_not_retry = true});
  EXPECT_EQ(run_request(OperationType::read).status, CommandStatus::ana_inaccessible);
}

TEST_F(InitiatorTest, AnaStatusDisablesThePathUntilTheLogIsRead) {
  connect_initiator();
  script_owner({CommandStatus::ana_transition});
  EXPECT_EQ(run_request(OperationType::read).status, CommandStatus::success);
  EXPECT_EQ(partner_.io_command_count, 1);
  wait_until([&] { return initiator_->get_ana_state(1, 1) == AnaState::optimized; });
}

TEST_F(InitiatorTest, RequestsWaitUntilAnEventReportsAUsablePath) {
  partner_.ana_state = owner_.ana_state = AnaState::inaccessible;
  connect_initiator();
  for (int index = 0; index < 50; ++index) {
    submit_request(OperationType::write);
  }
  partner_.ana_state = AnaState::optimized;
  ASSERT_TRUE(partner_.send_event(nvme::event_ana_change));
  wait_until([&] { return std::ranges::all_of(requests_, &TestRequest::is_complete); });
  EXPECT_EQ(partner_.io_command_count, 50);
}

TEST_F(InitiatorTest, RepostsTheEventRequestWithoutReadingALog) {
  connect_initiator();
  owner_.log_read_count = 0;
  for (int index = 0; index < 3; ++index) {
    wait_until([&] { return owner_.send_event(0xFF05); });
  }
  EXPECT_EQ(owner_.log_read_count, 0);
}

TEST_F(InitiatorTest, TimeoutResetsTheAssociationAndRetriesElsewhere) {
  options_.reconnect_delay = 1h;
  connect_initiator();
  script_owner({.is_withheld = true});
  EXPECT_EQ(run_request(OperationType::write).attempt_count, 2);
  EXPECT_EQ(partner_.io_command_count, 1);
  EXPECT_FALSE(owner_.send_event(0)) << "the admin queue is still connected";
}

TEST_F(InitiatorTest, ResetFailsOverSentAndQueuedRequestsAndReconnects) {
  options_.io_timeout = 1h;
  connect_initiator();
  script_owner({.is_withheld = true}, 20);
  for (int index = 0; index < 20; ++index) {
    submit_request(OperationType::write);
  }
  wait_until([&] { return owner_.io_command_count == 7; });
  owner_.close_connections();
  wait_until([&] { return std::ranges::all_of(requests_, &TestRequest::is_complete); });
  EXPECT_EQ(partner_.io_command_count, 20);
  wait_until([&] { return get_owner_path().is_live; });
}

TEST_F(InitiatorTest, HostStallDoesNotResetAPath) {
  connect_initiator();
  // The target shares the host's thread, so this stalls the host with a command outstanding.
  owner_.choose_reply = [&](const nvme::Command&) {
    std::this_thread::sleep_for(2 * options_.io_timeout);
    return ScriptedReply();
  };
  EXPECT_EQ(run_request(OperationType::read).attempt_count, 1);
  EXPECT_EQ(get_owner_path().reset_count, 0);
}

TEST_F(InitiatorTest, RetriesAReadWithABadDataDigest) {
  options_.has_data_digest = true;
  connect_initiator();
  script_owner({.corrupts_data = true});
  EXPECT_EQ(run_request(OperationType::read).buffer, std::vector<std::byte>(512));
  EXPECT_EQ(owner_.io_command_count, 2);
}

TEST_F(InitiatorTest, SuccessfulReadWithoutDataIsAProtocolError) {
  connect_initiator();
  script_owner({.omits_data = true});
  EXPECT_EQ(run_request(OperationType::read).buffer, std::vector<std::byte>(512));
  EXPECT_EQ(get_owner_path().protocol_error_count, 1);
}

TEST_F(InitiatorTest, RefusesToWriteAnotherVolumeWithTheSameNsid) {
  options_.portals = {owner_.get_portal()};
  connect_initiator();
  volume_key_ = initiator_->find_namespace(1)->volume_key;
  owner_.namespace_identifier = 2;
  ASSERT_TRUE(owner_.send_event(nvme::event_namespace_change));
  wait_until([&] { return initiator_->find_namespace(1)->volume_key != volume_key_; });
  EXPECT_EQ(run_request(OperationType::write).status, CommandStatus::invalid_namespace);
  EXPECT_EQ(owner_.io_command_count, 0);
}

TEST_F(InitiatorTest, DiscoversAllPathsThroughOnePortal) {
  partner_.discovered_portals = std::exchange(options_.portals, {partner_.get_portal()});
  options_.subsystem_nqn.clear();
  connect_initiator();
  run_request(OperationType::read);
  EXPECT_EQ(owner_.io_command_count, 1);
}

}  // namespace
}  // namespace dyad::host
