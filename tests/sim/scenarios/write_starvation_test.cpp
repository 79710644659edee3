// Whatever keeps the cache full, each class of writes gets its turn within the pause limit.
#include <list>

#include "common/config/volume_edits.h"
#include "sim/scenarios/request_loop.h"

namespace dyad::sim {
namespace {

enum class Redundancy : uint8_t { mirrored, journaled, solo };

// The redundancy, the depth of the 4 KiB writes that saturate the drives, and the large write's
// size.
using StarvationParameters = std::tuple<Redundancy, size_t, uint32_t>;

ArrayOptions make_starvation_options(Redundancy redundancy) {
  // Destage frees 7.6 MiB/s in both cases, since the store also writes parity and summaries.
  ArrayOptions options{.enclosure = {.write_bytes_per_second = (is_store_forced() ? 10 : 8) * mib},
                       .volumes = {{.size_bytes = 64 * mib}},
                       .cache_bytes = 8 * mib,
                       .shard_count = 1,
                       .transfer_limit_bytes = mib,
                       .journal_record_capacity = 65536};
  options.format_level = 3;
  options.store = make_wide_store();
  options.hosts.resize(3);
  if (redundancy == Redundancy::solo) {
    // Behind a flood of write-throughs, these drives need over 250 ms for a started large write.
    options.hosts[1].io_timeout = 500ms;
  }
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.battery_backed = redundancy != Redundancy::journaled;
  }
  return options;
}

class WriteStarvation : public testing::TestWithParam<StarvationParameters>, protected Scenario {
 protected:
  WriteStarvation() : Scenario(make_starvation_options(std::get<Redundancy>(GetParam()))) {
    workload.stop();
  }
};

TEST_P(WriteStarvation, EachClassKeepsThePauseLimitInAFullCache) {
  const auto [redundancy, saturating_depth, large_write_bytes] = GetParam();
  const HostIo page_write{.type = OperationType::write, .length_bytes = page_bytes};
  RequestLoop saturating{array, 0, page_write, saturating_depth};
  ASSERT_OK(array.poll_until([&] { return get_dirty_bytes(a) > 7 * mib; }, 30s));
  if (redundancy == Redundancy::solo) {
    b.kill();
  }
  ASSERT_OK(array.run_for(500ms));
  RequestLoop large{array, 1, {.type = OperationType::write, .length_bytes = large_write_bytes}, 1};
  RequestLoop small{array, 2, page_write, 1, 10ms};
  for (RequestLoop* loop : {&large, &saturating, &small}) {
    const std::vector<Duration> waits = loop->measure_waits(2s);
    ASSERT_GE(waits.size(), 2);
    EXPECT_LT(waits.back() / 1ms, 1000);
    if (loop == &small) {
      EXPECT_LT(waits[waits.size() / 2] / 1ms, 100) << "small writes must pass the bulk backlog";
    }
  }
}

class ForwardedWriteStarvation : public testing::Test, protected Scenario {
 protected:
  ForwardedWriteStarvation() : Scenario(make_forwarding_options()) { workload.stop(); }

  static ArrayOptions make_forwarding_options() {
    ArrayOptions options = make_starvation_options(Redundancy::mirrored);
    options.volumes.resize(3, VolumeOptions{.size_bytes = mib});
    for (auto& host_options : options.hosts) {
      apply_linux_defaults(host_options);
    }
    return options;
  }
};

TEST_F(ForwardedWriteStarvation, LargeWritesPassForwardedBulkReadsInAFullCache) {
  constexpr size_t path_index = nvme_ports.size();
  RequestLoop saturating{array, 0, {.type = OperationType::write, .length_bytes = 256 * kib}, 12};
  ASSERT_OK(array.poll_until([&] { return get_dirty_bytes(a) > 5 * mib; }, 30s));
  array.impair_link(Link::mirror, {}, {.delay = 2ms});
  RequestLoop reads{
      array, 2, {.volume_id = 3, .length_bytes = 128 * kib, .path_index = path_index}, 12};
  RequestLoop writes{
      array, 1, {.type = OperationType::write, .length_bytes = mib, .path_index = path_index}, 2};
  const std::vector<Duration> waits = writes.measure_waits(4s);
  ASSERT_GE(waits.size(), 2);
  EXPECT_LT(waits.back() / 1ms, 1000);
}

INSTANTIATE_TEST_SUITE_P(
    SmallWritesAndFloods, WriteStarvation,
    testing::Combine(testing::Values(Redundancy::mirrored, Redundancy::journaled, Redundancy::solo),
                     testing::Values(size_t{12}, size_t{64}),
                     testing::Values(uint32_t{64 * kib}, uint32_t{512 * kib})));

// The busy volume always has another batch, and volume 3 has one record.
struct BusyVolumeScenario : IdleScenario {
  explicit BusyVolumeScenario(uint32_t format_level) : IdleScenario(make_options(format_level)) {}

