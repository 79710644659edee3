// Properties of the scheduler for random mixes of traffic, with a full cache.
#include <list>

#include "sim/scenarios/random_load.h"
#include "support/seed_count.h"

namespace dyad::sim {
namespace {

constexpr uint64_t drive_bytes_per_second = 24 * mib;
// The cache holds only 2 s of the drives' rate, so its reserve lasts about one batch of destage.
constexpr Duration max_steady_wait = 200ms;
constexpr double min_drive_load_percent = 80;
constexpr VolumeId volume_count = 8;
constexpr size_t small_host_count = 4;
constexpr size_t bulk_host_count = 2;

enum class Event : uint8_t { none, crash, swap, double_kill, drain, hang, enclosure_restart };
constexpr uint64_t event_count = static_cast<uint64_t>(Event::enclosure_restart) + 1;

ArrayOptions draw_options(uint64_t seed, Random& random) {
  ArrayOptions options{.seed = seed,
                       .enclosure = {.write_bytes_per_second = drive_bytes_per_second},
                       .cache_bytes = 48 * mib,
                       .shard_count = random.draw_between(1, 4),
                       .transfer_limit_bytes = 256 * kib,
                       .journal_record_capacity = 65536,
                       .format_level = 3};
  options.volumes.assign(volume_count, {.size_bytes = 256 * mib});
  options.store.drive_bytes = 256 * mib;
  options.store.geometry = {.unit_bytes = 128 * kib,
                            .max_fragment_bytes = 16 * kib,
                            .region_unit_count = 8,
                            .root_slot_bytes = 64 * kib};
  options.hosts.resize(small_host_count + bulk_host_count);
  for (host::InitiatorOptions& host : options.hosts) {
    host.path_policy = random.choose_value({host::PathPolicy::sticky, host::PathPolicy::all_paths});
  }
  const bool has_batteries = random.draw_percent(70);
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.battery_backed = has_batteries;
  }
  return options;
}

// All volumes, one or two hot ones, or those of one controller.
std::vector<VolumeId> draw_volume_ids(Random& random) {
  return random.choose_value<std::vector<VolumeId>>(
      {{1, 2, 3, 4, 5, 6, 7, 8}, {1}, {1, 5}, {2, 4, 6, 8}});
}

LoadSpec draw_small_load(Random& random) {
  return {.volume_ids = draw_volume_ids(random),
          .length_bytes = random.choose_value<uint32_t>({4 * kib, 8 * kib, 16 * kib}),
          .alignment_bytes = random.choose_value<uint32_t>({page_bytes, page_bytes, sector_bytes}),
          .read_percent = random.choose_value<uint32_t>({0, 30})};
}

// The model of the drives' capacity. It returns the bytes that they write for one of `load`.
double get_write_amplification(const SimulatedArray& array, const LoadSpec& load,
                               bool is_journaling) {
  const double data_page_count = static_cast<double>(load.length_bytes) / page_bytes;
  const double page_count = data_page_count + (load.alignment_bytes < page_bytes ? 1 : 0);
  double drive_page_count = 0;
  if (array.get_options().has_store()) {
    // Parity and the map. A commit of a few pages has two more fragments and its header.
    drive_page_count = 1.5 * page_count + (is_journaling ? 1.5 * page_count + 3 : 0);
  } else {
    // A table sector and a list entry. A commit also writes a sector of the index.
    drive_page_count = page_count + 0.25 + (is_journaling ? data_page_count + 0.125 : 0);
  }
  return drive_page_count / data_page_count;
}

class LoadProperty : public testing::TestWithParam<uint64_t> {
 protected:
  // Each host takes the same part of `load_percent` of the drives' capacity.
  void start_small_loads(uint32_t load_percent, bool is_journaling) {
    for (size_t host_index = 0; host_index < small_host_count; ++host_index) {
      LoadSpec spec = draw_small_load(random_);
      spec.written_bytes_per_second = static_cast<uint64_t>(
          static_cast<double>(drive_bytes_per_second * load_percent) / 100 / small_host_count /
          get_write_amplification(array_, spec, is_journaling));
      small_loads_.emplace_back(array_, host_index, spec);
    }
  }

  void start_bulk_loads() {
    for (size_t index = 0; index < bulk_host_count; ++index) {
      const uint32_t length_bytes = random_.choose_value<uint32_t>({64 * kib, 256 * kib});
      bulk_loads_.emplace_back(array_, small_host_count + index,
                               LoadSpec{.volume_ids = draw_volume_ids(random_),
                                        .length_bytes = length_bytes,
                                        .read_percent = random_.choose_value<uint32_t>({0, 0, 50}),
                                        .max_depth = random_.choose_value<size_t>({1, 2})});
    }
  }

  // The journal pool is preallocated first.
  Status fill_cache() {
    RETURN_IF_ERROR(array_.run_for(6s));
    RandomLoad& load = fill_.emplace(
        array_, small_host_count,
        LoadSpec{
            .volume_ids = {1, 2, 3, 4, 5, 6, 7, 8}, .length_bytes = 256 * kib, .max_depth = 4});
    const auto is_full = [this] {
      return get_dirty_bytes(scenario_.a) + get_dirty_bytes(scenario_.b) >
             array_.get_options().cache_bytes * 85 / 100;
    };
    // Without batteries, destage may keep up with the journal.
    array_.poll_until(is_full, 3s).IgnoreError();
    load.stop();
    return array_.get_simulation().get_verdict();
  }

