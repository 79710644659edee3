// Safety rule 16: a command takes effect at most once, and its status agrees with its effect.
#include <gtest/gtest-spi.h>

#include "conformance/iscsi/iscsi_scenario.h"

namespace dyad::sim {
namespace {

class CommandOutcome : public testing::Test, protected IscsiScenario {
 protected:
  static constexpr uint64_t holder_key = 7;

  using IscsiScenario::IscsiScenario;

  void register_holder() {
    ASSERT_EQ(wait_for_state(other_host.register_key(Slot::a, holder_key)), State::succeeded);
  }

  const Exchange& unmap_each_block() {
    constexpr uint32_t descriptor_count = 250;
    std::vector<scsi::BigEndian<4>> list{(16 * descriptor_count + 6) << 16 | 16 * descriptor_count,
                                         0};
    for (uint32_t block_index = 0; block_index < descriptor_count; ++block_index) {
      list.insert(list.end(), {0, block_index, 1, 0});
    }
    const Bytes data = std::as_bytes(std::span(list));
    return host.submit_command(
        Slot::a, {.cdb = {0x42, 0, 0, 0, 0, 0, 0, static_cast<uint8_t>(data.size() >> 8),
                          static_cast<uint8_t>(data.size())},
                  .data_out = data});
  }

  const Exchange& reserve_write_exclusive() {
    const std::array<scsi::BigEndian<8>, 3> parameters{holder_key, 0, 0};
    return other_host.submit_command(Slot::a,
                                     {.cdb = {0x5F, 1, 1, 0, 0, 0, 0, 0, sizeof(parameters)},
                                      .data_out = view_struct(parameters)});
  }
};

TEST_F(CommandOutcome, ForwardedWriteWhoseReplyIsLostTakesEffectOnce) {
  ASSERT_EQ(write_value(host, Slot::b, zero_value), State::succeeded);
  array.impair_link(Link::mirror, {.delay = 2s}, {});
  const Exchange& write = host.write_block(Slot::b, 0, first_value);
  ASSERT_OK(array.run_for(1s));
  ASSERT_EQ(read_value(other_host, Slot::a), first_value);
  ASSERT_EQ(write_value(other_host, Slot::a, second_value), State::succeeded);

  array.heal();
  ASSERT_OK(array.wait_until_settled());
  EXPECT_EQ(wait_for_state(write), State::succeeded);
  EXPECT_EQ(read_value(other_host, Slot::a), second_value);
}

TEST_F(CommandOutcome, NextSessionDeliversTheResultsOfForwardedComparisons) {
  ASSERT_EQ(write_value(host, Slot::b, first_value), State::succeeded);
  array.impair_link(Link::mirror, {.delay = 2s}, {});
  const Exchange& mismatched = compare_and_write(host, Slot::b, 0, zero_value, second_value);
  const Exchange& matched = compare_and_write(host, Slot::b, 0, first_value, zero_value);
  ASSERT_OK(array.run_for(20ms));
  array.cut_link(Link::mirror);
  const Exchange& undelivered = compare_and_write(host, Slot::b, 1, zero_value, first_value);
  ASSERT_OK(array.run_for(1s));

  array.heal();
  ASSERT_OK(array.wait_until_settled());
  EXPECT_EQ(wait_for_state(undelivered), State::succeeded);
  EXPECT_EQ(matched.state, State::succeeded);
  EXPECT_EQ(mismatched.outcome, scsi::outcomes::miscompare);
}

TEST_F(CommandOutcome, WriteIsNotRepeatedOnceItsOwnerHasForgottenIt) {
  ASSERT_EQ(write_value(host, Slot::b, zero_value), State::succeeded);
  array.impair_link(Link::mirror, {.delay = 2s}, {});
  const Exchange& write = host.write_block(Slot::b, 0, first_value);
  ASSERT_OK(array.run_for(1s));
  ASSERT_EQ(write_value(other_host, Slot::a, second_value), State::succeeded);
  a.kill();
  wait_for_state(write);
  EXPECT_EQ(write.outcome, scsi::outcomes::busy);
  EXPECT_EQ(read_value(other_host, Slot::b), second_value);
}

TEST_F(CommandOutcome, WriteThatStartedBeforeAnUnmapIsNotRefused) {
  array.impair_link(Link::mirror, {.delay = 40ms}, {});
  const Exchange& write = host.write_block(Slot::a, 0, first_value);
  ASSERT_OK(array.run_for(5ms));
  administrator.select_controller(Slot::a);
  ASSERT_OK(administrator.wait_for_result(administrator.submit_edit(
      "unmap",
      [](wire::ArrayConfig& config) { return unmap_volumes(config, "host0", {.all = true}); })));
  EXPECT_EQ(wait_for_state(write), State::retryable);
  EXPECT_EQ(read_value(other_host, Slot::a), first_value);
}

TEST_F(CommandOutcome, PartlyDoneUnmapGetsNoReservationConflict) {
  register_holder();
  ASSERT_EQ(write_value(host, Slot::a, first_value), State::succeeded);
  array.impair_link(Link::mirror, {.delay = 1ms}, {});
  const Exchange& unmap = unmap_each_block();
  ASSERT_OK(array.run_for(3ms));
  ASSERT_EQ(wait_for_state(reserve_write_exclusive()), State::succeeded);
  EXPECT_EQ(wait_for_state(unmap), State::retryable);
  EXPECT_EQ(read_value(other_host, Slot::a), zero_value);
}

TEST_F(CommandOutcome, DescriptorsOfAnUnmapShareCommits) {
  constexpr uint64_t last_block_index = 249;
  ASSERT_EQ(wait_for_state(host.write_block(Slot::a, last_block_index, first_value)),
            State::succeeded);
  array.impair_link(Link::mirror, {.delay = 4ms}, {});
  EXPECT_EQ(wait_for_state(unmap_each_block(), 200ms), State::succeeded);
  const Exchange& read = host.read_block(Slot::a, last_block_index);
  ASSERT_EQ(wait_for_state(read), State::succeeded);
  EXPECT_EQ(read.data.at(0), zero_value);
}

TEST_F(CommandOutcome, RepeatedReserveWaitsForTheEnclosure) {
  register_holder();
  ASSERT_EQ(wait_for_state(reserve_write_exclusive()), State::succeeded);
  array.get_enclosure().kill();
  const Exchange& reserve = reserve_write_exclusive();
  ASSERT_OK(array.run_for(3s));
  array.get_enclosure().start();
  EXPECT_EQ(wait_for_state(reserve), State::succeeded);
}

TEST_F(CommandOutcome, StartedCompareAndWriteOutlastsTheIsolationOfTheLastController) {
  b.kill();
  ASSERT_OK(array.run_for(1s));
  ASSERT_EQ(write_value(host, Slot::a, first_value), State::succeeded);
  array.cut_link(Link::enclosure_a);
  const Exchange& command = compare_and_write(host, Slot::a, 0, first_value, second_value);
  ASSERT_OK(array.wait_for_message("isolation began"));
  array.get_network().restore_all_links();
  EXPECT_EQ(wait_for_state(command, 5s), State::succeeded);
  EXPECT_EQ(read_value(host, Slot::a), second_value);
}

TEST_F(CommandOutcome, ReadSeesACompareAndWriteWhoseConnectionClosedBeforeItsCommit) {
  b.kill();
  ASSERT_OK(array.run_for(1s));
  ASSERT_EQ(write_value(host, Slot::a, first_value), State::succeeded);
  array.get_enclosure().get_storage_faults().extra_write_delay = 300ms;
  compare_and_write(host, Slot::a, 0, first_value, second_value);
  ASSERT_OK(array.run_for(5ms));
  host.close_session(Slot::a);
  EXPECT_EQ(read_value(host, Slot::a), second_value);
}

TEST_F(CommandOutcome, AbortedWriteDoesNotTakeEffectAfterALaterRead) {
  constexpr uint8_t abort_task_set = 2;
  b.kill();
  ASSERT_OK(array.run_for(1s));
  ASSERT_EQ(write_value(host, Slot::a, first_value), State::succeeded);
  array.get_enclosure().get_storage_faults().extra_write_delay = 300ms;
  array.cut_link(Link::enclosure_a);
  host.write_block(Slot::a, 0, second_value);
  ASSERT_OK(array.wait_for_message("isolation began"));
  const Exchange& abort = host.send_management_function(Slot::a, abort_task_set);
  array.get_network().restore_all_links();
  ASSERT_OK(array.wait_for_message("isolation ended"));
  ASSERT_EQ(wait_for_state(abort, 5s), State::succeeded);
  const std::byte value_after_abort = read_value(host, Slot::a);
  ASSERT_OK(array.run_for(3s));
  EXPECT_EQ(read_value(host, Slot::a), value_after_abort);
}

class LargeWriteOutcome : public CommandOutcome {
 protected:
  static constexpr uint32_t write_bytes = 512 * kib;

