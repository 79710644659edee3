// Properties of the scheduler for random mixes of traffic. See docs/admission.md.
#include <numeric>

#include "sim/scenarios/load_scenario.h"
#include "support/seed_count.h"

namespace dyad::sim {
namespace {

constexpr Duration max_small_wait = 100ms;
constexpr Duration max_large_wait = 500ms;
constexpr double min_share_of_spare_capacity = 0.8;
constexpr double min_percent_of_peak = 90;

enum class Event : uint8_t {
  none,
  crash,
  swap,
  double_kill,
  drain,
  hang,
  enclosure_restart,
  // Only format level 4 serves through these.
  failed_drive,
  hung_drive,
  slow_drive,
};
constexpr uint64_t store_event_count = static_cast<uint64_t>(Event::slow_drive) + 1;
constexpr uint64_t home_event_count = static_cast<uint64_t>(Event::failed_drive);

// Returns how long the event stops a request without any load.
Duration get_pause(Event event) {
  switch (event) {
    case Event::none:
      return {};
    case Event::crash:
    case Event::swap:
    case Event::drain:
    case Event::failed_drive:
      return 50ms;
    case Event::hang:
    case Event::hung_drive:
    case Event::slow_drive:
      return 300ms;
    case Event::enclosure_restart:
      return 500ms + 100ms;  // The outage, and a reconnection.
    case Event::double_kill:
      return 1s + 300ms;  // The outage, a boot and the hosts' reconnections.
  }
}

// The properties appear in the output of --gtest_output=json.
void expect_at_most(const char* name, Duration wait, Duration limit) {
  testing::Test::RecordProperty(name, static_cast<int>(wait / 1ms));
  EXPECT_LE(wait / 1ms, limit / 1ms) << name;
}

void expect_at_least(const char* name, double percent, double min_percent) {
  testing::Test::RecordProperty(name, static_cast<int>(percent));
  EXPECT_GE(percent, min_percent) << name;
}

// The parameters are the format level and the seed.
class LoadProperty : public testing::TestWithParam<std::tuple<uint32_t, uint64_t>> {
 protected:
  static uint64_t get_seed() { return std::get<1>(GetParam()); }

  LoadScenario& create_scenario() { return scenario_.emplace(options_); }

  // One host has half of `load_percent` in every second seed.
  void start_small_loads(double load_percent, bool is_journaling) {
    const double first_fraction = random_.choose_value({0.25, 0.5});
    for (size_t index = 0; index < small_host_count; ++index) {
      const double fraction =
          index == 0 ? first_fraction : (1 - first_fraction) / (small_host_count - 1);
      scenario_->start_small_load(draw_small_load(random_), load_percent * fraction, is_journaling);
    }
  }

  // Their outstanding bytes take the spare capacity at most a third of max_large_wait.
  void start_bulk_loads(double spare_percent, bool is_journaling) {
    for (size_t index = 0; index < bulk_host_count; ++index) {
      LoadSpec spec{.volume_ids = draw_volume_ids(random_),
                    .length_bytes = random_.choose_value<uint32_t>({64 * kib, 128 * kib}),
                    .read_percent = random_.choose_value<uint32_t>({0, 0, 50})};
      const auto max_bytes = static_cast<uint32_t>(
          load_drive_bytes_per_second * spare_percent / 100 * to_milliseconds(max_large_wait) /
          3000 / bulk_host_count / scenario_->get_write_amplification(spec, is_journaling));
      spec.length_bytes = std::min(spec.length_bytes, std::bit_floor(max_bytes));
      spec.max_depth = std::min(random_.draw_between(1, 4), max_bytes / spec.length_bytes);
      scenario_->bulk_loads.emplace_back(scenario_->array, small_host_count + index, spec);
    }
  }

  Status begin_event(Event event, Slot slot) {
    SimulatedArray& array = scenario_->array;
    Administrator& administrator = scenario_->administrator;
    DriveFault& fault = array.get_enclosure().get_drive_faults()[random_.draw_index(drive_count)];
    switch (event) {
      case Event::none:
        break;
      case Event::crash:
      case Event::double_kill:
        array.get_controller(slot).kill();
        break;
      case Event::swap:
        array.get_controller(slot).replace_with_spare();
        break;
      case Event::drain:
        return administrator.wait_for_result(administrator.drain_controller(slot));
      case Event::hang:
        array.pause_controller(slot);
        break;
      case Event::enclosure_restart:
        array.get_enclosure().kill();
        RETURN_IF_ERROR(array.run_for(500ms));
        array.get_enclosure().start();
        break;
      case Event::failed_drive:
        fault.is_failed = true;
        break;
      case Event::hung_drive:
        fault.is_hung = true;
        break;
      case Event::slow_drive:
        fault.extra_read_delay = fault.extra_write_delay = 1s;
        break;
    }
    return {};
  }

