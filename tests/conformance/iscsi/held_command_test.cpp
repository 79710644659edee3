// Commands that wait for a liveness proof, for started writes or for their data.
#include "conformance/iscsi/iscsi_scenario.h"

namespace dyad::sim {
namespace {

class HeldCommand : public testing::Test, protected IscsiScenario {
 protected:
  HeldCommand() : IscsiScenario(make_options(/*has_battery=*/false)) {}

  // Sends the command while `host` keeps writing and commits outlast max_hold_duration.
  State run_beside_slow_writes(Command command) {
    array.get_enclosure().get_storage_faults().extra_write_delay = 300ms;
    const auto write_blocks = [this](uint64_t block_count) {
      for (uint64_t index = 0; index < block_count; ++index) {
        host.write_block(Slot::a, 64 + index, first_value);
        EXPECT_OK(array.run_for(50ms));
      }
    };
    write_blocks(10);
    const Exchange& exchange = command();
    write_blocks(50);
    return exchange.state;
  }
};

TEST_F(HeldCommand, IsNotDroppedIfItsReleaseHoldsItAgain) {
  constexpr uint32_t command_count = 16;
  const std::vector<std::byte> zeros(size_t{command_count} * sector_bytes);
  const auto write_through_other_path = [&] {
    const Exchange& write = host.submit_command(
        Slot::b, {.cdb = iscsi::make_block_cdb(0x8A, 0, command_count), .data_out = zeros});
    ASSERT_EQ(wait_for_state(write), State::succeeded);
  };
  // Two proofs of 3 s each outlast max_task_hold_duration.
  array.impair_link(Link::hosts_a, {.delay = 3s}, {});
  write_through_other_path();
  std::array<const Exchange*, command_count> commands{};
  for (uint32_t index = 0; index < command_count; ++index) {
    commands[index] = &compare_and_write(host, Slot::a, index, zero_value, first_value);
  }
  ASSERT_OK(array.run_for(1s));
  write_through_other_path();
  for (const Exchange* command : commands) {
    ASSERT_NE(wait_for_state(*command, 30s), State::pending);
  }
}

TEST_F(HeldCommand, DelayedCompareAndWriteHasNoEffectAfterItsHostHasReadTheBlock) {
  host.set_data_paused(Slot::a, true);
  compare_and_write(host, Slot::a, 0, zero_value, first_value);
  ASSERT_EQ(wait_for_state(host.probe_path(Slot::a)), State::succeeded);
  array.impair_link(Link::hosts_a, {.delay = 10s}, {});
  ASSERT_EQ(read_value(host, Slot::b), zero_value);
  host.set_data_paused(Slot::a, false);
  ASSERT_OK(array.run_for(1s));
  EXPECT_EQ(read_value(host, Slot::b), zero_value);
}

TEST_F(HeldCommand, DelayedPreemptHasNoEffectAfterItsHostHasReadTheKeys) {
  const auto read_keys = [&]() -> auto& {
    return host.submit_command(Slot::b, {.cdb = {0x5E, 0, 0, 0, 0, 0, 0, 0, 24}}, 24);
  };
  ASSERT_EQ(wait_for_state(host.register_key(Slot::a, 1)), State::succeeded);
  ASSERT_EQ(wait_for_state(other_host.register_key(Slot::a, 2)), State::succeeded);
  host.set_data_paused(Slot::a, true);
  host.preempt_key(Slot::a, 1, 2);
  ASSERT_EQ(wait_for_state(host.probe_path(Slot::a)), State::succeeded);
  array.impair_link(Link::hosts_a, {.delay = 10s}, {});
  const Exchange& report = run_command(read_keys);
  ASSERT_EQ(report.state, State::succeeded);
  host.set_data_paused(Slot::a, false);
  ASSERT_OK(array.run_for(1s));
  EXPECT_EQ(run_command(read_keys).data, report.data);
}

TEST_F(HeldCommand, DelayedProofDoesNotReleaseACompareAndWriteAfterItsHostHasReadTheBlock) {
  ASSERT_EQ(read_value(host, Slot::b), zero_value);
  array.impair_link(Link::hosts_a, {}, {.delay = 300ms});
  compare_and_write(host, Slot::a, 0, zero_value, first_value);
  ASSERT_OK(array.run_for(400ms));  // The answer to the NOP-In is now in the network.
  array.impair_link(Link::hosts_a, {.delay = 10s}, {.delay = 300ms});
  ASSERT_EQ(read_value(host, Slot::b), zero_value);
  ASSERT_OK(array.run_for(300ms));
  EXPECT_EQ(read_value(host, Slot::b), zero_value);
}

TEST_F(HeldCommand, CompareAndWritePassesAPollingReaderOfItsHost) {
  array.impair_link(Link::hosts_a, {.delay = 20ms}, {.delay = 20ms});
  const Exchange& command = compare_and_write(host, Slot::a, 0, zero_value, first_value);
  std::array<const Exchange*, 150> reads{};
  for (const Exchange*& read : reads) {
    read = &host.read_block(Slot::b, 0);
    ASSERT_OK(array.run_for(2ms));
  }
  EXPECT_EQ(command.state, State::succeeded);
  EXPECT_EQ(std::ranges::count(reads, State::succeeded, &Exchange::state), std::ssize(reads));
}

TEST_F(HeldCommand, PreemptWaitsOnlyForTheSlowWritesThatHaveStarted) {
  ASSERT_EQ(wait_for_state(host.register_key(Slot::a, 1)), State::succeeded);
  ASSERT_EQ(wait_for_state(other_host.register_key(Slot::b, 2)), State::succeeded);
  EXPECT_EQ(
      run_beside_slow_writes([&]() -> auto& { return other_host.preempt_key(Slot::b, 2, 1); }),
      State::succeeded);
}

TEST_F(HeldCommand, CompareAndWriteWaitsOnlyForTheSlowWritesThatHaveStarted) {
  ASSERT_EQ(write_value(other_host, Slot::a, first_value), State::succeeded);
  EXPECT_EQ(run_beside_slow_writes([&]() -> auto& {
              return compare_and_write(other_host, Slot::a, 0, first_value, second_value);
            }),
            State::succeeded);
}

TEST_F(HeldCommand, ImmediateCommandsAreLimitedAndLeaveRoomForOthers) {
  constexpr uint8_t logical_unit_reset = 5;
  const std::vector data(sector_bytes, first_value);
  host.set_data_paused(Slot::a, true);
  std::array<const Exchange*, 2000> writes{};
  for (const Exchange*& write : writes) {
    write = &host.submit_command(
        Slot::a,
        {.cdb = iscsi::make_block_cdb(0x8A, 0, 1), .data_out = data, .is_immediate = true});
  }
  EXPECT_EQ(read_value(host, Slot::a), zero_value);
  EXPECT_EQ(std::ranges::count(writes, State::pending, &Exchange::state), 512);
  EXPECT_EQ(writes.back()->outcome, scsi::outcomes::task_set_full);
  EXPECT_EQ(wait_for_state(host.send_management_function(Slot::a, logical_unit_reset)),
            State::succeeded);
}

}  // namespace
}  // namespace dyad::sim
