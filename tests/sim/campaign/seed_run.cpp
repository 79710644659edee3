#include "sim/campaign/seed_run.h"

#include "sim/array/cluster_workload.h"
#include "sim/array/home_faults.h"
#include "sim/array/snapshot_workload.h"
#include "sim/campaign/conversion_episodes.h"
#include "sim/campaign/fault_injector.h"
#include "sim/campaign/full_pool_episode.h"
#include "sim/campaign/journal_episodes.h"
#include "sim/campaign/media_swap.h"
#include "sim/campaign/store_episodes.h"

namespace dyad::sim {
namespace {

// Returns a value just below the limit of a 31-bit, 32-bit or 63-bit counter, or `usual_value`.
uint64_t draw_counter_start(Random& random, uint64_t usual_value) {
  return random.draw_percent(70)
             ? usual_value
             : (uint64_t{1} << random.choose_value({31, 32, 63})) - random.draw_between(1, 30);
}

ProcessOptions draw_process_options(Random& random, uint32_t min_reactor_count) {
  return {.reactor_count = random.draw_between(min_reactor_count, min_reactor_count + 2),
          .max_scheduling_delay = random.draw_duration(4us, 300us),
          .preemption_permille = random.choose_value({0U, 5U, 30U})};
}

ControllerNodeOptions draw_controller_options(Random& random) {
  // Milliseconds overflow 32 bits after 49 days, and nanoseconds overflow 54 bits after 208 days.
  const auto uptime = random.choose_value<Duration>({1s, 1h, 1ms * (1LL << 32), 1ns * (1LL << 54)});
  return {.process = draw_process_options(random, 2),
          .tuning = {.solo_write_through = random.draw_percent(50),
                     .resync_newest_first = random.draw_percent(50),
                     .destage_threshold_percent = random.choose_value({5U, 50U, 90U})},
          .battery_backed = random.draw_percent(75),
          .clock_offset = uptime - 1s};
}

host::InitiatorOptions draw_host_options(Random& random) {
  using enum host::PathPolicy;
  return {.path_policy = random.choose_value({sticky, round_robin, all_paths}),
          .io_queue_count = random.choose_value<uint16_t>({1, 1, 2}),
          .queue_depth = random.choose_value<uint16_t>({4, 16}),
          .has_header_digest = random.draw_percent(20),
          .has_data_digest = random.draw_percent(20),
          .keep_alive_timeout = random.choose_value({1s, 5s})};
}

// Half of the volumes are sparse, and used only around a boundary between nodes of their map.
void draw_home_options(Random& random, ArrayOptions& options) {
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.tuning.metadata_cache_bytes = random.choose_value({uint64_t{0}, 8 * kib, mib});
    controller.tuning.drive_scrub_interval = random.draw_duration(50ms, 5s);
  }
  const size_t volume_count = options.volumes.size() - (options.cluster_host_count > 0 ? 1 : 0);
  for (VolumeOptions& volume : std::span(options.volumes).first(volume_count)) {
    if (random.draw_percent(50)) {
      const uint64_t boundary =
          random.choose_value({4 * mib, 4 * gib, 4 * tib, 64 * tib - 4 * mib});
      volume.unused_bytes = boundary - random.draw_between(1, 6) * page_bytes;
      volume.size_bytes += volume.unused_bytes;
    }
  }
}

// Most arrays have the level of a new one. The others were upgraded and not yet activated, and some
// of those still have the enclosure of release 1.2.0, which prevents the activation.
void draw_format_level(Random& random, ArrayOptions& options) {
  if (random.draw_percent(75)) {
    options.format_level = offered_format_level;
    return;
  }
  // A cluster needs host reservations.
  options.format_level = options.cluster_host_count == 0 && random.draw_percent(25) ? 1 : 2;
  if (random.draw_percent(15)) {
    options.enclosure.max_protocol_version = 1;
  }
}

ArrayOptions draw_array_options(Random& random) {
  ArrayOptions options{
      .network = {.max_delay = random.draw_duration(16us, 1ms),
                  .delay_spike_permille = random.choose_value({0U, 2U, 20U}),
                  .short_read_percent = random.choose_value({0U, 10U, 50U}),
                  .window_bytes = random.choose_value({6 * kib, 32 * kib, 256 * kib})},
      .enclosure = {.process = draw_process_options(random, 1),
                    .max_storage_delay = random.draw_duration(50us, 8ms),
                    .cached_read_percent = random.choose_value({0U, 50U, 100U}),
                    .write_bytes_per_second =
                        random.draw_percent(30) ? random.choose_value({2 * mib, 16 * mib}) : 0},
      .controllers = {draw_controller_options(random), draw_controller_options(random)},
      .volumes = std::vector<VolumeOptions>(random.draw_between(1, 4)),
      .hosts = std::vector<host::InitiatorOptions>(random.draw_between(1, 3)),
      .cache_bytes = random.choose_value({64 * kib, 192 * kib, 512 * kib}),
      .shard_count = random.draw_between(1, 3),
      .transfer_limit_bytes = random.choose_value<uint32_t>({8 * kib, 16 * kib, 32 * kib}),
      .initial_lsn = draw_counter_start(random, 0),
      .initial_generation = draw_counter_start(random, 1)};
  for (VolumeOptions& volume : options.volumes) {
    volume = {.size_bytes = random.choose_value({32 * kib, 64 * kib, 128 * kib, 320 * kib}),
              .block_bytes = random.draw_percent(75) ? sector_bytes : page_bytes};
  }
  for (host::InitiatorOptions& host : options.hosts) {
    host = draw_host_options(random);
  }
  if (random.draw_percent(10)) {
    options.cluster_host_count = random.draw_between(3, 5);
    options.volumes.emplace_back();
  }
  draw_format_level(random, options);
  draw_home_options(random, options);
  if (options.cluster_host_count == 0 && random.draw_percent(20)) {
    options.journal_record_capacity = damage_episode_ring_capacity;
  }
  return options;
}

WorkloadOptions draw_workload_options(Random& random) {
  return {.read_percent = random.choose_value({15U, 40U, 70U}),
          .zeroing_percent = random.choose_value({0U, 5U, 25U}),
          .hot_percent = random.choose_value({10U, 50U, 95U}),
          .hot_page_count = random.draw_between(1, 4),
          .max_length_bytes = random.choose_value<uint32_t>({4 * kib, 12 * kib, 40 * kib}),
          .random_path_percent = random.choose_value({0U, 20U, 100U}),
          .burst_depth = random.draw_between(2, 12),
          .max_think_time = random.draw_duration(20us, 5ms)};
}

void enlarge_for_mixed_traffic(Random& random, ArrayOptions& options) {
  options.network.window_bytes = 256 * kib;
  // As the slowest drives. Below it, the hosts' large commands exceed their I/O timeout (KI-42).
  options.network.min_bottleneck_bytes_per_second = 32 * mib;
  options.enclosure.write_bytes_per_second = random.choose_value<uint64_t>({0, 32 * mib, 64 * mib});
  options.cache_bytes = random.choose_value({2 * mib, 5 * mib});
  options.transfer_limit_bytes = random.choose_value<uint32_t>({128 * kib, 256 * kib});
  options.journal_record_capacity = 2048;
  VolumeOptions& volume = options.volumes.front();
  volume.size_bytes = std::min(volume.unused_bytes + 8 * mib, max_volume_bytes);
  for (host::InitiatorOptions& host : options.hosts) {
    host.queue_depth = 64;
  }
}

WorkloadOptions draw_mixed_workload_options(Random& random) {
  WorkloadOptions options = draw_workload_options(random);
  options.read_percent = random.choose_value({5U, 30U});
  options.hot_percent = 10;
  options.max_length_bytes = random.choose_value<uint32_t>({60 * kib, 256 * kib, 256 * kib});
  options.burst_depth = random.draw_between(8, 48);
  return options;
}

// Long deallocations would leave a conversion little to copy.
WorkloadOptions choose_workload_options(SimulatedArray& array, bool has_mixed_traffic) {
  Random& random = array.get_simulation().get_random();
  WorkloadOptions options =
      has_mixed_traffic ? draw_mixed_workload_options(random) : draw_workload_options(random);
  if (array.get_options().offers_store) {
    options.long_deallocation_percent = random.choose_value({0U, 2U, 20U});
  }
  return options;
}

void trace_options(SimulatedArray& array) {
  const ArrayOptions& options = array.get_options();
  array.get_simulation().trace_detail(
      "cache_bytes={} shard_count={} transfer_limit_bytes={} write_bytes_per_second={} "
      "max_storage_delay={} us max_network_delay={} us delay_spike_permille={} window_bytes={}",
      options.cache_bytes, options.shard_count, options.transfer_limit_bytes,
      options.enclosure.write_bytes_per_second, options.enclosure.max_storage_delay / 1us,
      options.network.max_delay / 1us, options.network.delay_spike_permille,
      options.network.window_bytes);
  if (options.has_store() || options.offers_store) {
    array.get_simulation().trace_event("{}", describe_store(options.store));
  }
}

class SeedRun {
 public:
  SeedRun(SimulatedArray& array, bool has_mixed_traffic)
      : array_(array),
        random_(array.get_simulation().get_random()),
        workload_(array, choose_workload_options(array, has_mixed_traffic)),
        injector_(array, workload_) {
    if (array.get_options().cluster_host_count > 0) {
      cluster_.emplace(array, 200ms);
    }
    if (has_store() && has_snapshots(array.get_options())) {
      snapshots_.emplace(array, workload_);
      // At 60 snapshots a second the cache absorbs no overwrite, which capped drives depend on.
      const bool has_capped_drives = array.get_options().enclosure.write_bytes_per_second != 0;
      snapshots_->start_background_commands(
          random_.choose_value<Duration>({has_capped_drives ? 300ms : 30ms, 300ms, 1s}));
    }
    if (has_store() && array.get_options().store.geometry->parity_count > 0) {
      const uint32_t faulty_drive_count = random_.draw_between(1, max_parity_count);
      store_faults_.emplace(array, faulty_drive_count, random_.choose_value({0U, 5U, 30U, 100U}));
      if (random_.draw_percent(50)) {
        injector_.enable_drive_faults(*store_faults_);
      }
    }
  }

