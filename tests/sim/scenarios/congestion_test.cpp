// Links that are slow because of the load, or for both controllers alike.
#include <list>

#include "common/config/array_config.h"
#include "sim/scenarios/load_scenario.h"

namespace dyad::sim {
namespace {

constexpr size_t loaded_host_count = 4;
constexpr uint64_t link_bytes_per_second = 20'000'000;
constexpr LinkLimits slow_link{.bytes_per_second = link_bytes_per_second, .delay = 500us};

ArrayOptions make_congestion_options(uint64_t cache_bytes,
                                     const host::InitiatorOptions& host_options) {
  ArrayOptions options{.network = {.window_bytes = 4 * mib},
                       .cache_bytes = cache_bytes,
                       .shard_count = 4,
                       .transfer_limit_bytes = mib,
                       .journal_record_capacity = 65536};
  options.volumes.assign(8, {.size_bytes = 16 * mib});
  options.store.drive_bytes = 256 * mib;
  options.store.geometry = {.unit_bytes = 128 * kib,
                            .max_fragment_bytes = 16 * kib,
                            .region_unit_count = 8,
                            .root_slot_bytes = 64 * kib};
  options.hosts.assign(loaded_host_count, host_options);
  return options;
}

struct CongestionScenario : IdleScenario {
  explicit CongestionScenario(uint64_t cache_bytes = 16 * mib,
                              const host::InitiatorOptions& host_options = {})
      : IdleScenario(make_congestion_options(cache_bytes, host_options)) {}

  // Replaces the load with an open loop of 4 KiB requests, 40% of them reads.
  void start_load(uint64_t written_bytes_per_second, size_t max_depth = 64) {
    std::ranges::for_each(loads, &RandomLoad::stop);
    for (size_t index = 0; index < loaded_host_count; ++index) {
      loads.emplace_back(
          array, index,
          LoadSpec{.volume_ids = {1, 2, 3, 4, 5, 6, 7, 8},
                   .read_percent = 40,
                   .written_bytes_per_second = written_bytes_per_second / loaded_host_count,
                   .max_depth = max_depth});
    }
  }

  double measure_written_bytes_per_second(Duration duration) {
    const Duration start_time = get_time();
    EXPECT_OK(array.run_for(duration));
    uint64_t byte_count = 0;
    for (const RandomLoad& load : loads) {
      byte_count += load.count_written_bytes(start_time);
    }
    return static_cast<double>(byte_count) * 1000 / to_milliseconds(duration);
  }

  Duration measure_longest_wait(Duration duration) {
    const Duration start_time = get_time();
    EXPECT_OK(array.run_for(duration));
    return find_longest_wait(loads, start_time);
  }

  Status stop_and_check_history() {
    std::ranges::for_each(loads, &RandomLoad::stop);
    RETURN_IF_ERROR(array.wait_until(
        [&] { return std::ranges::all_of(array.get_hosts(), &HostNode::is_idle); }));
    return array.check_history();
  }

  Duration get_time() { return array.get_simulation().get_time(); }
  size_t count_closed_sessions() {
    return array.get_simulation().count_messages("mirror session closed");
  }

  std::list<RandomLoad> loads;
};

struct Overload {
  std::string name;
  std::vector<NetworkPart> parts;
  host::InitiatorOptions host_options;
};

std::ostream& operator<<(std::ostream& stream, const Overload& overload) {
  return stream << overload.name;
}

class LinkOverload : public testing::TestWithParam<Overload> {
 protected:
  LinkOverload() {
    for (const NetworkPart part : GetParam().parts) {
      scenario_.array.limit_network(part, slow_link);
    }
  }

