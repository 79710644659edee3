// The array and the pause check under more writes than the hardware completes within a pause limit.
#include <gmock/gmock.h>

#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

using testing::StartsWith;

constexpr HostIo large_write{.type = OperationType::write, .length_bytes = 16 * kib};

// The drives need 8 ms for a `large_write`, and twice that through the journal.
ArrayOptions make_slow_options(uint64_t seed = 1) {
  return {.seed = seed,
          .enclosure = {.write_bytes_per_second = 2000 * kib},
          .cache_bytes = 64 * kib,
          .allows_overload = true};
}

void submit_writes(HostNode& host, HostIo io, uint32_t count) {
  for (uint32_t index = 0; index < count; ++index) {
    io.offset_bytes = uint64_t{index} * io.length_bytes % VolumeOptions().size_bytes;
    host.submit_io(io, [](history::WriteId) {});
  }
}

TEST(Backlog, PassesThePauseCheckWhileItDrainsInOrder) {
  SimulatedArray array(make_slow_options());
  HostNode& host = array.get_hosts().front();
  submit_writes(host, large_write, 480);
  ASSERT_OK(array.wait_until([&] { return host.is_idle(); }, 10s));
  EXPECT_GT(array.get_max_queueing_excess(), 1s);
}

TEST(Backlog, DoesNotPostponeTheDetectionOfAStall) {
  ArrayOptions options = make_slow_options();
  options.hosts = {{.io_timeout = 30s, .keep_alive_timeout = 0s}};
  SimulatedArray array(options);
  submit_writes(array.get_hosts().front(), large_write, 400);
  ASSERT_OK(array.run_for(500ms));
  array.cut_link(Link::hosts_a);
  EXPECT_THAT(get_message(array.run_for(2020ms)), StartsWith("pause limit of 2 s"));
}

// host1's read of volume 1 never leaves its silent path, while another path has a write backlog.
Status run_stuck_read_beside_backlog(size_t writer_index, VolumeId busy_volume_id,
                                     Duration duration) {
  ArrayOptions options = make_slow_options();
  options.hosts[1] = {.io_timeout = 30s, .keep_alive_timeout = 0s};
  SimulatedArray array(options);
  RETURN_IF_ERROR(array.run_for(100ms));
  RETURN_IF_ERROR(array.wait_until_settled());  // From here the limit is 1 s.
  HostNode& reader = array.get_hosts()[1];
  for (const auto& connection : array.get_network().get_open_connections()) {
    if (&connection->get_machine(Connection::client) == &reader.get_machine() &&
        connection->get_port() == nvme_ports[0]) {
      connection->set_cut(Connection::client, true);
    }
  }
  HostIo write = large_write;
  write.volume_id = busy_volume_id;
  submit_writes(array.get_hosts()[writer_index], write, 64);
  RETURN_IF_ERROR(array.run_for(1ms));
  reader.submit_io({.volume_id = 1, .path_index = 0}, [](history::WriteId) {});
  for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
    RETURN_IF_ERROR(array.run_for(20ms));
    submit_writes(array.get_hosts()[writer_index], write, 1);
  }
  return {};
}

TEST(Backlog, OfAnotherVolumeDoesNotPostponeTheDetectionOfAStall) {
  EXPECT_THAT(get_message(run_stuck_read_beside_backlog(1, 2, 1020ms)),
              StartsWith("pause limit of 1 s: host1 issued read"));
}

TEST(Backlog, OfAnotherHostDoesNotPostponeTheDetectionOfAStall) {
  EXPECT_THAT(get_message(run_stuck_read_beside_backlog(0, 1, 1020ms)),
              StartsWith("pause limit of 1 s: host1 issued read"));
}

TEST(Backlog, DoesNotHideACommandThatLaterOnesOvertake) {
  EXPECT_THAT(get_message(run_stuck_read_beside_backlog(1, 1, 1700ms)),
              StartsWith("pause limit of 1 s: host1 issued read"));
}