  Status run_episodes() {
    RETURN_IF_ERROR(injector_.heal());
    if (array_.get_options().offers_store) {
      RETURN_IF_ERROR(random_.draw_percent(75) ? workload_.write_all_volumes() : Status());
      RETURN_IF_ERROR(run_conversion_episodes(
          array_, administrator_, [this](const auto& start) { return run_episode(start); }));
    }
    for (uint32_t count = random_.draw_between(2, 4);
         count > 0 && !array_.get_options().offers_store; --count) {
      RETURN_IF_ERROR(run_episode());
    }
    // A controller that boots on the wrong files exits, so no other fault is concurrent.
    if (random_.draw_percent(15)) {
      const std::array<std::optional<Slot>, 4> paused_slots{Slot::a, Slot::b};
      RETURN_IF_ERROR(run_enclosure_on_wrong_media(array_, workload_,
                                                   paused_slots[random_.draw_between(0, 3)]));
      RETURN_IF_ERROR(injector_.heal());
    }
    // These episodes depend on the layout.
    if (!array_.get_options().offers_store) {
      RETURN_IF_ERROR(has_store() ? run_store_episodes() : run_home_episodes());
      RETURN_IF_ERROR(run_journal_episodes());
    }
    if (random_.draw_percent(20)) {
      RETURN_IF_ERROR(run_corruption_episode());
    }
    RETURN_IF_ERROR(cluster_ ? cluster_->wait_for_progress() : Status());
    if (!snapshots_) {
      return workload_.stop_and_verify();
    }
    workload_.stop();
    RETURN_IF_ERROR(snapshots_->resolve_commands(100));
    RETURN_IF_ERROR(workload_.read_all_volumes());
    return snapshots_->check_history();
  }