  LargeWriteOutcome() : CommandOutcome(make_large_write_options()) {}

  static ArrayOptions make_large_write_options() {
    ArrayOptions options = make_options();
    options.volumes[0].size_bytes = write_bytes;
    options.cache_bytes = 8 * mib;
    options.transfer_limit_bytes = write_bytes;
    return options;
  }

  // Each page differs, and none repeats a pattern, which would be mirrored without its data.
  static std::vector<std::byte> make_large_data() {
    std::vector data(write_bytes, first_value);
    for (size_t offset = 1; offset < write_bytes; offset += page_bytes) {
      data[offset] = static_cast<std::byte>(0x80 | offset / page_bytes);
    }
    return data;
  }

  const Exchange& forward_large_write() {
    const std::vector data = make_large_data();
    return host.submit_command(
        Slot::b,
        {.cdb = iscsi::make_block_cdb(0x8A, 0, write_bytes / sector_bytes), .data_out = data});
  }
};

// Beside a small request, an owner can start a large write in slices.
TEST_F(LargeWriteOutcome, ForwardedWriteSucceedsIfItsSessionEndsAfterItHasStarted) {
  ASSERT_EQ(write_value(host, Slot::b, zero_value), State::succeeded);
  array.impair_link(Link::mirror, {.delay = 2s}, {});
  const Exchange& write = forward_large_write();
  ASSERT_OK(array.run_for(50ms));
  for (const auto& connection : array.get_network().get_open_connections()) {
    const auto is_at_controller = [&](Connection::Side side) {
      const Machine* machine = &connection->get_machine(side);
      return machine == &a.get_machine() || machine == &b.get_machine();
    };
    if (is_at_controller(Connection::client) && is_at_controller(Connection::server)) {
      connection->inject_reset();
    }
  }
  ASSERT_OK(array.run_for(1s));
  ASSERT_EQ(read_value(other_host, Slot::a), first_value);
  array.heal();
  ASSERT_OK(array.wait_until_settled());
  EXPECT_EQ(wait_for_state(write), State::succeeded);
}

TEST_F(LargeWriteOutcome, ForwardedWriteContinuesIfItsOwnerFailsWhileMirroringIt) {
  ASSERT_EQ(write_value(host, Slot::b, zero_value), State::succeeded);
  array.impair_link(Link::mirror, {.bytes_per_second = 4 * mib}, {});
  const Exchange& write = forward_large_write();
  ASSERT_OK(array.run_for(90ms));  // All records would take 125 ms.
  array.cut_link(Link::mirror);
  a.kill();
  const Exchange& later_write = other_host.write_block(Slot::b, 0, second_value);
  EXPECT_EQ(wait_for_state(later_write), State::succeeded);
  ASSERT_EQ(wait_for_state(write), State::succeeded);

  const Exchange& read = run_command([&]() -> auto& {
    return host.submit_command(
        Slot::b, {.cdb = iscsi::make_block_cdb(0x88, 0, write_bytes / sector_bytes)}, write_bytes);
  });
  ASSERT_EQ(read.state, State::succeeded);
  std::vector expected_data = make_large_data();
  std::fill_n(expected_data.begin(), sector_bytes, second_value);  // No page is written twice.
  EXPECT_TRUE(std::ranges::equal(read.data, expected_data));
}

// The mirror link stays down, so only the mailboxes can tell the outcomes.
class RelayedOutcome : public CommandOutcome {
 protected:
  void SetUp() override {
    // Only a host that can reach the owner stops waiting for the next session.
    report_port_groups(host, Slot::b);
    ASSERT_EQ(write_value(host, Slot::b, first_value), State::succeeded);
    ASSERT_EQ(wait_for_state(host.register_key(Slot::b, holder_key)), State::succeeded);
    ASSERT_OK(array.run_for(200ms));
    array.impair_link(Link::mirror, {.delay = 2s}, {});
  }