// The drives fail no command, so the array is settled as soon as their syncs are fast again.
Status run_stuck_read_after_slow_syncs(uint32_t delayed_write_count, Duration duration) {
  ArrayOptions options = make_slow_options();
  options.hosts[1] = {.io_timeout = 30s, .keep_alive_timeout = 0s};
  SimulatedArray array(options);
  array.get_simulation().record_fault("slow the syncs");
  array.get_enclosure().get_storage_faults().extra_sync_delay = 100ms;
  submit_writes(array.get_hosts()[0], large_write, delayed_write_count);
  RETURN_IF_ERROR(array.run_for(100ms));
  array.heal();
  RETURN_IF_ERROR(array.run_for(1ms));
  RETURN_IF_ERROR(array.wait_until_settled());
  HostNode& reader = array.get_hosts()[1];
  for (const auto& connection : array.get_network().get_open_connections()) {
    if (&connection->get_machine(Connection::client) == &reader.get_machine()) {
      connection->set_cut(Connection::client, true);
    }
  }
  reader.submit_io({.volume_id = 1}, [](history::WriteId) {});
  return array.run_for(duration);
}

TEST(Backlog, OfAFailureKeepsItsDeadlineAfterTheArrayHasSettled) {
  EXPECT_OK(run_stuck_read_after_slow_syncs(64, 1900ms));
  EXPECT_THAT(get_message(run_stuck_read_after_slow_syncs(64, 2020ms)),
              testing::HasSubstr("host1 issued read"));
}

TEST(Backlog, LimitIsOneSecondAfterAFailureThatLeftNone) {
  EXPECT_THAT(get_message(run_stuck_read_after_slow_syncs(0, 1020ms)),
              StartsWith("pause limit of 1 s: host1 issued read"));
}

TEST(Backlog, StarvesNoWriteWhileLaterOnesKeepArriving) {
  ArrayOptions options = make_slow_options();
  options.allows_overload = false;
  SimulatedArray array(options);
  HostNode& host = array.get_hosts().front();
  // In FIFO order, each write waits about 0.5 s, and is answered `busy` three times.
  std::function<void(history::WriteId)> submit_next = [&](history::WriteId) {
    host.submit_io(large_write, submit_next);
  };
  for (int index = 0; index < 48; ++index) {
    submit_next({});
  }
  EXPECT_OK(array.run_for(10s));
}

TEST(Backlog, KeepsTheTurnOfWritesThatWereAnsweredBusy) {
  SimulatedArray array(make_slow_options());
  HostNode& early_host = array.get_hosts()[0];
  HostNode& late_host = array.get_hosts()[1];
  // The early writes need 0.4 s. The late ones are queued when the first `busy` answers are sent.
  submit_writes(early_host, large_write, 48);
  ASSERT_OK(array.run_for(100ms));
  submit_writes(late_host, large_write, 8);
  ASSERT_OK(array.wait_until([&] { return late_host.is_idle(); }));
  EXPECT_TRUE(early_host.is_idle());
}

TEST(Backlog, KeepsTheTurnOfWritesThatTheirHostRetriesOnAnotherPath) {
  ArrayOptions options = make_slow_options();
  // Its writes get no `busy` answer, so it resets its path after 250 ms.
  options.hosts[0].keep_alive_timeout = 5s;
  SimulatedArray array(options);
  HostNode& early_host = array.get_hosts()[0];
  HostNode& late_host = array.get_hosts()[1];
  submit_writes(early_host, large_write, 48);
  ASSERT_OK(array.run_for(100ms));
  submit_writes(late_host, large_write, 8);
  ASSERT_OK(array.wait_until([&] { return late_host.is_idle(); }));
  EXPECT_EQ(early_host.get_initiator().list_paths()[0].reset_count, 1);
  EXPECT_TRUE(early_host.is_idle());
}