  Status run_event(Event event) {
    SimulatedArray& array = scenario_->array;
    const Slot slot = random_.choose_value({Slot::a, Slot::b});
    RETURN_IF_ERROR(begin_event(event, slot));
    RETURN_IF_ERROR(array.run_for(2s));
    if (event == Event::double_kill) {
      ControllerNode& survivor = array.get_controller(slot == Slot::a ? Slot::b : Slot::a);
      survivor.kill();
      RETURN_IF_ERROR(array.run_for(1s));
      survivor.start();
      RETURN_IF_ERROR(array.run_for(3s));
    }
    if (event == Event::drain) {
      Administrator& administrator = scenario_->administrator;
      RETURN_IF_ERROR(administrator.wait_for_result(administrator.rejoin_controllers()));
    }
    if (event >= Event::failed_drive) {
      return {};  // The drive stays faulty.
    }
    array.heal();
    return array.wait_until_settled();
  }

  // Runs `spec` on every small host. Returns the bytes per second that they write once it has
  // settled.
  double measure_rate(const LoadSpec& spec, std::list<RandomLoad>& loads, Duration duration) {
    for (size_t host_index = 0; host_index < small_host_count; ++host_index) {
      loads.emplace_back(scenario_->array, host_index, spec);
    }
    if (spec.written_bytes_per_second == 0) {
      scenario_->run_until_cache_is_full(2 * duration);
    }
    EXPECT_OK(scenario_->array.run_for(duration / 2));
    const Duration start_time = scenario_->get_time();
    EXPECT_OK(scenario_->array.run_for(duration));
    uint64_t byte_count = 0;
    for (RandomLoad& load : loads) {
      byte_count += load.count_written_bytes(start_time);
      load.stop();
    }
    return static_cast<double>(byte_count) * 1000 / to_milliseconds(duration);
  }

  // Compares the completed writes of `spec` at three times their peak rate with that rate.
  void expect_rate_near_peak(LoadSpec spec, Duration duration) {
    spec.max_depth = 256 * kib / spec.length_bytes;
    const double peak_rate = measure_rate(spec, scenario_->bulk_loads, duration);
    RecordProperty("peak_kib_per_second", static_cast<int>(peak_rate / kib));
    spec.written_bytes_per_second = static_cast<uint64_t>(3 * peak_rate / small_host_count);
    // The outstanding writes need twice the hosts' I/O timeout.
    spec.max_depth = static_cast<size_t>(peak_rate / 2 / small_host_count / spec.length_bytes) + 1;
    expect_at_least("percent_of_peak",
                    100 * measure_rate(spec, scenario_->small_loads, duration) / peak_rate,
                    min_percent_of_peak);
  }

  LoadSpec draw_overload() {
    LoadSpec spec = draw_small_load(random_);
    spec.length_bytes = random_.draw_percent(25) ? 128 * kib : spec.length_bytes;
    return spec;
  }