  CongestionScenario scenario_{8 * mib, GetParam().host_options};
};

// The peak is that of a load which saturates the link with shorter queues.
TEST_P(LinkOverload, CausesNoTakeoverAndKeepsThePeakRateAtThreeTimesTheCapacity) {
  const char* seconds = std::getenv("DYAD_OVERLOAD_SECONDS");
  scenario_.start_load(3 * link_bytes_per_second, 16);
  // Until the cache has filled, hosts write faster than the link can sustain.
  for (double byte_count = 0; byte_count < 40e6 && !HasFailure();) {
    byte_count += scenario_.measure_written_bytes_per_second(1s);
  }
  double peak_rate = 0;
  for (const size_t depth : {16, 48}) {
    scenario_.start_load(3 * link_bytes_per_second, depth);
    peak_rate = std::max(peak_rate, scenario_.measure_written_bytes_per_second(2s));
  }

  scenario_.start_load(static_cast<uint64_t>(3 * peak_rate), 96);
  const double rate = scenario_.measure_written_bytes_per_second(
      1s * (seconds != nullptr ? std::stoi(seconds) : 3));
  RecordProperty("peak_bytes_per_second", static_cast<int>(peak_rate));
  RecordProperty("percent_of_peak", static_cast<int>(100 * rate / peak_rate));
  EXPECT_GE(rate, 0.9 * peak_rate);
  EXPECT_EQ(scenario_.count_closed_sessions(), 0);
  EXPECT_OK(scenario_.stop_and_check_history());
}

TEST_P(LinkOverload, HungControllerIsTakenOverWithinASecond) {
  scenario_.start_load(3 * link_bytes_per_second, 32);
  ASSERT_OK(scenario_.array.run_for(1500ms));

  const Duration start_time = scenario_.get_time();
  scenario_.array.pause_controller(Slot::a);
  ASSERT_OK(
      scenario_.array.wait_until([&] { return scenario_.array.get_owner(1) == Slot::b; }, 1s));
  RecordProperty("takeover_ms", static_cast<int>((scenario_.get_time() - start_time) / 1ms));
  ASSERT_OK(scenario_.array.run_for(1500ms));  // The pause limit applies.
}

INSTANTIATE_TEST_SUITE_P(
    Links, LinkOverload,
    testing::Values(
        Overload{"mirror", {NetworkPart::mirror}},
        Overload{"forwarding", {NetworkPart::mirror}, {.path_policy = host::PathPolicy::all_paths}},
        Overload{"enclosure_a", {NetworkPart::enclosure_a}},
        Overload{"enclosure", {NetworkPart::enclosure}}, Overload{"hosts", {NetworkPart::hosts}},
        Overload{"port_a", {NetworkPart::port_a}},
        Overload{"ports", {NetworkPart::port_a, NetworkPart::port_b}},
        // A write passes these queues four times, which exceeds the default io_timeout.
        Overload{"all", {NetworkPart::all}, {.io_timeout = 1s}}),
    testing::PrintToStringParamName());

TEST(SlowNetwork, DelayThatAllLinksShareCausesNoTakeover) {
  for (const Duration delay : {5ms, 18ms, 50ms, 90ms}) {
    SCOPED_TRACE(delay / 1ms);
    CongestionScenario scenario;
    scenario.start_load(200'000);
    scenario.array.limit_network(NetworkPart::all, {.delay = delay});
    ASSERT_OK(scenario.array.run_for(5s));
    scenario.array.heal();
    EXPECT_OK(scenario.stop_and_check_history());
    EXPECT_EQ(scenario.count_closed_sessions(), 0);
  }
}

TEST(SlowNetwork, EnclosureRoundTripOf35MillisecondsCausesNoTakeover) {
  CongestionScenario scenario;
  scenario.array.limit_network(NetworkPart::enclosure_a, {.delay = 17500us});
  ASSERT_OK(scenario.array.run_for(10s));
  EXPECT_EQ(scenario.count_closed_sessions(), 0);
}

TEST(SlowNetwork, BusyMirrorLinkWhoseDelayIsNotItsOwnQueueIsLeft) {
  CongestionScenario scenario;
  scenario.start_load(60'000'000);
  ASSERT_OK(scenario.array.run_for(1s));
  scenario.array.limit_network(NetworkPart::mirror, {.delay = 25ms});
  EXPECT_OK(scenario.array.wait_for_message("the mirror link has been slow", 1500ms));
}

TEST(SlowNetwork, MirrorLinkThatHasLostMostOfItsRateIsLeft) {
  CongestionScenario scenario;
  scenario.start_load(100'000'000);
  ASSERT_OK(scenario.array.run_for(1s));
  scenario.array.limit_network(NetworkPart::mirror, {.bytes_per_second = 2'500'000});
  EXPECT_OK(scenario.array.wait_for_message("mirror session closed", 1500ms));
}

TEST(SlowNetwork, DestageLeavesTheEnclosureLinkToSmallRequests) {
  CongestionScenario scenario(64 * mib);
  scenario.array.limit_network(NetworkPart::port_a,
                               {.bytes_per_second = link_bytes_per_second, .queue_time = 300ms});
  for (uint64_t offset = 0; offset < 16 * mib; offset += mib) {
    for (const VolumeId volume_id : {1, 3}) {
      ASSERT_OK(scenario.array.run_io({OperationType::write, volume_id, offset, mib}));
    }
  }
  scenario.loads.emplace_back(
      scenario.array, 1, LoadSpec{.volume_ids = {5, 7}, .written_bytes_per_second = 5'000'000});
  ASSERT_OK(scenario.array.run_for(1500ms));
  const auto wait_ms = static_cast<int>(scenario.measure_longest_wait(1s) / 1ms);
  RecordProperty("wait_ms", wait_ms);
  EXPECT_LE(wait_ms, 100);
}

// Returns the share of the link that a blank replacement uses from its session's start to its
// cutover.
double measure_resync_share(const std::string& priority, uint64_t backlog_bytes) {
  constexpr uint64_t bytes_per_second = 200'000'000;
  IdleScenario scenario({.network = {.window_bytes = 8 * mib},
                         .volumes = {{.size_bytes = backlog_bytes}},
                         .cache_bytes = 2 * backlog_bytes,
                         .shard_count = 1,
                         .transfer_limit_bytes = max_transfer_bytes,
                         .journal_record_capacity = 65536});
  SimulatedArray& array = scenario.array;
  Administrator& administrator = scenario.administrator;
  EXPECT_OK(administrator.wait_for_result(administrator.submit_edit(
      "set the resync priority",
      [&](wire::ArrayConfig& config) { return set_resync_priority(config, priority); })));
  array.get_enclosure().get_storage_faults().failing_extent = array.get_reservation(1).extents[0];
  for (uint64_t offset = 0; offset < backlog_bytes; offset += mib) {
    EXPECT_OK(array.run_io({OperationType::write, 1, offset, mib}));
  }
  array.limit_network(NetworkPart::mirror, {.bytes_per_second = bytes_per_second, .delay = 2500us});
  scenario.b.replace_with_spare();
  scenario.b.start();

  EXPECT_OK(array.wait_for_message("mirror session opened"));
  const Duration start_time = array.get_simulation().get_time();
  EXPECT_OK(array.wait_for_message("cut_over=1"));
  return static_cast<double>(backlog_bytes) / bytes_per_second * 1000 /
         to_milliseconds(array.get_simulation().get_time() - start_time);
}

TEST(LongRoundTrip, ResyncFillsAnIdleLinkUnlessItsPriorityIsLow) {
  const double share = measure_resync_share("normal", 128 * mib);
  RecordProperty("percent_of_link", static_cast<int>(100 * share));
  EXPECT_GE(share, 0.8);
  EXPECT_LE(measure_resync_share("low", 8 * mib), 0.1);
}

}  // namespace
}  // namespace dyad::sim
