// An array with a full cache, random mixes of traffic, and a model of its drives' capacity.
#pragma once

#include <list>

#include "sim/scenarios/random_load.h"

namespace dyad::sim {

// A lab's drives at 1/40 of their rate, with stripes that take as long as a lab's do.
constexpr uint64_t load_drive_bytes_per_second = 24 * mib;
constexpr size_t small_host_count = 4;
constexpr size_t bulk_host_count = 2;
inline const std::vector<VolumeId> load_volume_ids{1, 2, 3, 4, 5, 6, 7, 8};

inline ArrayOptions draw_load_options(uint32_t format_level, uint64_t seed, Random& random) {
  ArrayOptions options{.seed = seed,
                       .enclosure = {.write_bytes_per_second = load_drive_bytes_per_second},
                       .cache_bytes = 96 * mib,
                       .shard_count = random.draw_between(2, 4),
                       .transfer_limit_bytes = 256 * kib,
                       .journal_record_capacity = 65536,
                       .format_level = format_level};
  options.volumes.assign(load_volume_ids.size(), {.size_bytes = 256 * mib});
  options.store = make_wide_store();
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
inline std::vector<VolumeId> draw_volume_ids(Random& random) {
  return random.choose_value<std::vector<VolumeId>>({load_volume_ids, {1}, {1, 5}, {2, 4, 6, 8}});
}

inline LoadSpec draw_small_load(Random& random) {
  return {.volume_ids = draw_volume_ids(random),
          .length_bytes = random.choose_value<uint32_t>({4 * kib, 8 * kib, 16 * kib}),
          .alignment_bytes = random.choose_value<uint32_t>({page_bytes, page_bytes, sector_bytes}),
          .read_percent = random.choose_value<uint32_t>({0, 30})};
}

inline Duration find_longest_wait(const std::list<RandomLoad>& loads, Duration start_time) {
  Duration wait{};
  for (const RandomLoad& load : loads) {
    wait = std::max(wait, load.find_longest_wait(start_time));
  }
  return wait;
}

struct LoadScenario : IdleScenario {
  using IdleScenario::IdleScenario;

  Duration get_time() { return array.get_simulation().get_time(); }
  bool has_batteries() const { return array.get_options().controllers[0].battery_backed; }

  // The model of the drives' capacity. It returns the bytes that they write for one of `load`.
  double get_write_amplification(const LoadSpec& load, bool is_journaling) const {
    const double data_page_count = static_cast<double>(load.length_bytes) / page_bytes;
    const double page_count = data_page_count + (load.alignment_bytes < page_bytes ? 1 : 0);
    double drive_page_count = 0;
    if (array.get_options().has_store()) {
      // Parity, summaries, the map and roots. At these rates a group of the journal has about one
      // write, and with it two fragments of parity and a header.
      drive_page_count = 1.45 * page_count + (is_journaling ? 1.25 * page_count + 2.5 : 0);
    } else {
      // Table sectors and list entries. A commit also writes a sector of the index.
      drive_page_count = 1.4 * page_count + 0.25 + (is_journaling ? data_page_count + 0.125 : 0);
    }
    return drive_page_count / data_page_count;
  }

  // Starts an open loop that needs `percent` of the drives' capacity.
  void start_small_load(LoadSpec spec, double percent, bool is_journaling) {
    spec.written_bytes_per_second = static_cast<uint64_t>(
        load_drive_bytes_per_second * percent / 100 / get_write_amplification(spec, is_journaling));
    small_loads.emplace_back(array, small_loads.size(), spec);
  }

  // Returns the percentage of the drives' capacity that the writes since `start_time` have needed.
  double measure_drive_load(const std::list<RandomLoad>& loads, Duration start_time,
                            bool is_journaling) {
    double byte_count = 0;
    for (const RandomLoad& load : loads) {
      byte_count += static_cast<double>(load.count_written_bytes(start_time)) *
                    get_write_amplification(load.get_spec(), is_journaling);
    }
    return byte_count / load_drive_bytes_per_second * 100'000 /
           to_milliseconds(get_time() - start_time);
  }

  // Destage may keep up with a journal, so the timeout is no error.
  void run_until_cache_is_full(Duration timeout) {
    const auto is_full = [this] {
      return get_dirty_bytes(a) + (b.get_process() != nullptr ? get_dirty_bytes(b) : 0) >
             array.get_options().cache_bytes * 90 / 100;
    };
    array.poll_until(is_full, timeout).IgnoreError();
  }

  Status fill_cache() {
    if (!array.get_options().has_store()) {
      RETURN_IF_ERROR(array.run_for(6s));  // The journal pool is preallocated.
    }
    RandomLoad& load = fill.emplace(
        array, small_host_count,
        LoadSpec{.volume_ids = load_volume_ids, .length_bytes = 256 * kib, .max_depth = 4});
    run_until_cache_is_full(4s);
    load.stop();
    return array.get_simulation().get_verdict();
  }

  std::optional<RandomLoad> fill;
  std::list<RandomLoad> small_loads;
  std::list<RandomLoad> bulk_loads;
};

}  // namespace dyad::sim