  static ArrayOptions make_options(uint32_t format_level) {
    ArrayOptions options = make_starvation_options(Redundancy::mirrored);
    options.format_level = format_level;
    options.volumes.assign(3, {.size_bytes = 64 * mib});
    return options;
  }

  Status start_writes() {
    RETURN_IF_ERROR(array.wait_until_settled());
    busy.emplace(array, 0, HostIo{.type = OperationType::write, .length_bytes = 32 * kib}, 1);
    RETURN_IF_ERROR(array.poll_until([&] { return array.get_reservation(1).marker > 0; }, 5s));
    return array.write_block({3, 0}).status();
  }

  std::optional<RequestLoop> busy;
};

// The other volume's records pin the same segments.
TEST(DestageStarvation, BusyVolumeDoesNotKeepTheTurnOfItsShard) {
  BusyVolumeScenario scenario(/*format_level=*/3);
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.start_writes());
  EXPECT_OK(array.poll_until([&] { return array.get_reservation(3).marker > 0; }, 1s));
}

// The store destages by age, so the record may stay for as long as those of the busy volume do.
TEST(DestageStarvation, SingleRecordInTheStoreLeavesWithinOneTurnoverOfTheCache) {
  BusyVolumeScenario scenario(store_format_level);
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.start_writes());
  const Lsn end_lsn =
      array.get_reservation(1).marker + array.get_options().cache_bytes / page_bytes;
  ASSERT_OK(array.poll_until([&] { return array.get_reservation(1).marker >= end_lsn; }, 20s));
  EXPECT_GT(array.get_reservation(3).marker, 0);
}

// No volume is flooded, but the drives need longer than the hosts' I/O timeout for all outstanding
// writes. A host repeats a write that times out, so each would be journaled many times.
TEST(JournalOverload, SmallWritesToManyVolumesKeepThePauseLimit) {
  constexpr VolumeId volume_count = 16;
  ArrayOptions options = make_starvation_options(Redundancy::journaled);
  options.volumes.assign(volume_count, {.size_bytes = 64 * mib});
  options.enclosure.write_bytes_per_second = 3 * mib;
  options.cache_bytes = 32 * mib;
  IdleScenario scenario(options);
  ASSERT_OK(scenario.array.wait_until_settled());
  std::list<RequestLoop> loops;
  for (VolumeId volume_id = 1; volume_id <= volume_count; ++volume_id) {
    loops.emplace_back(scenario.array, volume_id % options.hosts.size(),
                       HostIo{.type = OperationType::write, .volume_id = volume_id}, 12);
  }
  const std::vector<Duration> waits = loops.front().measure_waits(3s);
  ASSERT_GE(waits.size(), 48);
  EXPECT_LT(waits.back() / 1ms, 1000);
}

// The shards share the drives in proportion to their queues, so that of volume 3 has a low rate.
TEST(JournalOverload, LargeWritesBesideAnotherShardsRestoreKeepThePauseLimit) {
  ArrayOptions options = make_starvation_options(Redundancy::journaled);
  options.volumes.assign(3, {.size_bytes = 64 * mib});
  options.shard_count = 2;
  apply_linux_defaults(options.hosts[0]);
  options.allows_overload = true;  // For the restore.
  IdleScenario scenario(options);
  SimulatedArray& array = scenario.array;
  ASSERT_OK(array.wait_until_settled());
  RequestLoop restore{array, 0, {.type = OperationType::write, .length_bytes = 512 * kib}, 32};
  RequestLoop reads{array, 2, {.volume_id = 3}, 1, 10ms};  // Large writes start in slices.
  HostIo write{.type = OperationType::write, .volume_id = 3, .length_bytes = 512 * kib};
  RequestLoop first{array, 1, write, 1};
  first.stop();
  ASSERT_EQ(first.measure_waits(700ms).size(), 1);
  write.length_bytes = 64 * kib;
  RequestLoop later{array, 1, write, 1};
  const std::vector<Duration> waits = later.measure_waits(3s);
  ASSERT_GE(waits.size(), 4);
  EXPECT_LT(waits.back() / 1ms, 700);
}