 private:
  bool has_store() const { return array_.get_options().has_store(); }

  Status run_home_episodes() {
    // The hosts of a cluster tolerate no media error.
    if (!cluster_ && random_.draw_percent(15)) {
      RETURN_IF_ERROR(run_drive_outage_episode());
    }
    const bool has_checksums = array_.get_stored_config().format_level() >= 3;
    return has_checksums && random_.draw_percent(40) ? run_home_fault_episode() : Status();
  }

  Status run_store_episodes() {
    if (random_.draw_percent(30)) {
      RETURN_IF_ERROR(run_aging_episode(array_, workload_));
      RETURN_IF_ERROR(run_episode());
    }
    if (!cluster_ && can_fill_pool(array_)) {
      RETURN_IF_ERROR(run_full_pool_episode(array_, workload_, administrator_,
                                            [this] { return run_episode(); }));
    }
    return store_faults_ && random_.draw_percent(50)
               ? run_failed_drive_episode(array_, workload_, administrator_, injector_,
                                          *store_faults_)
               : Status();
  }

  // `start_operation` runs under load, before the faults.
  Status run_episode(const std::function<void()>& start_operation = nullptr) {
    workload_.start();
    workload_.start_burst(random_.choose_value({20U, 60U, 60U, 300U}));
    RETURN_IF_ERROR(array_.run_for(random_.draw_duration(500us, 100ms)));
    if (start_operation) {
      start_operation();
      RETURN_IF_ERROR(wait_for_next_fault());
    } else if (std::exchange(needs_activation_, false)) {
      administrator_.start_activation();
    }
    for (uint32_t count = random_.draw_between(1, 6); count > 0; --count) {
      RETURN_IF_ERROR(start_snapshot_command());
      injector_.inject_fault();
      RETURN_IF_ERROR(wait_for_next_fault());
    }
    if (random_.draw_percent(40)) {
      injector_.leave_one_survivor();
    }
    injector_.cancel_repairs();
    // New writes would hide lost ones before they are read.
    workload_.stop();
    RETURN_IF_ERROR(array_.run_for(40ms));
    if (array_.is_service_expected()) {
      RETURN_IF_ERROR(workload_.read_all_volumes());
      workload_.start();
    }
    RETURN_IF_ERROR(injector_.heal());
    workload_.stop();
    RETURN_IF_ERROR(snapshots_ ? snapshots_->resolve_commands(30) : Status());
    return workload_.read_all_volumes();
  }