  void cut_mirror_link() {
    ASSERT_OK(array.run_for(20ms));
    array.cut_link(Link::mirror);
  }
};

TEST_F(RelayedOutcome, CommandsGetTheirResults) {
  const Exchange& mismatched = compare_and_write(host, Slot::b, 0, zero_value, second_value);
  const Exchange& matched = compare_and_write(host, Slot::b, 0, first_value, second_value);
  const Exchange& registration = host.register_key(Slot::b, holder_key + 1);
  cut_mirror_link();
  EXPECT_EQ(wait_for_state(matched), State::succeeded);
  EXPECT_EQ(read_value(other_host, Slot::a), second_value);
  wait_for_state(mismatched);
  EXPECT_EQ(mismatched.outcome, scsi::outcomes::miscompare);
  // It may have expired behind the uncommitted write, and is then refused without an effect.
  wait_for_state(registration);
  EXPECT_TRUE(registration.outcome == scsi::outcomes::good ||
              registration.outcome == scsi::outcomes::port_unavailable);
}

TEST_F(RelayedOutcome, ReservationChangeSucceeds) {
  const Exchange& registration = host.register_key(Slot::b, holder_key + 1);
  cut_mirror_link();
  EXPECT_EQ(wait_for_state(registration), State::succeeded);
}

TEST_F(RelayedOutcome, CommandThatNeverArrivedIsRedirected) {
  cut_mirror_link();
  const Exchange& command = compare_and_write(host, Slot::b, 0, first_value, second_value);
  wait_for_state(command);
  EXPECT_EQ(command.outcome, scsi::outcomes::port_unavailable);
  EXPECT_EQ(read_value(other_host, Slot::a), first_value);
}

TEST_F(RelayedOutcome, CommandWaitsWhileItsOwnerCannotCommitIt) {
  array.get_enclosure().get_storage_faults().extra_write_delay = 600ms;
  const Exchange& command = compare_and_write(host, Slot::b, 0, first_value, second_value);
  cut_mirror_link();
  EXPECT_EQ(wait_for_state(command, 10s), State::succeeded);
}

TEST_F(RelayedOutcome, CompareAndWriteSucceedsIfItsOwnerCommitsItAloneAndDies) {
  const Exchange& command = compare_and_write(host, Slot::b, 0, first_value, second_value);
  ASSERT_OK(array.run_for(1s));
  ASSERT_EQ(read_value(other_host, Slot::a), second_value);
  a.kill();
  EXPECT_EQ(wait_for_state(command), State::succeeded);
}

class KnownIssueOutcome : public RelayedOutcome {};

TEST_F(KnownIssueOutcome, CompareAndWriteIsAbortedIfItsOwnerDiesJustAfterTheMirrorLinkFails) {
  const Exchange& command = compare_and_write(host, Slot::b, 0, first_value, second_value);
  cut_mirror_link();
  // Reads wait for the commit of a compare-and-write.
  ASSERT_EQ(read_value(other_host, Slot::a), second_value);
  a.kill();
  const bool has_succeeded = wait_for_state(command) == State::succeeded;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_succeeded), "has_succeeded");
}