// One commit takes 140 to 210 ms, so a host's I/O timeout has no room for two in sequence.
TEST(SlowSyncs, LargeWritesBesideSmallOnesKeepThePauseLimit) {
  ArrayOptions options = make_starvation_options(Redundancy::journaled);
  options.enclosure.write_bytes_per_second = 64 * mib;
  options.volumes.assign(3, {.size_bytes = 64 * mib});
  apply_linux_defaults(options.hosts[0]);
  IdleScenario scenario(options);
  SimulatedArray& array = scenario.array;
  ASSERT_OK(array.wait_until_settled());
  array.get_enclosure().get_storage_faults().extra_sync_delay = 70ms;
  RequestLoop small{array, 2, {.type = OperationType::write, .volume_id = 3}, 8, 20ms};
  RequestLoop large{
      array, 1, {.type = OperationType::write, .volume_id = 3, .length_bytes = 384 * kib}, 1, 50ms};
  const std::vector<Duration> waits = large.measure_waits(5s);
  ASSERT_GE(waits.size(), 5);
  EXPECT_LT(waits.back() / 1ms, 1000);
}

ArrayOptions make_journal_starvation_options() {
  ArrayOptions options = make_starvation_options(Redundancy::journaled);
  options.volumes.assign(17, {.size_bytes = 64 * mib});
  options.enclosure.write_bytes_per_second = 24 * mib;
  options.cache_bytes = 64 * mib;
  options.shard_count = 8;
  options.transfer_limit_bytes = 64 * kib;
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.tuning.solo_write_through = false;
  }
  return options;
}

// Each of eight shards has an eighth of a full cache, and a pool for three eighths of it. After the
// event, one volume is written at a third of the drives' rate.
class JournalStarvation : public testing::Test, protected IdleScenario {
 protected:
  // Controller a owns them, one on each shard.
  static constexpr std::array<VolumeId, 8> dirty_volume_ids{1, 3, 5, 7, 9, 11, 13, 15};
  static constexpr VolumeId busy_volume_id = 17;  // It has the owner and the shard of volume 1.

  JournalStarvation() : IdleScenario(make_journal_starvation_options()) {}

  void SetUp() override {
    ASSERT_OK(array.run_for(8s));  // The preallocation of the pool ends.
    for (const VolumeId volume_id : dirty_volume_ids) {
      start_writes(volume_id);
    }
    ASSERT_OK(array.poll_until([&] { return get_dirty_bytes(a) > 56 * mib; }, 30s));
    std::ranges::for_each(loops_, &RequestLoop::stop);
  }

  RequestLoop& start_writes(VolumeId volume_id, Duration think_time = {}) {
    const HostIo write{
        .type = OperationType::write, .volume_id = volume_id, .length_bytes = 32 * kib};
    return loops_.emplace_back(array, 0, write, 1, think_time);
  }

  std::list<RequestLoop> loops_;
};

TEST_F(JournalStarvation, BusiestShardDestagesFirstAfterATakeover) {
  a.kill();
  RequestLoop& loop = start_writes(busy_volume_id, 1500us);
  ASSERT_OK(array.run_for(1s));
  const std::vector<Duration> waits = loop.measure_waits(4s);
  ASSERT_GE(waits.size(), 100);
  EXPECT_LT(waits.back() / 1ms, 1000);
  EXPECT_FALSE(std::ranges::any_of(array.get_simulation().get_trace(), [](const TraceEvent& event) {
    return event.message.ends_with("a write waits for journal space");
  }));
}

TEST_F(JournalStarvation, NewOwnerFirstFreesTheFullestPoolOfThePreviousOwner) {
  for (const VolumeId volume_id : dirty_volume_ids) {
    ASSERT_OK(
        administrator.wait_for_result(administrator.submit_edit("move", [volume_id](auto& config) {
          return move_volume(config, get_volume_name(volume_id), Slot::b);
        })));
  }
  start_writes(busy_volume_id, 1500us);
  ASSERT_OK(array.poll_until([&] { return array.get_reservation(1).marker > 1600; }, 10s));
  EXPECT_LT(array.get_reservation(3).marker, 1200);
}

}  // namespace
}  // namespace dyad::sim