TEST(Backlog, OfAHostKeepsRetriesInSubmissionOrder) {
  std::array<host::Request, 4> requests;
  host::RequestQueue queue;
  for (const size_t sequence : {2, 0, 3, 1}) {
    requests[sequence].progress.sequence = sequence;
    queue.insert_in_order(requests[sequence]);
  }
  for (const host::Request& request : requests) {
    EXPECT_EQ(queue.pop(), &request);
  }
  EXPECT_TRUE(queue.is_empty());
}

TEST(Backlog, OfForwardedWritesCausesNoHostTimeout) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    ArrayOptions options = make_slow_options(seed);
    options.hosts = {{.queue_depth = 32}, {.queue_depth = 8}};
    SimulatedArray array(options);
    HostNode& forwarding_host = array.get_hosts()[1];
    const host::Initiator& initiator = forwarding_host.get_initiator();
    array.get_network().cut_link(forwarding_host.get_machine(),
                                 array.get_controller(Slot::a).get_machine());
    ASSERT_OK(array.run_for(2s));
    ASSERT_FALSE(initiator.list_paths()[0].is_live || initiator.list_paths()[1].is_live);

    submit_writes(array.get_hosts()[0], large_write, 48);
    for (HostIo write = large_write; write.offset_bytes < VolumeOptions().size_bytes;
         write.offset_bytes += write.length_bytes) {
      ASSERT_OK(array.run_for(10ms));
      forwarding_host.submit_io(write, [](history::WriteId) {});
    }
    ASSERT_OK(array.wait_until([&] { return forwarding_host.is_idle(); }));
    EXPECT_EQ(initiator.list_paths()[2].reset_count + initiator.list_paths()[3].reset_count, 0)
        << "seed " << seed;
  }
}

// A joiner's cache can be nearly empty while its partner's is full. Here a larger cache file on a
// makes that state last, so only a wait for b's space starts a's destage before its idle delay.
class FullPartnerCache : public testing::Test {
 protected:
  static constexpr uint64_t partner_page_count = 16;
  static constexpr Duration max_simulated_wait = 500ms;  // Half of destage's idle delay.

  void SetUp() override {
    ASSERT_OK(administrator_.wait_for_result(
        administrator_.submit_edit("enlarge new cache files", [](wire::ArrayConfig& config) {
          config.set_cache_bytes(mib);
          return Status();
        })));
    array_.get_controller(Slot::a).replace_with_spare();
    array_.heal();
    ASSERT_OK(array_.wait_until_settled());
  }

  Status write_pages(VolumeId volume_id, uint64_t page_count) {
    HostNode& host = array_.get_hosts().front();
    for (uint64_t index = 0; index < page_count; ++index) {
      host.submit_io({OperationType::write, volume_id, index * page_bytes},
                     [](history::WriteId) {});
      RETURN_IF_ERROR(array_.wait_until([&] { return host.is_idle(); }, max_simulated_wait));
    }
    return {};
  }

  SimulatedArray array_{{.cache_bytes = partner_page_count * page_bytes, .shard_count = 1}};
  Workload workload_{array_};
  Administrator administrator_{array_, workload_};
};

TEST_F(FullPartnerCache, StartsDestageWhenALocalWriteWaits) {
  EXPECT_OK(write_pages(1, 2 * partner_page_count));
}

TEST_F(FullPartnerCache, StartsDestageWhenThePartnersWriteWaits) {
  ASSERT_OK(write_pages(1, partner_page_count));
  EXPECT_OK(write_pages(2, 1));
}

// 100 writes of 16 ms each are outstanding at time 0.
class QueueingAllowance : public testing::Test {
 protected:
  QueueingAllowance() {
    options_.enclosure.process.max_scheduling_delay = {};
    for (ControllerNodeOptions& controller : options_.controllers) {
      controller.process.max_scheduling_delay = {};
    }
    submit_writes(100);
  }

  void submit_writes(int count) {
    for (int index = 0; index < count; ++index) {
      backlog_.record_submission(large_write);
    }
  }

  void complete_writes(int count, Duration interval) {
    for (int index = 0; index < count; ++index) {
      time_ += interval;
      backlog_.record_completion(large_write, 0, large_write.length_bytes, time_);
      backlog_.end_interval(interval, /*is_undisturbed=*/true);
    }
  }