// Without batteries, a command waits for both the journal and the partner.
class JournaledOutcome : public CommandOutcome {
 protected:
  JournaledOutcome() : CommandOutcome(make_journaled_options()) {}

  static ArrayOptions make_journaled_options() {
    ArrayOptions options = make_options(/*has_battery=*/false);
    options.format_level = 3;
    return options;
  }
};

TEST_F(JournaledOutcome, CompareAndWriteHasNoEffectIfItsControllerHasLostTheEnclosure) {
  report_port_groups(host, Slot::a);
  ASSERT_EQ(write_value(host, Slot::a, first_value), State::succeeded);
  ASSERT_OK(array.run_for(200ms));
  array.cut_link(Link::enclosure_a);
  const Exchange& command = compare_and_write(host, Slot::a, 0, first_value, second_value);
  EXPECT_EQ(wait_for_state(command), State::retryable);
  const Exchange& retry = run_command(
      [&]() -> auto& { return compare_and_write(host, Slot::b, 0, first_value, second_value); });
  EXPECT_EQ(retry.state, State::succeeded);
}

TEST_F(JournaledOutcome, CompareAndWriteAndLaterWritesSurviveTheOwner) {
  const Exchange& command = compare_and_write(host, Slot::a, 0, zero_value, second_value);
  const Exchange& write = host.write_block(Slot::a, 8, first_value);
  ASSERT_EQ(wait_for_state(command, 20ms), State::succeeded);
  ASSERT_EQ(wait_for_state(write, 20ms), State::succeeded);
  a.kill();
  EXPECT_EQ(read_value(other_host, Slot::b), second_value);
}

