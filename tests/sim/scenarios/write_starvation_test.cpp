// Whatever keeps the cache full, each class of writes gets its turn within the pause limit.
#include <list>

#include "sim/scenarios/request_loop.h"

namespace dyad::sim {
namespace {

enum class Redundancy : uint8_t { mirrored, journaled, solo };

// The redundancy, the depth of the 4 KiB writes that saturate the drives, and the large write's
// size.
using StarvationParameters = std::tuple<Redundancy, size_t, uint32_t>;

ArrayOptions make_starvation_options(Redundancy redundancy) {
  ArrayOptions options{.enclosure = {.write_bytes_per_second = 8 * mib},
                       .volumes = {{.size_bytes = 64 * mib}},
                       .cache_bytes = 8 * mib,
                       .shard_count = 1,
                       .transfer_limit_bytes = mib,
                       .journal_record_capacity = 65536};
  options.hosts.resize(3);
  if (std::getenv("DYAD_TRACE_ADMISSION")) {
    options.trace_level = TraceLevel::details;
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

INSTANTIATE_TEST_SUITE_P(
    SmallWritesAndFloods, WriteStarvation,
    testing::Combine(testing::Values(Redundancy::mirrored, Redundancy::journaled, Redundancy::solo),
                     testing::Values(size_t{12}, size_t{64}),
                     testing::Values(uint32_t{64 * kib}, uint32_t{512 * kib})));

// Each of four shards has a quarter of the dirty data. After the crash, one shard gets every frame
// that destage frees, and its pool holds only three quarters of the cache.
TEST(JournalStarvation, BusiestShardDestagesBeforeItsPoolFills) {
  ArrayOptions options = make_starvation_options(Redundancy::journaled);
  options.volumes.assign(7, {.size_bytes = 64 * mib});
  options.cache_bytes = 16 * mib;
  options.shard_count = 4;
  options.transfer_limit_bytes = 64 * kib;
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.tuning.solo_write_through = false;
  }
  IdleScenario scenario(options);
  ASSERT_OK(scenario.array.wait_until_settled());
  std::list<RequestLoop> loops;
  for (const VolumeId volume_id : {1U, 3U, 5U, 7U}) {
    const HostIo write{
        .type = OperationType::write, .volume_id = volume_id, .length_bytes = 32 * kib};
    loops.emplace_back(scenario.array, 0, write, 1);
  }
  ASSERT_OK(scenario.array.poll_until([&] { return get_dirty_bytes(scenario.a) > 15 * mib; }, 30s));
  std::for_each(std::next(loops.begin()), loops.end(), std::mem_fn(&RequestLoop::stop));
  scenario.a.kill();
  ASSERT_OK(scenario.array.run_for(1s));
  const std::vector<Duration> waits = loops.front().measure_waits(6s);
  ASSERT_GE(waits.size(), 100);
  EXPECT_LT(waits.back() / 1ms, 250);
}

}  // namespace
}  // namespace dyad::sim