  // Returns at a random step of the command. A slow control thread separates a group's barriers by
  // more than a write takes.
  Status start_snapshot_command() {
    if (!snapshots_ || random_.draw_percent(40)) {
      return {};
    }
    ControllerNode& controller = array_.get_controller(random_.choose_element(all_slots));
    const bool is_slowed = controller.is_healthy() && random_.draw_percent(40);
    if (is_slowed) {
      controller.get_process()->get_reactor(0).set_slowdown(random_.draw_duration(1ms, 8ms));
    }
    workload_.start_burst(is_slowed ? 40 : 20);
    snapshots_->start_random_command();
    RETURN_IF_ERROR(array_.run_for(random_.draw_duration(is_slowed ? 10ms : 4us, 20ms)));
    if (is_slowed && controller.get_process() != nullptr) {
      controller.get_process()->get_reactor(0).set_slowdown({});
    }
    return {};
  }

  // Returns shortly after a random step of the recovery, under load. Every step of a takeover,
  // resync, handover or upgrade is traced, and every step of a checkpoint reaches the storage.
  Status wait_for_next_fault() {
    const bool counts_storage_steps = random_.draw_percent(30);
    const auto count_steps = [&] {
      return array_.get_simulation().get_trace().size() +
             (counts_storage_steps ? array_.get_enclosure().get_storage_step_count() : 0);
    };
    workload_.start_burst(random_.draw_between(5, 40));
    for (uint32_t count = random_.draw_between(0, random_.choose_value({3U, 10U, 30U})); count > 0;
         --count) {
      const uint64_t step_count = count_steps();
      if (!array_.wait_until([&] { return count_steps() > step_count; }, 500ms).ok()) {
        break;
      }
      workload_.start_burst(count <= 3 ? 16 : 3);
    }
    workload_.start_burst(16);
    return array_.run_for(random_.draw_duration(4us, 8ms));
  }

  // A drive fails all commands, perhaps flaps, and returns intact. No read may fail afterwards.
  Status run_drive_outage_episode() {
    HomeFaults faults(array_);
    faults.allow_all_losses();
    const auto [volume_id, volume] = random_.choose_element(workload_.get_volumes());
    const uint32_t data_drive_index =
        faults.locate_page({volume_id, volume.unused_bytes / page_bytes}).drive_index;
    const auto drive_index =
        random_.choose_value<uint32_t>({data_drive_index, (data_drive_index + 1) % drive_count,
                                        random_.draw_between(0, drive_count - 1)});
    std::optional<uint32_t>& failed_drive_index =
        array_.get_enclosure().get_storage_faults().failed_drive_index;
    workload_.start();
    workload_.start_burst(60);
    RETURN_IF_ERROR(array_.run_for(random_.draw_duration(500us, 50ms)));
    array_.get_simulation().record_fault("fail drive {}", drive_index);
    failed_drive_index = drive_index;
    RETURN_IF_ERROR(array_.run_for(200ms));
    workload_.stop();
    RETURN_IF_ERROR(array_.run_for(random_.choose_value({1s, 3s, 7s})));
    for (uint32_t count = random_.choose_value({0U, 200U}); count > 0; --count) {
      failed_drive_index = count % 2 == 0 ? std::nullopt : std::optional(drive_index);
      RETURN_IF_ERROR(array_.run_for(random_.draw_duration(50us, 5ms)));
    }
    RETURN_IF_ERROR(injector_.heal());
    RETURN_IF_ERROR(workload_.read_all_volumes());  // The reads of the outage end meanwhile.
    faults.forbid_losses();
    return workload_.read_all_volumes();
  }