// At format level 2, a read of unwritten blocks also reaches the drives.
class CommandOutcomeAtLevel2 : public CommandOutcome {
 protected:
  CommandOutcomeAtLevel2()
      : CommandOutcome(ArrayOptions{.volumes = std::vector<VolumeOptions>(1), .format_level = 2}) {}
};

TEST_F(CommandOutcomeAtLevel2, RepeatedReservePassesReadsThatFillTheDriveQueue) {
  constexpr uint32_t block_count = 32;
  register_holder();
  ASSERT_EQ(wait_for_state(reserve_write_exclusive()), State::succeeded);
  array.impair_link(Link::enclosure_a, {.delay = 10ms}, {});
  for (int index = 0; index < 200; ++index) {
    host.submit_command(Slot::a, {.cdb = iscsi::make_block_cdb(0x88, 0, block_count)},
                        size_t{block_count} * sector_bytes);
  }
  ASSERT_OK(array.run_for(25ms));
  EXPECT_EQ(wait_for_state(reserve_write_exclusive(), 100ms), State::succeeded);
}

TEST_F(CommandOutcomeAtLevel2, CompareAndWriteGetsNoReadErrorOfAnEarlierOne) {
  array.get_enclosure().get_storage_faults().unreadable_extent = {0, simulated_drive_bytes};
  array.impair_link(Link::enclosure_a, {.delay = 10ms}, {});
  compare_and_write(host, Slot::a, 0, zero_value, first_value);
  ASSERT_OK(array.run_for(2ms));
  host.close_session(Slot::a);
  ASSERT_OK(array.run_for(500ms));
  array.get_enclosure().get_storage_faults() = {};
  EXPECT_EQ(wait_for_state(compare_and_write(other_host, Slot::a, 0, zero_value, second_value)),
            State::succeeded);
}

// The volume is larger than the cache, so a solo owner writes a burst through.
class InterruptedWriteThrough : public CommandOutcome {
 protected:
  static constexpr uint32_t page_block_count = page_bytes / sector_bytes;

  InterruptedWriteThrough() : CommandOutcome(ArrayOptions{.volumes = {{.size_bytes = mib}}}) {}

  void SetUp() override {
    b.kill();
    ASSERT_OK(array.run_for(1s));
    ASSERT_EQ(write_value(host, Slot::a, zero_value), State::succeeded);
    array.get_enclosure().get_storage_faults().extra_write_delay = 50ms;
    const std::vector data(page_bytes, first_value);
    uint64_t block_index = 0;
    for (const Exchange*& write : writes) {
      block_index += page_block_count;
      write = &host.submit_command(
          Slot::a,
          {.cdb = iscsi::make_block_cdb(0x8A, block_index, page_block_count), .data_out = data});
    }
    ASSERT_OK(array.run_for(20ms));
  }

  void expect_successful_writes() {
    array.get_enclosure().get_storage_faults() = {};
    ASSERT_OK(array.run_for(3s));
    EXPECT_EQ(std::ranges::count(writes, State::succeeded, &Exchange::state), std::ssize(writes));
  }

  std::array<const Exchange*, 150> writes{};
};

TEST_F(InterruptedWriteThrough, SucceedsAfterAnIsolation) {
  array.cut_link(Link::enclosure_a);
  ASSERT_OK(array.wait_for_message("isolation began"));
  array.get_network().restore_all_links();
  expect_successful_writes();
}

TEST_F(InterruptedWriteThrough, SucceedsAfterARestartOfTheEnclosure) {
  array.get_enclosure().kill();
  ASSERT_OK(array.run_for(2s));
  array.get_enclosure().start();
  expect_successful_writes();
}