  Random random_{get_seed()};
  ArrayOptions options_ = draw_load_options(std::get<0>(GetParam()), get_seed(), random_);
  std::optional<LoadScenario> scenario_;
};

TEST_P(LoadProperty, WaitsAreBoundedAndBacklogsEndBelowCapacity) {
  LoadScenario& scenario = create_scenario();
  const auto event = static_cast<Event>(
      get_seed() % (options_.has_store() ? store_event_count : home_event_count));
  const bool is_journaled = !scenario.has_batteries();
  const bool may_journal = is_journaled || (event > Event::none && event <= Event::hang);
  const double load_percent = random_.draw_between(30, 79);
  RecordProperty("mix", fmt::format("{}%,shards={},journaled={}", load_percent,
                                    options_.shard_count, is_journaled));
  ASSERT_OK(scenario.fill_cache());
  start_small_loads(load_percent, may_journal);
  start_bulk_loads(100 - load_percent, may_journal);
  ASSERT_OK(scenario.array.run_for(1s));

  const Duration steady_time = scenario.get_time();
  ASSERT_OK(scenario.array.run_for(2s));
  expect_at_most("steady_ms", find_longest_wait(scenario.small_loads, steady_time), max_small_wait);
  const double small_percent =
      scenario.measure_drive_load(scenario.small_loads, steady_time, is_journaled);
  const double bulk_percent =
      scenario.measure_drive_load(scenario.bulk_loads, steady_time, is_journaled);
  if (is_journaled) {
    // The cost of the journal's groups is too uncertain to tell how much is spare.
    expect_at_least("drive_percent", small_percent + bulk_percent,
                    100 * min_share_of_spare_capacity);
  } else {
    expect_at_least("bulk_percent", 100 * bulk_percent / (100 - small_percent),
                    100 * min_share_of_spare_capacity);
  }

  const Duration event_time = scenario.get_time();
  const Duration pause = get_pause(event);
  ASSERT_OK(run_event(event));
  // The backlog of the pause has ended by then. The pause begins within 2 s.
  const Duration end_time =
      event_time + 2s + pause +
      std::chrono::duration_cast<Duration>(pause * load_percent / (100 - load_percent) /
                                           min_share_of_spare_capacity);
  ASSERT_OK(scenario.array.run_for(std::max<Duration>(end_time - scenario.get_time(), 500ms)));
  const Duration last_time = scenario.get_time();
  ASSERT_OK(scenario.array.run_for(1s));
  expect_at_most("small_ms", find_longest_wait(scenario.small_loads, event_time) - pause,
                 max_small_wait);
  expect_at_most("large_ms", find_longest_wait(scenario.bulk_loads, event_time) - pause,
                 max_large_wait);
  expect_at_most("end_ms", find_longest_wait(scenario.small_loads, last_time), max_small_wait);
}

using OverloadProperty = LoadProperty;

TEST_P(OverloadProperty, DrivesStayNearTheirPeakAtThreeTimesThat) {
  options_.cache_bytes = 48 * mib;
  LoadScenario& scenario = create_scenario();
  if (get_seed() % 2 == 1) {
    scenario.b.kill();
  }
  ASSERT_OK(
      scenario.array.run_for(options_.has_store() ? 0s : 6s));  // A journal pool is preallocated.
  constexpr Duration duration = 3s;
  expect_rate_near_peak(draw_overload(), duration);
  // The peak is the array's own, so an array that is slow at every load would reach it too.
  const bool is_journaling = get_seed() % 2 == 1 || !scenario.has_batteries();
  expect_at_least("drive_percent",
                  scenario.measure_drive_load(scenario.small_loads, scenario.get_time() - duration,
                                              is_journaling),
                  100 * min_share_of_spare_capacity);
}

TEST_P(OverloadProperty, CoresStayNearTheirPeakAtThreeTimesThat) {
  options_.enclosure.write_bytes_per_second = 0;
  options_.cache_bytes = 16 * mib;
  options_.shard_count = 1;
  for (ControllerNodeOptions& controller : options_.controllers) {
    controller.process.work_factor = 20;
  }
  create_scenario();
  expect_rate_near_peak(draw_overload(), 1500ms);
}

using CollectionProperty = LoadProperty;

// The volumes fill most of the pool, so each write also costs the collector's moves.
TEST_P(CollectionProperty, SmallWritesDoNotWaitForSpaceThatBulkWritesUse) {
  options_.shard_count = 1;
  options_.cache_bytes = 16 * mib;
  options_.volumes.assign(load_volume_ids.size(), {.size_bytes = 12 * mib});
  options_.store.drive_bytes = 9 * mib;
  options_.store.geometry->unit_bytes = 64 * kib;
  options_.store.geometry->region_unit_count = 4;
  LoadScenario& scenario = create_scenario();
  scenario.bulk_loads.emplace_back(
      scenario.array, small_host_count,
      LoadSpec{.volume_ids = load_volume_ids, .length_bytes = 64 * kib, .max_depth = 8});
  ASSERT_OK(scenario.array.run_for(12s));
  const bool is_journaled = !scenario.has_batteries();
  start_small_loads(20, is_journaled);
  const Duration start_time = scenario.get_time();
  ASSERT_OK(scenario.array.run_for(5s));
  expect_at_most("small_ms", find_longest_wait(scenario.small_loads, start_time), max_small_wait);
  // A round of the collector frees its segments all at once, and takes up to half of that.
  expect_at_most("large_ms", find_longest_wait(scenario.bulk_loads, start_time),
                 2 * max_large_wait);
  const double percent =
      scenario.measure_drive_load(scenario.small_loads, start_time, is_journaled) +
      scenario.measure_drive_load(scenario.bulk_loads, start_time, is_journaled);
  expect_at_least("drive_percent", percent, 45);
  EXPECT_TRUE(is_journaled || percent < 70) << "the collector has not been the limit";
}

using SharedDiskProperty = LoadProperty;

// The survivor's destage of its full cache could take all of the disk.
TEST_P(SharedDiskProperty, DestageYieldsToTheJournalAfterACrash) {
  options_.enclosure = {.disk_bytes_per_second = load_drive_bytes_per_second};
  LoadScenario& scenario = create_scenario();
  ASSERT_OK(scenario.fill_cache());
  const double load_percent = random_.draw_between(50, 79);
  RecordProperty("percent", static_cast<int>(load_percent));
  start_small_loads(load_percent, /*is_journaling=*/true);
  ASSERT_OK(scenario.array.run_for(1s));
  const Duration start_time = scenario.get_time();
  scenario.a.kill();
  ASSERT_OK(scenario.array.run_for(6s));
  expect_at_most("small_ms", find_longest_wait(scenario.small_loads, start_time), max_large_wait);
}

TEST(JournaledBulk, DoesNotWaitForTheGatheringOfGroupsOnIdleDrives) {
  Random random(1);
  ArrayOptions options = draw_load_options(store_format_level, 1, random);
  options.shard_count = 1;
  options.enclosure = {.max_storage_delay = 500us, .write_bytes_per_second = 200 * mib};
  options.store.geometry->max_fragment_bytes = 64 * kib;
  options.store.geometry->unit_bytes = mib;
  options.transfer_limit_bytes = mib;
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.battery_backed = false;
  }
  LoadScenario scenario(options);
  const RandomLoad small(scenario.array, 0,
                         {.volume_ids = {1}, .written_bytes_per_second = 16 * mib});
  ASSERT_OK(scenario.array.run_for(300ms));
  const Duration unloaded_wait = small.find_longest_wait({});
  const RandomLoad bulk(scenario.array, 1,
                        {.volume_ids = {3}, .length_bytes = 512 * kib, .max_depth = 2});
  const Duration start_time = scenario.get_time();
  ASSERT_OK(scenario.array.run_for(1s));
  EXPECT_GT(bulk.count_written_bytes(start_time), 60 * mib);
  EXPECT_LT(small.find_longest_wait(start_time), 2 * unloaded_wait);
}

// Controller a's cache lacks all that b wrote alone, so every volume has records to load.
TEST(ColdRestart, ReadsDoNotWaitForTheBackgroundLoadsOfManyVolumes) {
  constexpr Duration storage_delay = 30ms;
  std::vector<VolumeId> volume_ids(96);
  std::iota(volume_ids.begin(), volume_ids.end(), 1);
  IdleScenario scenario(
      {.enclosure = {.max_storage_delay = storage_delay, .cached_read_percent = 0},
       .volumes = std::vector<VolumeOptions>(volume_ids.size(), {.size_bytes = 4 * mib}),
       .cache_bytes = 256 * mib,
       .shard_count = 1,
       .transfer_limit_bytes = 256 * kib,
       .format_level = store_format_level,
       .store = make_wide_store()});
  SimulatedArray& array = scenario.array;
  scenario.a.kill();
  RandomLoad writes(array, 0, {.volume_ids = volume_ids, .length_bytes = 32 * kib});
  ASSERT_OK(array.poll_until([&] { return writes.count_written_bytes({}) > 27 * mib; }, 60s));
  writes.stop();
  ASSERT_OK(array.wait_until([&] { return array.get_hosts()[0].is_idle(); }));
  scenario.b.kill();
  scenario.a.start();
  ASSERT_OK(array.poll_until(
      [&] {
        const auto* control_plane = scenario.a.get_control_plane();
        return control_plane != nullptr && control_plane->get_view().state == RedundancyState::solo;
      },
      5s));
  const RandomLoad reads(array, 1,
                         {.volume_ids = volume_ids, .read_percent = 100, .max_depth = 16});
  ASSERT_OK(array.run_for(2s));
  EXPECT_LT(reads.find_longest_wait({}), 2 * storage_delay);
}

std::string name_parameters(const testing::TestParamInfo<LoadProperty::ParamType>& info) {
  return std::to_string(std::get<1>(info.param));
}

auto list_parameters(uint32_t format_level, uint64_t seed_count) {
  return testing::Combine(testing::Values(format_level), testing::ValuesIn(list_seeds(seed_count)));
}

INSTANTIATE_TEST_SUITE_P(Store, LoadProperty,
                         list_parameters(store_format_level, store_event_count), name_parameters);
INSTANTIATE_TEST_SUITE_P(Home, LoadProperty,
                         list_parameters(offered_format_level, home_event_count), name_parameters);
INSTANTIATE_TEST_SUITE_P(Store, SharedDiskProperty, list_parameters(store_format_level, 4),
                         name_parameters);
INSTANTIATE_TEST_SUITE_P(Store, CollectionProperty, list_parameters(store_format_level, 2),
                         name_parameters);
INSTANTIATE_TEST_SUITE_P(Store, OverloadProperty, list_parameters(store_format_level, 4),
                         name_parameters);
INSTANTIATE_TEST_SUITE_P(Home, OverloadProperty, list_parameters(offered_format_level, 2),
                         name_parameters);

}  // namespace
}  // namespace dyad::sim