  Duration get_allowance(Duration start_time) const {
    return backlog_.get_queueing_allowance(start_time).nominal;
  }

  ArrayOptions options_{
      .network = {.max_delay = 0s},
      .enclosure = {.max_storage_delay = 0s, .write_bytes_per_second = 2000 * kib},
      .format_level = 2};
  ServiceConditions conditions_;
  WriteBacklog backlog_{options_, [this](VolumeId) { return conditions_; }};
  Duration time_{};
};

TEST_F(QueueingAllowance, CountsOnlyCompletedWrites) {
  EXPECT_EQ(get_allowance(0s), 0s);
  complete_writes(50, 16ms);
  EXPECT_EQ(get_allowance(0s), 800ms - WriteBacklog::included_queueing_time);
}

TEST_F(QueueingAllowance, DoesNotGrowWhenTheArrayIsSlowerThanItsHardware) {
  complete_writes(100, 500ms);
  EXPECT_EQ(get_allowance(0s), 1600ms - WriteBacklog::included_queueing_time);
}

TEST_F(QueueingAllowance, IsZeroWhenTheBacklogDrainsQuickly) {
  complete_writes(100, 2ms);
  EXPECT_EQ(get_allowance(0s), 0s);
}

TEST_F(QueueingAllowance, DoesNotGrowWithLaterWritesThatKeepTheQueueLength) {
  for (int index = 0; index < 900; ++index) {
    complete_writes(1, 8ms);
    submit_writes(1);
  }
  EXPECT_EQ(get_allowance(0s), 800ms - WriteBacklog::included_queueing_time);
}

TEST_F(QueueingAllowance, CoversTheLongestQueueDuringTheWait) {
  submit_writes(50);
  for (int index = 0; index < 900; ++index) {
    complete_writes(1, 8ms);
    submit_writes(1);
  }
  EXPECT_EQ(get_allowance(0s), 1200ms - WriteBacklog::included_queueing_time);
}

TEST_F(QueueingAllowance, CountsOnlyTheLongestQueueOfAnotherVolume) {
  HostIo write = large_write;
  write.volume_id = 2;
  for (int index = 0; index < 900; ++index) {
    backlog_.record_submission(write);
    backlog_.record_completion(write, 0, write.length_bytes, time_ += 16ms);
  }
  EXPECT_EQ(get_allowance(0s), 0s);
  complete_writes(100, 16ms);
  EXPECT_EQ(get_allowance(0s), 1616ms - WriteBacklog::included_queueing_time);
}

TEST_F(QueueingAllowance, ExcludesWritesThatCompletedBeforeTheWait) {
  complete_writes(100, 16ms);
  EXPECT_EQ(get_allowance(1400ms), 0s);
}

TEST_F(QueueingAllowance, ExcludesTheJournalOfAMirroredVolume) {
  conditions_.is_journaled = false;
  complete_writes(100, 16ms);
  EXPECT_EQ(get_allowance(0s), 800ms - WriteBacklog::included_queueing_time);
}

TEST_F(QueueingAllowance, SeparatesTheDelayOfAFault) {
  conditions_.fault_delay = 10ms;
  complete_writes(100, 500ms);
  EXPECT_EQ(get_allowance(0s), 1600ms - WriteBacklog::included_queueing_time);
  EXPECT_GT(backlog_.get_queueing_allowance(0s).degraded, 2s);
}

TEST_F(QueueingAllowance, DrainTimesShowASlowdownThatTheAllowanceCovers) {
  submit_writes(9900);
  complete_writes(5000, 8ms);
  EXPECT_LT(backlog_.get_drain_times().elapsed,
            backlog_.get_drain_times().get_elapsed_limit(/*has_store=*/false));
  complete_writes(5000, 16ms);
  EXPECT_GT(backlog_.get_drain_times().elapsed,
            backlog_.get_drain_times().get_elapsed_limit(/*has_store=*/false));
}

}  // namespace
}  // namespace dyad::sim