// Beside a small request, a large write starts in slices.
class InterruptedSlices : public CommandOutcome {
 protected:
  static constexpr uint32_t write_bytes = 512 * kib;

  InterruptedSlices()
      : CommandOutcome(ArrayOptions{.volumes = {{.size_bytes = mib}},
                                    .cache_bytes = 16 * mib,
                                    .transfer_limit_bytes = write_bytes,
                                    .journal_record_capacity = 1024}) {}

  const Exchange& start_large_write() {
    const std::vector data(write_bytes, first_value);
    return host.submit_command(
        Slot::a,
        {.cdb = iscsi::make_block_cdb(0x8A, 0, write_bytes / sector_bytes), .data_out = data});
  }
};

TEST_F(InterruptedSlices, WriteSucceedsAfterAnIsolation) {
  b.kill();
  ASSERT_OK(array.run_for(1s));
  ASSERT_EQ(write_value(host, Slot::a, zero_value), State::succeeded);
  array.cut_link(Link::enclosure_a);
  ASSERT_OK(array.run_for(750ms));  // The isolation begins after 800 ms.
  const Exchange& write = start_large_write();
  ASSERT_OK(array.wait_for_message("isolation began"));
  array.get_network().restore_all_links();
  EXPECT_EQ(wait_for_state(write, 5s), State::succeeded);
}

// The parameters are whether the caches have batteries, and the step at which the owner is killed.
class OwnerCrash : public testing::TestWithParam<std::tuple<bool, int>>, protected IscsiScenario {
 protected:
  OwnerCrash() : IscsiScenario(make_options(std::get<0>(GetParam()))) {}

  void SetUp() override {
    ASSERT_EQ(write_value(host, Slot::b, first_value), State::succeeded);
    array.impair_link(Link::mirror, {.delay = 2ms}, {.delay = 2ms});
  }

  void kill_owner() {
    ASSERT_OK(array.run_for(std::get<1>(GetParam()) * 1ms));
    a.kill();
  }
};
INSTANTIATE_TEST_SUITE_P(Steps, OwnerCrash,
                         testing::Combine(testing::Bool(), testing::Range(0, 9)));

TEST_P(OwnerCrash, ForwardedCompareAndWriteSucceeds) {
  const Exchange& command = compare_and_write(host, Slot::b, 0, first_value, second_value);
  kill_owner();
  EXPECT_EQ(wait_for_state(command), State::succeeded);
  EXPECT_EQ(read_value(host, Slot::b), second_value);
}

TEST_P(OwnerCrash, ForwardedCompareAndWriteLosesToAnIdenticalOne) {
  compare_and_write(other_host, Slot::a, 0, first_value, second_value);
  ASSERT_OK(array.run_for(1ms));
  const Exchange& command = compare_and_write(host, Slot::b, 0, first_value, second_value);
  ASSERT_OK(array.run_for(2ms));  // Controller b now has the record of the first command.
  kill_owner();
  wait_for_state(command);
  EXPECT_EQ(command.outcome, scsi::outcomes::miscompare);
}

// The slow commit of the cutover keeps the volume solo while controller b forwards.
class SoloOwnerCrash : public OwnerCrash {
 protected:
  void SetUp() override {
    b.kill();
    ASSERT_OK(array.run_for(1s));
    ASSERT_EQ(write_value(host, Slot::a, first_value), State::succeeded);
    array.get_enclosure().get_storage_faults().extra_sync_delay = 60ms;
    b.start();
    while (run_command([&]() -> auto& { return host.probe_path(Slot::b); }).state !=
           State::succeeded) {
      ASSERT_LT(array.get_simulation().get_time(), Duration(20s));
    }
    ASSERT_EQ(read_value(host, Slot::b), first_value);
    array.impair_link(Link::mirror, {.delay = 2ms}, {.delay = 2ms});
  }
};
INSTANTIATE_TEST_SUITE_P(Steps, SoloOwnerCrash,
                         testing::Combine(testing::Bool(), testing::Range(0, 9)));

TEST_P(SoloOwnerCrash, ForwardedCompareAndWriteSucceeds) {
  const Exchange& command = compare_and_write(host, Slot::b, 0, first_value, second_value);
  kill_owner();
  EXPECT_EQ(wait_for_state(command, 5s), State::succeeded);
  EXPECT_EQ(read_value(host, Slot::b), second_value);
}