  Status run_home_fault_episode() {
    using enum HomeFaults::Target;
    constexpr Duration destage_time = 1500ms;
    // Damage to unverified sectors is not detected, so all get checksums first.
    RETURN_IF_ERROR(workload_.write_all_volumes());
    HomeFaults faults(array_);
    faults.start_write_faults(workload_, random_.choose_value({data, data, table, map}));
    workload_.start();
    workload_.start_burst(100);
    RETURN_IF_ERROR(array_.run_for(200ms));
    workload_.stop();
    RETURN_IF_ERROR(array_.run_for(destage_time));
    faults.stop_write_faults();
    RETURN_IF_ERROR(workload_.read_all_volumes());
    // The next owner has no metadata in its memory.
    array_.get_controller(random_.choose_element(all_slots)).crash();
    workload_.start();
    workload_.start_burst(100);
    RETURN_IF_ERROR(injector_.heal());
    workload_.stop();
    RETURN_IF_ERROR(workload_.read_all_volumes());
    return workload_.write_all_volumes();
  }

  Status run_journal_episodes() {
    if (is_protected_by_journal(array_)) {
      RETURN_IF_ERROR(run_power_loss_episode(array_, workload_, injector_,
                                             [this] { return wait_for_next_fault(); }));
    }
    return !has_store() &&
                   array_.get_options().journal_record_capacity == damage_episode_ring_capacity
               ? run_journal_damage_episode(array_, workload_, injector_)
               : Status();
  }

  // A corrupt record has one good copy until it is repaired, which nothing outside the controller
  // can observe. So no other fault follows.
  Status run_corruption_episode() {
    workload_.start();
    workload_.start_burst(60);
    RETURN_IF_ERROR(array_.run_for(random_.draw_duration(2ms, 50ms)));
    ControllerNode& controller = array_.get_controller(random_.choose_element(all_slots));
    if (random_.draw_percent(50)) {
      controller.corrupt_cache(random_.draw_between(1, 8));
    } else {
      array_.get_simulation().record_fault("corrupt the mapped cache of {}",
                                           controller.get_machine().name);
      controller.get_cache().corrupt_file(random_.draw_between(1, 64));
    }
    return injector_.heal();
  }

  SimulatedArray& array_;
  Random& random_;
  Workload workload_;
  FaultInjector injector_;
  Administrator administrator_{array_, workload_};
  bool needs_activation_ =
      array_.get_options().format_level < offered_format_level && random_.draw_percent(60);
  std::optional<ClusterWorkload> cluster_;
  std::optional<SnapshotWorkload> snapshots_;
  std::optional<StoreFaults> store_faults_;
};

}  // namespace

SeedResult run_seed(uint64_t seed, const SeedKind& kind, TraceLevel trace_level) {
  Random option_random(~seed);
  ArrayOptions options = draw_array_options(option_random);
  if (kind.has_mixed_traffic) {
    enlarge_for_mixed_traffic(option_random, options);
  }
  if (option_random.draw_percent(30)) {  // A default slice would free a whole simulated cache.
    for (ControllerNodeOptions& controller : options.controllers) {
      controller.tuning.cleanup_step_count = kind.has_mixed_traffic ? 32 : 4;
    }
  }
  options.seed = seed;
  if (kind.has_store) {
    draw_store_options(option_random, kind.has_mixed_traffic, options);
  }
  if (kind.has_conversion) {
    draw_conversion_options(option_random, options);
  }
  options.allows_overload = true;
  options.trace_level = trace_level;
  SimulatedArray array(std::move(options));
  const Simulation& simulation = array.get_simulation();
  trace_options(array);

  SeedResult result{.verdict = SeedRun(array, kind.has_mixed_traffic).run_episodes(),
                    .digest = simulation.get_digest(),
                    .simulated_time = simulation.get_time(),
                    .max_queueing_excess = array.get_max_queueing_excess(),
                    .has_degraded_queueing = array.has_degraded_queueing(),
                    .drain_times = array.get_drain_times(),
                    .has_approached_pause_limit = array.has_approached_pause_limit(),
                    .fault_count = simulation.count_messages("fault: ")};
  for (size_t index = 0; index < rare_states.size(); ++index) {
    result.reached_states[index] = simulation.count_messages(rare_states[index].trace_text) > 0;
  }
  return result;
}

}  // namespace dyad::sim