  // Returns how long no controller could serve.
  StatusOr<Duration> run_event(Event event) {
    ControllerNode& victim = random_.draw_percent(50) ? scenario_.a : scenario_.b;
    ControllerNode& survivor = &victim == &scenario_.a ? scenario_.b : scenario_.a;
    const Slot slot = &victim == &scenario_.a ? Slot::a : Slot::b;
    Duration outage{};
    switch (event) {
      case Event::none:
        break;
      case Event::crash:
      case Event::double_kill:
        victim.kill();
        break;
      case Event::swap:
        victim.replace_with_spare();
        break;
      case Event::drain:
        RETURN_IF_ERROR(administrator_.wait_for_result(administrator_.drain_controller(slot)));
        break;
      case Event::hang:
        array_.pause_controller(slot);
        break;
      case Event::enclosure_restart:
        outage = 500ms;
        array_.get_enclosure().kill();
        RETURN_IF_ERROR(array_.run_for(outage));
        array_.get_enclosure().start();
        break;
    }
    RETURN_IF_ERROR(array_.run_for(2s));
    if (event == Event::double_kill) {
      outage = 1s;
      survivor.kill();
      RETURN_IF_ERROR(array_.run_for(outage));
      survivor.start();
      RETURN_IF_ERROR(array_.run_for(3s));
    }
    if (event == Event::drain) {
      RETURN_IF_ERROR(administrator_.wait_for_result(administrator_.rejoin_controllers()));
    }
    array_.heal();
    RETURN_IF_ERROR(array_.wait_until_settled());
    return outage;
  }

  Duration get_time() { return array_.get_simulation().get_time(); }

  static Duration find_longest_wait(const std::list<RandomLoad>& loads, Duration time) {
    Duration wait{};
    for (const RandomLoad& load : loads) {
      wait = std::max(wait, load.find_longest_wait(time));
    }
    return wait;
  }

  // Returns the percentage of the drives' capacity that the writes since `time` have needed.
  double measure_drive_load(const std::list<RandomLoad>& loads, Duration time, bool is_journaling) {
    double byte_count = 0;
    for (const RandomLoad& load : loads) {
      byte_count += static_cast<double>(load.count_written_bytes(time)) *
                    get_write_amplification(array_, load.get_spec(), is_journaling);
    }
    return byte_count / drive_bytes_per_second * 100'000 / to_milliseconds(get_time() - time);
  }

  // The properties appear in the output of --gtest_output=json.
  static void expect_at_most(const char* name, Duration wait, Duration limit) {
    RecordProperty(name, static_cast<int>(wait / 1ms));
    EXPECT_LE(wait / 1ms, limit / 1ms) << name;
  }

  void expect_drives_busy(Duration start_time, bool is_journaling) {
    const double load_percent = measure_drive_load(small_loads_, start_time, is_journaling) +
                                measure_drive_load(bulk_loads_, start_time, is_journaling);
    RecordProperty("drive_percent", static_cast<int>(load_percent));
    EXPECT_GE(load_percent, min_drive_load_percent);
  }

  bool has_batteries() const { return array_.get_options().controllers[0].battery_backed; }

  Random random_{GetParam()};
  IdleScenario scenario_{draw_options(GetParam(), random_)};
  SimulatedArray& array_ = scenario_.array;
  Administrator& administrator_ = scenario_.administrator;
  std::optional<RandomLoad> fill_;
  std::list<RandomLoad> small_loads_;
  std::list<RandomLoad> bulk_loads_;
};

TEST_P(LoadProperty, WaitsAreBoundedAndBacklogsEndBelowCapacity) {
  const auto event = static_cast<Event>(GetParam() % event_count);
  const bool may_journal =
      !has_batteries() || (event != Event::none && event != Event::enclosure_restart);
  const uint32_t load_percent = random_.draw_between(30, 79);
  ASSERT_OK(fill_cache());
  start_small_loads(load_percent, may_journal);
  start_bulk_loads();
  ASSERT_OK(array_.run_for(1s));
  const Duration steady_time = get_time();
  ASSERT_OK(array_.run_for(1s));
  expect_at_most("steady_ms", find_longest_wait(small_loads_, steady_time), max_steady_wait);
  expect_drives_busy(steady_time, !has_batteries());

  const Duration event_time = get_time();
  ASSERT_OK_AND_ASSIGN(const Duration outage, run_event(event));
  ASSERT_OK(array_.run_for(2s));
  const Duration end_time = get_time();
  ASSERT_OK(array_.run_for(1s));
  expect_at_most("small_ms", find_longest_wait(small_loads_, event_time) - outage, 1s);
  expect_at_most("large_ms", find_longest_wait(bulk_loads_, event_time) - outage, 1s);
  expect_at_most("end_ms", find_longest_wait(small_loads_, end_time), max_steady_wait);
}

TEST_P(LoadProperty, CompletedWorkStaysNearCapacityAtThreeTimesThat) {
  const bool is_solo = GetParam() % 2 == 1;
  const bool is_journaling = is_solo || !has_batteries();
  ASSERT_OK(fill_cache());
  if (is_solo) {
    scenario_.b.kill();
  }
  start_small_loads(300, is_journaling);
  ASSERT_OK(array_.run_for(2s));
  const Duration start_time = get_time();
  ASSERT_OK(array_.run_for(3s));
  expect_drives_busy(start_time, is_journaling);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LoadProperty, testing::ValuesIn(list_seeds(event_count)));

}  // namespace
}  // namespace dyad::sim