// The owner's messages wait in its send queue, as behind the backlog of a resync.
class OwnerCrashInResync : public OwnerCrash {
 protected:
  void SetUp() override {
    b.kill();
    ASSERT_OK(array.run_for(1s));
    ASSERT_EQ(write_value(host, Slot::a, first_value), State::succeeded);
    b.start();
    const size_t session_count = array.get_simulation().count_messages("mirror session opened");
    ASSERT_OK(array.wait_until([&] {
      return array.get_simulation().count_messages("mirror session opened") == session_count + 2;
    }));
    array.impair_link(Link::mirror, {.delay = 100ms}, {});
    while (run_command([&]() -> auto& { return host.probe_path(Slot::b); }).state !=
           State::succeeded) {
      ASSERT_LT(array.get_simulation().get_time(), Duration(20s));
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Steps, OwnerCrashInResync,
                         testing::Combine(testing::Bool(), testing::Values(0, 5, 50, 105, 150)));

TEST_P(OwnerCrashInResync, ForwardedCompareAndWriteHasAnEffectOnlyIfItSucceeds) {
  const Exchange& command = compare_and_write(host, Slot::b, 0, first_value, second_value);
  ASSERT_OK(array.run_for(std::get<1>(GetParam()) * 1ms));
  array.cut_link(Link::mirror);
  a.kill();
  const State state = wait_for_state(command, 5s);
  ASSERT_NE(state, State::pending);
  EXPECT_EQ(read_value(host, Slot::b), state == State::succeeded ? second_value : first_value);
}

class OwnerCrashInPreempt : public OwnerCrash {
 protected:
  static constexpr uint64_t host_key = 1;
  static constexpr uint64_t other_host_key = 2;

  void SetUp() override {
    ASSERT_EQ(wait_for_state(host.register_key(Slot::b, host_key)), State::succeeded);
    ASSERT_EQ(wait_for_state(other_host.register_key(Slot::a, other_host_key)), State::succeeded);
    OwnerCrash::SetUp();
  }

  uint64_t read_only_key() {
    const Exchange& report = run_command([&]() -> auto& {
      return host.submit_command(Slot::b, {.cdb = {0x5E, 0, 0, 0, 0, 0, 0, 0, 24}}, 24);
    });
    EXPECT_EQ(scsi::load_field<4>(report.data, 4), sizeof(uint64_t));
    return scsi::load_field<8>(report.data, 8);
  }
};
INSTANTIATE_TEST_SUITE_P(Steps, OwnerCrashInPreempt,
                         testing::Combine(testing::Bool(), testing::Range(0, 12)));

TEST_P(OwnerCrashInPreempt, ForwardedPreemptSucceeds) {
  const Exchange& command = host.preempt_key(Slot::b, host_key, other_host_key);
  kill_owner();
  EXPECT_EQ(wait_for_state(command), State::succeeded);
  EXPECT_EQ(read_only_key(), host_key);
}

TEST_P(OwnerCrashInPreempt, ForwardedPreemptSucceedsOnlyIfItWinsTheRace) {
  constexpr uint8_t aborted_command_key = 0xB;
  const Exchange& command = host.preempt_key(Slot::b, host_key, other_host_key);
  other_host.preempt_key(Slot::a, other_host_key, host_key);
  kill_owner();
  const bool has_succeeded = wait_for_state(command) == State::succeeded;
  ASSERT_TRUE(command.outcome);
  EXPECT_NE(command.outcome->sense_key, aborted_command_key);
  EXPECT_EQ(read_only_key(), has_succeeded ? host_key : other_host_key);
}

TEST_P(OwnerCrashInPreempt, ForwardedRegistrationSucceedsBesideOtherChanges) {
  const Exchange& command = host.register_key(Slot::b, host_key + 10);
  for (uint64_t index = 0; index < 4; ++index) {
    other_host.register_key(Slot::a, other_host_key + 10 + index);
  }
  ASSERT_OK(array.run_for(std::get<1>(GetParam()) * 3ms));
  array.cut_link(Link::mirror);
  a.kill();
  EXPECT_EQ(wait_for_state(command), State::succeeded);
}

}  // namespace
}  // namespace dyad::sim
